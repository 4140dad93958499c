// Package examples has code to copy into applications that use gocql.
package examples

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
	var response gocql.RequestError
	if errors.As(err, &response) {
		switch response.Code() {
		case gocql.ErrCodeUnavailable, gocql.ErrCodeOverloaded, gocql.ErrCodeBootstrapping:
			return gocql.RetryNextHost
		}
	}
	return gocql.Rethrow
}
