package rondo

import (
	"context"
	"errors"
	"io"
	"net"
	"regexp"
	"strings"

	"github.com/gocql/gocql"
)

// gocql has neither a type nor a variable for this error.
var valueCountMessage = regexp.MustCompile(`^gocql: (batch statement \d+ )?expected \d+ values`)

// provesNoEffect reports whether err shows that its copy was refused or not sent.
func provesNoEffect(err error) bool {
	var response gocql.RequestError
	if errors.As(err, &response) {
		return !isUnanswered(err)
	}
	return isAnyOf(err, gocql.ErrNoConnections, gocql.ErrNoStreams, gocql.ErrSessionClosed, gocql.ErrTooManyStmts, gocql.ErrFrameTooBig) ||
		valueCountMessage.MatchString(err.Error())
}

func isRetryable(err error) bool {
	return err != nil && (isUnanswered(err) || isRefusal(err) || isAnyOf(err, gocql.ErrNoConnections, gocql.ErrNoStreams))
}

// isUnanswered reports whether err is a timeout or the loss of a connection.
func isUnanswered(err error) bool {
	var response gocql.RequestError
	if errors.As(err, &response) {
		return response.Code() == gocql.ErrCodeWriteTimeout || response.Code() == gocql.ErrCodeReadTimeout
	}
	var networkErr net.Error
	// gocql has neither a type nor a variable for the last two errors.
	return isAnyOf(err, gocql.ErrTimeoutNoResponse, gocql.ErrTooManyTimeouts, gocql.ErrConnectionClosed, io.EOF, io.ErrUnexpectedEOF, context.Canceled) ||
		errors.As(err, &networkErr) ||
		strings.Contains(err.Error(), "heartbeat failed") || strings.Contains(err.Error(), "unable to read frame body")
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

func isAnyOf(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
