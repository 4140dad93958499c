package rondo

import (
	"errors"

	"github.com/gocql/gocql"
)

// RefusalRetryPolicy sends a request to the next node only after an error that proves that nothing was applied.
// The policies of gocql also resend after a timeout or a lost connection, which can apply a write twice.
type RefusalRetryPolicy struct {
	// NumRetries is the maximum number of attempts after the first.
	NumRetries int
}

// Attempt reports whether query has a retry left.
func (policy RefusalRetryPolicy) Attempt(query gocql.RetryableQuery) bool {
	return query.Attempts() <= policy.NumRetries
}

// GetRetryType returns RetryNextHost if err is a refusal, and Rethrow otherwise.
func (RefusalRetryPolicy) GetRetryType(err error) gocql.RetryType {
	if isRefusal(err) {
		return gocql.RetryNextHost
	}
	return gocql.Rethrow
}

func isRefusal(err error) bool {
	var response gocql.RequestError
	if errors.As(err, &response) {
		switch response.Code() {
		case gocql.ErrCodeUnavailable, gocql.ErrCodeOverloaded, gocql.ErrCodeBootstrapping:
			return true
		}
	}
	return false
}

func retriesOnlyRefusals(policy gocql.RetryPolicy) bool {
	_, isRefusalPolicy := policy.(RefusalRetryPolicy)
	return policy == nil || isRefusalPolicy
}
