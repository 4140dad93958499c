package rondo

import (
	"context"
	"sync"

	"github.com/gocql/gocql"
)

// RefusalRetryPolicy sends a request to the next node only after an error that proves that nothing was applied.
// The policies of gocql also resend after a timeout or a lost connection, which can apply a write twice.
type RefusalRetryPolicy struct {
	// NumRetries is the maximum number of attempts after the first.
	NumRetries int
}

// Attempt reports whether this execution of query has a retry left.
func (policy RefusalRetryPolicy) Attempt(query gocql.RetryableQuery) bool {
	if counter, hasCounter := query.Context().Value(retryCounterKey{}).(*retryCounter); hasCounter {
		return counter.countFailure(query) <= policy.NumRetries
	}
	return query.Attempts() <= policy.NumRetries
}

// GetRetryType returns RetryNextHost if err is a refusal, and Rethrow otherwise.
func (RefusalRetryPolicy) GetRetryType(err error) gocql.RetryType {
	if isRefusal(err) {
		return gocql.RetryNextHost
	}
	return gocql.Rethrow
}

func retriesOnlyRefusals(policy gocql.RetryPolicy) bool {
	_, isRefusalPolicy := policy.(RefusalRetryPolicy)
	return policy == nil || isRefusalPolicy
}

type retryCounterKey struct{}

// retryCounter counts the failures of one execution. Attempts of gocql also counts all other executions of a query or batch.
type retryCounter struct {
	mutex sync.Mutex
	// page is the query for the current page.
	page         gocql.RetryableQuery
	failureCount int
}

func withRetryCounter(ctx context.Context) context.Context {
	return context.WithValue(ctx, retryCounterKey{}, &retryCounter{})
}

func (counter *retryCounter) countFailure(page gocql.RetryableQuery) int {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if page != counter.page {
		counter.page, counter.failureCount = page, 0
	}
	counter.failureCount++
	return counter.failureCount
}
