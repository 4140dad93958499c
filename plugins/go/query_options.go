package rondo

import (
	"context"

	"github.com/gocql/gocql"
)

// Each method of gocql.Query that returns the query has a counterpart here, so that a chain of calls keeps the plug-in.

// Consistency is like gocql.Query.Consistency.
func (query *Query) Consistency(consistency gocql.Consistency) *Query {
	query.Query.Consistency(consistency)
	return query
}

// SerialConsistency is like gocql.Query.SerialConsistency.
func (query *Query) SerialConsistency(consistency gocql.SerialConsistency) *Query {
	query.Query.SerialConsistency(consistency)
	return query
}

// Trace is like gocql.Query.Trace.
func (query *Query) Trace(tracer gocql.Tracer) *Query {
	query.Query.Trace(tracer)
	return query
}

// Observer is like gocql.Query.Observer.
func (query *Query) Observer(observer gocql.QueryObserver) *Query {
	query.Query.Observer(observer)
	return query
}

// PageSize is like gocql.Query.PageSize.
func (query *Query) PageSize(rowCount int) *Query {
	query.Query.PageSize(rowCount)
	return query
}

// PageState is like gocql.Query.PageState.
func (query *Query) PageState(state []byte) *Query {
	query.Query.PageState(state)
	return query
}

// Prefetch is like gocql.Query.Prefetch.
func (query *Query) Prefetch(threshold float64) *Query {
	query.Query.Prefetch(threshold)
	return query
}

// DefaultTimestamp is like gocql.Query.DefaultTimestamp.
func (query *Query) DefaultTimestamp(isEnabled bool) *Query {
	query.Query.DefaultTimestamp(isEnabled)
	return query
}

// WithTimestamp is like gocql.Query.WithTimestamp.
func (query *Query) WithTimestamp(timestamp int64) *Query {
	query.Query.WithTimestamp(timestamp)
	return query
}

// RoutingKey is like gocql.Query.RoutingKey.
func (query *Query) RoutingKey(routingKey []byte) *Query {
	query.Query.RoutingKey(routingKey)
	return query
}

// Idempotent is like gocql.Query.Idempotent.
func (query *Query) Idempotent(isIdempotent bool) *Query {
	query.Query.Idempotent(isIdempotent)
	return query
}

// NoSkipMetadata is like gocql.Query.NoSkipMetadata.
func (query *Query) NoSkipMetadata() *Query {
	query.Query.NoSkipMetadata()
	return query
}

// Bind is like gocql.Query.Bind.
func (query *Query) Bind(values ...any) *Query {
	query.Query.Bind(values...)
	query.values = values
	return query
}

// CustomPayload is like gocql.Query.CustomPayload.
func (query *Query) CustomPayload(payload map[string][]byte) *Query {
	query.Query.CustomPayload(payload)
	query.payload = payload
	return query
}

// RetryPolicy is like gocql.Query.RetryPolicy.
func (query *Query) RetryPolicy(policy gocql.RetryPolicy) *Query {
	query.Query.RetryPolicy(policy)
	return query
}

// SetSpeculativeExecutionPolicy is like gocql.Query.SetSpeculativeExecutionPolicy.
// It has no effect on a TRUNCATE or a change of the schema or the roles, which take no request ID.
func (query *Query) SetSpeculativeExecutionPolicy(policy gocql.SpeculativeExecutionPolicy) *Query {
	if isMetadataChange(query.Statement()) {
		return query
	}
	query.Query.SetSpeculativeExecutionPolicy(policy)
	return query
}

// WithContext returns a shallow copy of query that uses ctx.
func (query *Query) WithContext(ctx context.Context) *Query {
	copied := *query
	copied.Query = query.Query.WithContext(ctx)
	return &copied
}
