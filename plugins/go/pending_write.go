package rondo

import (
	"context"
	"errors"
	"io"
	"math/rand"
	"net"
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

// pendingWrite is one execution of a write. Its attempts run one after another, with the same request ID.
type pendingWrite struct {
	session   *Session
	payload   map[string][]byte
	requestID gocql.UUID
	send      func(ctx context.Context, payload map[string][]byte) error
	// mayHideCopies reports whether gocql may have sent copies of the first attempt whose errors it does not return.
	mayHideCopies func() bool
}

func (write *pendingWrite) execute(ctx context.Context) (err error) {
	if err = ctx.Err(); err != nil {
		return err
	}
	if write.requestID, err = write.session.requestIDs.generateID(ctx); err != nil {
		return err
	}
	err = write.sendAttempt(ctx, modeAutomatic)
	if !isUnanswered(err) && !((isRetryable(err) || isResponse(err)) && write.mayHideCopies()) {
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
			err = write.sendAttempt(ctx, modeAutomatic)
		}
	}
	if !isRetryable(err) && !isResponse(err) && !errors.Is(err, gocql.ErrSessionClosed) {
		// A result has arrived, and err is nil or the error of its scan.
		return err
	}
	return write.createFinalError(ctx, err)
}

func (write *pendingWrite) sendAttempt(ctx context.Context, mode byte) error {
	payload := map[string][]byte{requestIDKey: write.requestID[:], modeKey: {mode}}
	for key, value := range write.payload {
		payload[key] = value
	}
	return write.send(ctx, payload)
}

func (write *pendingWrite) createFinalError(ctx context.Context, lastErr error) error {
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
	err := write.sendAttempt(ctx, modeIdentify)
	var response gocql.RequestError
	if errors.As(err, &response) && strings.HasPrefix(response.Message(), transactionIDPrefix) {
		return strings.TrimPrefix(response.Message(), transactionIDPrefix), nil
	}
	if err == nil {
		err = errors.New("rondo: the node did not report a transaction ID, which needs Rondo 0.7.0 or later")
	}
	return "", err
}

func isResponse(err error) bool {
	var response gocql.RequestError
	return errors.As(err, &response)
}

// isUnanswered reports whether err leaves the outcome of its copy open.
func isUnanswered(err error) bool {
	if err == nil {
		return false
	}
	var response gocql.RequestError
	if errors.As(err, &response) {
		return response.Code() == gocql.ErrCodeWriteTimeout || response.Code() == gocql.ErrCodeReadTimeout
	}
	for _, connectionErr := range []error{
		gocql.ErrTimeoutNoResponse, gocql.ErrTooManyTimeouts, gocql.ErrConnectionClosed,
		io.EOF, io.ErrUnexpectedEOF, context.Canceled,
	} {
		if errors.Is(err, connectionErr) {
			return true
		}
	}
	var networkErr net.Error
	// gocql has neither a type nor a variable for these two errors.
	return errors.As(err, &networkErr) ||
		strings.Contains(err.Error(), "heartbeat failed") || strings.Contains(err.Error(), "unable to read frame body")
}

func isRetryable(err error) bool {
	return err != nil && (isUnanswered(err) || isRefusal(err) ||
		errors.Is(err, gocql.ErrNoConnections) || errors.Is(err, gocql.ErrNoStreams))
}
