package rondo

import (
	"context"
	"fmt"

	"github.com/gocql/gocql"
)

// TransactionStatus is the answer to a status query, which is final.
type TransactionStatus string

const (
	// Applied means that the write was applied once.
	Applied TransactionStatus = "APPLIED"
	// NotApplied means that the write ran without an effect, because of a false condition or an error in its evaluation.
	NotApplied TransactionStatus = "NOT_APPLIED"
	// Aborted means that the write has not run, and that the status query has ensured that it never will.
	Aborted TransactionStatus = "ABORTED"
)

// UnknownOutcomeError reports a write that may have been applied, or may be applied later.
// Executing its query again is a new write.
type UnknownOutcomeError struct {
	// RequestID is the ID that the plug-in has generated. A USING REQUEST_ID clause takes precedence over it.
	RequestID gocql.UUID
	// TransactionID is the argument for Session.GetStatus in any process.
	// It is empty if no node was reachable to compute it, or the context of the write was done.
	TransactionID string

	lastErr error
	write   *pendingWrite
}

func (err *UnknownOutcomeError) Error() string {
	subject := "transaction " + err.TransactionID
	if err.TransactionID == "" {
		subject = "request " + err.RequestID.String()
	}
	return fmt.Sprintf("rondo: the outcome of %s is unknown; last error: %v", subject, err.lastErr)
}

// Unwrap returns the error of gocql for the last attempt.
func (err *UnknownOutcomeError) Unwrap() error {
	return err.lastErr
}

// GetStatus returns the final status, and aborts the write if it has not run.
// It fails if no majority of the replicas answers, and can be repeated.
func (err *UnknownOutcomeError) GetStatus(ctx context.Context) (TransactionStatus, error) {
	transactionID := err.TransactionID
	if transactionID == "" {
		var fetchErr error
		if transactionID, fetchErr = err.write.fetchTransactionID(ctx); fetchErr != nil {
			return "", fetchErr
		}
	}
	if transactionID == noTransactionID {
		return NotApplied, nil
	}
	return err.write.session.GetStatus(ctx, transactionID)
}
