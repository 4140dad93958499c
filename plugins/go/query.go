package rondo

import (
	"context"

	"github.com/gocql/gocql"
)

// Query has the methods of gocql.Query. Each execution of a write gets a new request ID.
type Query struct {
	*gocql.Query

	session             *Session
	values              []any
	payload             map[string][]byte
	retriesOnlyRefusals bool
	hasSpeculation      bool
}

// Exec is like gocql.Query.Exec.
func (query *Query) Exec() error {
	return query.executeWith((*gocql.Query).Exec)
}

// Scan is like gocql.Query.Scan.
func (query *Query) Scan(dest ...any) error {
	return query.executeWith(func(attempt *gocql.Query) error { return attempt.Scan(dest...) })
}

// MapScan is like gocql.Query.MapScan.
func (query *Query) MapScan(dest map[string]any) error {
	return query.executeWith(func(attempt *gocql.Query) error { return attempt.MapScan(dest) })
}

// ScanCAS is like gocql.Query.ScanCAS.
func (query *Query) ScanCAS(dest ...any) (applied bool, err error) {
	err = query.executeWith(func(attempt *gocql.Query) (attemptErr error) {
		applied, attemptErr = attempt.ScanCAS(dest...)
		return attemptErr
	})
	return applied, err
}

// MapScanCAS is like gocql.Query.MapScanCAS.
func (query *Query) MapScanCAS(dest map[string]any) (applied bool, err error) {
	err = query.executeWith(func(attempt *gocql.Query) (attemptErr error) {
		applied, attemptErr = attempt.MapScanCAS(dest)
		return attemptErr
	})
	return applied, err
}

// Iter is like gocql.Query.Iter.
func (query *Query) Iter() *Iter {
	if !query.needsRequestID() {
		return &Iter{Iter: query.Query.Iter()}
	}
	rows := &gocql.Iter{}
	err := query.executeWith(func(attempt *gocql.Query) error {
		rows = attempt.Iter()
		// Only Close returns the error, so a copy is closed.
		copied := *rows
		return copied.Close()
	})
	return &Iter{Iter: rows, err: err}
}

func (query *Query) needsRequestID() bool {
	_, hasRequestID := query.payload[requestIDKey]
	return !hasRequestID && isWrite(query.Statement())
}

func (query *Query) executeWith(execute func(*gocql.Query) error) error {
	if !query.needsRequestID() {
		return execute(query.Query)
	}
	// An UnknownOutcomeError can outlive the application's next Bind or Release.
	snapshot := query.Query.WithContext(query.Context()).Bind(append([]any(nil), query.values...)...)
	earlierAttemptCount := snapshot.Attempts()
	write := pendingWrite{
		session: query.session,
		payload: query.payload,
		send: func(ctx context.Context, payload map[string][]byte) error {
			return execute(snapshot.WithContext(ctx).CustomPayload(payload))
		},
		mayHideCopies: func() bool {
			return (query.hasSpeculation && snapshot.IsIdempotent()) ||
				(!query.retriesOnlyRefusals && snapshot.Attempts() > earlierAttemptCount+1)
		},
	}
	return write.execute(query.Context())
}

// Iter has the methods of gocql.Iter, and also reports the errors of the plug-in.
type Iter struct {
	*gocql.Iter
	err error
}

// Close is like gocql.Iter.Close.
func (iter *Iter) Close() error {
	if iter.err != nil {
		return iter.err
	}
	return iter.Iter.Close()
}

// SliceMap is like gocql.Iter.SliceMap.
func (iter *Iter) SliceMap() ([]map[string]any, error) {
	if iter.err != nil {
		return nil, iter.err
	}
	return iter.Iter.SliceMap()
}

// RowData is like gocql.Iter.RowData.
func (iter *Iter) RowData() (gocql.RowData, error) {
	if iter.err != nil {
		return gocql.RowData{}, iter.err
	}
	return iter.Iter.RowData()
}

// Scanner is like gocql.Iter.Scanner.
func (iter *Iter) Scanner() gocql.Scanner {
	if iter.err != nil {
		return failedScanner{iter.err}
	}
	return iter.Iter.Scanner()
}

type failedScanner struct{ err error }

func (failedScanner) Next() bool                { return false }
func (scanner failedScanner) Scan(...any) error { return scanner.err }
func (scanner failedScanner) Err() error        { return scanner.err }
