// Package rondo provides exactly-once writes to Rondo for gocql.
package rondo

import (
	"context"
	"reflect"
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

	requestIDs   *requestIDSource
	isTokenAware bool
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
		Session:       session,
		ResendTimeout: defaultResendTimeout,
		requestIDs:    &requestIDSource{session: session},
		isTokenAware:  reflect.TypeOf(config.PoolConfig.HostSelectionPolicy) == reflect.TypeOf(gocql.TokenAwareHostPolicy(nil)),
	}, nil
}

// Query is like gocql.Session.Query. It also sends the values of BEGIN TRANSACTION, which gocql omits.
func (session *Session) Query(statement string, values ...any) *Query {
	return session.wrapQuery(session.Session.Query(enableValues(statement))).Bind(values...)
}

// Bind is like gocql.Session.Bind.
func (session *Session) Bind(statement string, bind func(*gocql.QueryInfo) ([]any, error)) *Query {
	return session.wrapQuery(session.Session.Bind(enableValues(statement), bind))
}

func (session *Session) wrapQuery(query *gocql.Query) *Query {
	return &Query{Query: query, session: session}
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
	// An UnknownOutcomeError can outlive the application's next change of batch.
	snapshot := batch.WithContext(withRetryCounter(batch.Context()))
	if _, hasRequestID := batch.CustomPayload[requestIDKey]; hasRequestID {
		return execute(snapshot)
	}
	if session.isTokenAware {
		// gocql computes no routing key for an entry with a binding, and needs none.
		*locateField[[]byte](snapshot, "routingKey"), _ = batch.GetRoutingKey()
	}
	snapshot.Entries = append([]gocql.BatchEntry(nil), batch.Entries...)
	values := make([]*boundValues, len(snapshot.Entries))
	for index := range snapshot.Entries {
		entry := &snapshot.Entries[index]
		if binding := *locateField[bindFunc](entry, "binding"); binding != nil || len(entry.Args) > 0 {
			values[index] = createBoundValues(binding, entry.Args)
		}
	}
	write := pendingWrite{
		session: session,
		request: snapshot,
		payload: batch.CustomPayload,
		values:  values,
		send: func(attempt attempt) error {
			copied := snapshot.WithContext(attempt.ctx)
			copied.CustomPayload = attempt.payload
			copied.Entries = append([]gocql.BatchEntry(nil), snapshot.Entries...)
			for index := range copied.Entries {
				*locateField[bindFunc](&copied.Entries[index], "binding") = attempt.bindings[index]
			}
			if attempt.isIdentification {
				return session.Session.ExecuteBatch(copied)
			}
			return execute(copied)
		},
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
