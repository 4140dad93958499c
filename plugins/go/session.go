// Package rondo provides exactly-once writes to Rondo for gocql.
package rondo

import (
	"context"
	"time"

	"github.com/gocql/gocql"
)

const (
	defaultResendTimeout = 10 * time.Second
	defaultRetryCount    = 3
)

// Session gives each execution of a write a request ID, and resends the write until its outcome is known.
// A write returns its result, an *UnknownOutcomeError, or an error of gocql, in which case it was not applied.
// Requests through the embedded gocql.Session get no request ID.
type Session struct {
	*gocql.Session

	// ResendTimeout is how long resends may start after the first attempt has failed. Zero turns them off.
	// Set it before the first write.
	ResendTimeout time.Duration

	requestIDs          *requestIDSource
	retriesOnlyRefusals bool
}

// CreateSession replaces cluster.CreateSession. Unless cluster has a retry policy, it uses RefusalRetryPolicy.
func CreateSession(cluster *gocql.ClusterConfig) (*Session, error) {
	config := *cluster
	if config.RetryPolicy == nil {
		config.RetryPolicy = RefusalRetryPolicy{NumRetries: defaultRetryCount}
	}
	session, err := config.CreateSession()
	if err != nil {
		return nil, err
	}
	return &Session{
		Session:             session,
		ResendTimeout:       defaultResendTimeout,
		requestIDs:          &requestIDSource{session: session},
		retriesOnlyRefusals: retriesOnlyRefusals(config.RetryPolicy),
	}, nil
}

// Query is like gocql.Session.Query. It also sends the values of BEGIN TRANSACTION, which gocql omits.
func (session *Session) Query(statement string, values ...any) *Query {
	return session.wrapQuery(session.Session.Query(enableValues(statement))).Bind(values...)
}

// Bind is like gocql.Session.Bind. The function bind must return the same values each time that it is called.
func (session *Session) Bind(statement string, bind func(*gocql.QueryInfo) ([]any, error)) *Query {
	return session.wrapQuery(session.Session.Bind(enableValues(statement), bind))
}

func (session *Session) wrapQuery(query *gocql.Query) *Query {
	return &Query{Query: query, session: session, retriesOnlyRefusals: session.retriesOnlyRefusals}
}

// ExecuteBatch is like gocql.Session.ExecuteBatch.
func (session *Session) ExecuteBatch(batch *gocql.Batch) error {
	return session.executeBatch(batch, session.Session.ExecuteBatch)
}

// ExecuteBatchCAS is like gocql.Session.ExecuteBatchCAS.
func (session *Session) ExecuteBatchCAS(batch *gocql.Batch, dest ...any) (applied bool, iter *gocql.Iter, err error) {
	err = session.executeBatch(batch, func(attempt *gocql.Batch) (attemptErr error) {
		applied, iter, attemptErr = session.Session.ExecuteBatchCAS(attempt, dest...)
		return attemptErr
	})
	return applied, iter, err
}

// MapExecuteBatchCAS is like gocql.Session.MapExecuteBatchCAS.
func (session *Session) MapExecuteBatchCAS(batch *gocql.Batch, dest map[string]any) (applied bool, iter *gocql.Iter, err error) {
	err = session.executeBatch(batch, func(attempt *gocql.Batch) (attemptErr error) {
		applied, iter, attemptErr = session.Session.MapExecuteBatchCAS(attempt, dest)
		return attemptErr
	})
	return applied, iter, err
}

func (session *Session) executeBatch(batch *gocql.Batch, execute func(*gocql.Batch) error) error {
	if _, hasRequestID := batch.CustomPayload[requestIDKey]; hasRequestID {
		return execute(batch)
	}
	// An UnknownOutcomeError can outlive the application's next change of batch.
	snapshot := batch.WithContext(batch.Context())
	snapshot.Entries = append([]gocql.BatchEntry(nil), batch.Entries...)
	for index := range snapshot.Entries {
		snapshot.Entries[index].Args = append([]any(nil), snapshot.Entries[index].Args...)
	}
	earlierAttemptCount := batch.Attempts()
	write := pendingWrite{
		session: session,
		payload: batch.CustomPayload,
		send: func(ctx context.Context, payload map[string][]byte) error {
			attempt := snapshot.WithContext(ctx)
			attempt.CustomPayload = payload
			return execute(attempt)
		},
		// gocql exposes neither the retry policy nor the speculative execution policy of a batch.
		mayHideCopies: func() bool { return snapshot.IsIdempotent() || snapshot.Attempts() > earlierAttemptCount+1 },
	}
	return write.execute(batch.Context())
}

// GetStatus returns the final status of the write with transactionID, and aborts the write if it has not run.
func (session *Session) GetStatus(ctx context.Context, transactionID string) (TransactionStatus, error) {
	var status string
	query := session.Session.Query("SELECT status FROM system.transactions WHERE id = ?", transactionID)
	err := query.WithContext(ctx).Scan(&status)
	return TransactionStatus(status), err
}
