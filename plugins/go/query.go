package rondo

import (
	"errors"

	"github.com/gocql/gocql"
)

// Query has the methods of gocql.Query. Each execution of a write gets a new request ID.
type Query struct {
	*gocql.Query

	session *Session
	values  []any
	payload map[string][]byte
}

// Exec is like gocql.Query.Exec.
func (query *Query) Exec() error {
	return query.executeWith((*gocql.Query).Exec)
}

// Scan is like gocql.Query.Scan.
func (query *Query) Scan(dest ...any) error {
	return query.scanWith(func(attempt *gocql.Query) error { return attempt.Scan(dest...) })
}

// MapScan is like gocql.Query.MapScan.
func (query *Query) MapScan(dest map[string]any) error {
	return query.scanWith(func(attempt *gocql.Query) error { return attempt.MapScan(dest) })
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
	ctx := query.Context()
	if !query.needsRequestID() {
		return &Iter{Iter: query.Query.WithContext(withRetryCounter(ctx)).Iter()}
	}
	rows := &gocql.Iter{}
	write := query.createWrite(func(attempt *gocql.Query) error {
		rows = attempt.Iter()
		// Only Close returns the error, so a copy is closed.
		copied := *rows
		return copied.Close()
	})
	err := write.execute(ctx)
	return &Iter{rows, err, func(scanErr error) error { return write.createFinalError(ctx, scanErr) }}
}

func (query *Query) needsRequestID() bool {
	_, hasRequestID := query.payload[requestIDKey]
	return !hasRequestID && isWrite(query.Statement())
}

// scanWith returns gocql.ErrNotFound itself if that shows that the write has changed nothing.
func (query *Query) scanWith(scan func(*gocql.Query) error) (err error) {
	writeErr := query.executeWith(func(attempt *gocql.Query) error {
		scanErr := scan(attempt)
		if errors.Is(scanErr, gocql.ErrNotFound) && returnsDeletedRow(attempt.Statement()) {
			err = scanErr
			return nil
		}
		return scanErr
	})
	if writeErr != nil {
		return writeErr
	}
	return err
}

func (query *Query) executeWith(execute func(*gocql.Query) error) error {
	if !query.needsRequestID() {
		return execute(query.Query.WithContext(withRetryCounter(query.Context())))
	}
	return query.createWrite(execute).execute(query.Context())
}

func (query *Query) createWrite(execute func(*gocql.Query) error) *pendingWrite {
	// An UnknownOutcomeError can outlive the application's next Bind or Release.
	snapshot := query.Query.WithContext(query.Context())
	return &pendingWrite{
		session: query.session,
		request: snapshot,
		payload: query.payload,
		values:  []*boundValues{createBoundValues(*locateField[bindFunc](snapshot, "binding"), query.values)},
		send: func(attempt attempt) error {
			copied := snapshot.WithContext(attempt.ctx).CustomPayload(attempt.payload)
			// gocql then uses the application's values only for routing and observers.
			*locateField[bindFunc](copied, "binding") = attempt.bindings[0]
			if attempt.isIdentification {
				return copied.Bind().Exec()
			}
			return execute(copied)
		},
	}
}
