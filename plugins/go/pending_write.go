package rondo

import (
	"context"
	"errors"
	"math/rand"
	"strings"
	"time"

	"github.com/gocql/gocql"
)

const (
	requestIDKey        = "request-id"
	modeKey             = "request-mode"
	modeAutomatic       = 1
	modeIdentify        = 2
	transactionIDPrefix = "Transaction ID: "
	noTransactionID     = "none"

	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
)

// attempt is what distinguishes one attempt of a write from the application's query or batch.
type attempt struct {
	ctx     context.Context
	payload map[string][]byte
	// bindings has one element for each statement, which is nil if that is sent as text.
	bindings []bindFunc
	// isIdentification is set if the attempt runs nothing. It must then use none of the application's variables.
	isIdentification bool
}

// pendingWrite is one execution of a write. Its attempts run one after another, with the same request ID.
type pendingWrite struct {
	session *Session
	// request is a copy of the application's *gocql.Query or *gocql.Batch.
	request gocql.ExecutableQuery
	payload map[string][]byte
	values  []*boundValues
	send    func(attempt) error

	requestID gocql.UUID
	// earlierAttemptCount is request.Attempts() at the start, which includes all earlier executions.
	earlierAttemptCount int
}

func (write *pendingWrite) execute(ctx context.Context) (err error) {
	if err = ctx.Err(); err != nil {
		return err
	}
	if write.requestID, err = write.session.requestIDs.generateID(ctx); err != nil {
		return err
	}
	defer write.releaseVariables()
	write.earlierAttemptCount = write.request.Attempts()
	err = write.sendCopy(ctx, func() bool { return write.mayHideCopies(0) })
	if err == nil || (provesNoEffect(err) && !write.mayHideCopies(1)) {
		return err
	}
	deadline := time.Now().Add(write.session.ResendTimeout)
	for backoff := minBackoff; isRetryable(err) && ctx.Err() == nil && time.Now().Before(deadline); backoff *= 2 {
		if backoff > maxBackoff {
			backoff = maxBackoff
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(backoff/2 + time.Duration(rand.Int63n(int64(backoff/2)))):
			err = write.sendCopy(ctx, func() bool { return true })
		}
	}
	return write.createFinalError(ctx, err)
}

// mayHideCopies reports whether gocql may have sent copies that can apply, other than the last reportedCount that have ended.
func (write *pendingWrite) mayHideCopies(reportedCount int) bool {
	speculation := *locateField[gocql.SpeculativeExecutionPolicy](write.request, "spec")
	return (write.request.IsIdempotent() && speculation.Attempts() > 0) ||
		(!retriesOnlyRefusals(*locateField[gocql.RetryPolicy](write.request, "rt")) &&
			write.request.Attempts() > write.earlierAttemptCount+reportedCount)
}

func (write *pendingWrite) sendCopy(ctx context.Context, mayHaveRun func() bool) error {
	return write.sendAttempt(ctx, modeAutomatic, func(values *boundValues) bindFunc {
		return func(info *gocql.QueryInfo) ([]any, error) { return values.bindCopy(info, mayHaveRun) }
	})
}

func (write *pendingWrite) sendAttempt(ctx context.Context, mode byte, createBinding func(*boundValues) bindFunc) error {
	payload := make(map[string][]byte, len(write.payload)+2)
	for key, value := range write.payload {
		payload[key] = value
	}
	// Later attempts can outlive the application's map.
	if mode == modeAutomatic {
		write.payload = payload
	}
	payload[requestIDKey], payload[modeKey] = write.requestID[:], []byte{mode}
	bindings := make([]bindFunc, len(write.values))
	for index, values := range write.values {
		if values != nil {
			bindings[index] = createBinding(values)
		}
	}
	return write.send(attempt{withRetryCounter(ctx), payload, bindings, mode == modeIdentify})
}

func (write *pendingWrite) releaseVariables() {
	for _, values := range write.values {
		if values != nil {
			values.releaseSource()
		}
	}
}

// createFinalError returns lastErr only if a node has proved that the write was not applied, or if nothing was sent.
func (write *pendingWrite) createFinalError(ctx context.Context, lastErr error) error {
	if lastErr == nil {
		return nil
	}
	write.releaseVariables()
	// Without a transaction ID, the error has the request ID.
	transactionID, _ := write.fetchTransactionID(ctx)
	if transactionID == noTransactionID {
		return lastErr
	}
	unknown := &UnknownOutcomeError{RequestID: write.requestID, TransactionID: transactionID, lastErr: lastErr, write: write}
	if !isRetryable(lastErr) {
		// An error in the request itself is the outcome once no other copy can apply.
		if status, err := unknown.GetStatus(ctx); err == nil && status != Applied {
			return lastErr
		}
	}
	return unknown
}

// fetchTransactionID asks a node, which knows the token and the effective request ID of every statement.
// The node answers with an error message.
func (write *pendingWrite) fetchTransactionID(ctx context.Context) (string, error) {
	err := write.sendAttempt(ctx, modeIdentify, func(values *boundValues) bindFunc { return values.bindIdentification })
	var response gocql.RequestError
	switch {
	case errors.As(err, &response) && strings.HasPrefix(response.Message(), transactionIDPrefix):
		return strings.TrimPrefix(response.Message(), transactionIDPrefix), nil
	case errors.Is(err, errNotSent):
		return noTransactionID, nil
	case err == nil:
		return "", errors.New("rondo: the node did not report a transaction ID")
	}
	return "", err
}
