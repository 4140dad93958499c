package rondo

import (
	"context"
	"io"
	"testing"

	"github.com/gocql/gocql"
)

type responseError int

func (code responseError) Code() int  { return int(code) }
func (responseError) Message() string { return "error response" }
func (responseError) Error() string   { return "error response" }

type attemptedQuery struct {
	gocql.RetryableQuery
	attemptCount int
}

func (query attemptedQuery) Attempts() int { return query.attemptCount }

func (attemptedQuery) Context() context.Context { return context.Background() }

func TestRetryPolicyResendsOnlyRefusedRequests(t *testing.T) {
	var policy gocql.RetryPolicy = RefusalRetryPolicy{NumRetries: 2}
	for err, expected := range map[error]gocql.RetryType{
		responseError(gocql.ErrCodeUnavailable):   gocql.RetryNextHost,
		responseError(gocql.ErrCodeOverloaded):    gocql.RetryNextHost,
		responseError(gocql.ErrCodeBootstrapping): gocql.RetryNextHost,
		responseError(gocql.ErrCodeWriteTimeout):  gocql.Rethrow,
		responseError(gocql.ErrCodeInvalid):       gocql.Rethrow,
		gocql.ErrTimeoutNoResponse:                gocql.Rethrow,
		gocql.ErrConnectionClosed:                 gocql.Rethrow,
		io.EOF:                                    gocql.Rethrow,
	} {
		if actual := policy.GetRetryType(err); actual != expected {
			t.Errorf("error %#v: expected retry type %d, got %d", err, expected, actual)
		}
	}
}

func TestRetryPolicyStopsAfterNumRetries(t *testing.T) {
	policy := RefusalRetryPolicy{NumRetries: 2}
	if !policy.Attempt(attemptedQuery{attemptCount: 2}) || policy.Attempt(attemptedQuery{attemptCount: 3}) {
		t.Error("expected a retry after attempt 2, and none after attempt 3")
	}
}
