package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/support/admit"
)

var (
	// ErrNotSent means that the handler did not run and never will, so trying elsewhere is safe.
	ErrNotSent = errors.New("call not delivered")
	// ErrNoReply means that the handler may have run, or may yet. One that panicked may have run in part.
	ErrNoReply = errors.New("no reply")

	errClosed   = errors.New("shutting down")
	errBusy     = errors.New("too much work in flight")
	errSilent   = errors.New("peer stopped answering")
	errStalled  = errors.New("the handshake timed out")
	errIdle     = errors.New("connection was idle")
	errOutlived = errors.New("a later process has been met at that address")
	errTooLarge = fmt.Errorf("message is over %d bytes", MaxMessageBytes)
)

func notSent(addr string, cause error) error {
	return fmt.Errorf("%w to %s: %w", ErrNotSent, addr, cause)
}
func noReply(addr string, cause error) error {
	return fmt.Errorf("%w from %s: %w", ErrNoReply, addr, cause)
}

// Code is the name by which an error travels between nodes, such as "packs.gone". The error's text may
// be reworded, but its code is never changed or reused.
//
// A code is a promise, such as "nothing was written", and holds whatever other codes come with it. A
// node ignores codes that it does not know. That is safe, because a HandlerError with no code promises
// nothing: the handler ran, and may have done any part of its work (I3).
type Code string

// sentinels maps each registered Code to its error.
var sentinels sync.Map

func init() {
	RegisterError("canceled", context.Canceled)
	RegisterError("deadline_exceeded", context.DeadlineExceeded)
	RegisterError("overloaded", admit.ErrOverloaded)
	RegisterError("malformed", message.ErrMalformed)
}

// RegisterError makes errors.Is find err in what a handler returned.
func RegisterError(code Code, err error) {
	if _, taken := sentinels.LoadOrStore(code, err); taken {
		panic("two errors have the code " + code)
	}
}

// NewError returns a new error that is already registered.
func NewError(code Code, text string) error {
	err := errors.New(text)
	RegisterError(code, err)
	return err
}

// HandlerError is what a handler returned. It is never ErrNotSent or ErrNoReply, even if the
// handler met one of those on a call of its own.
type HandlerError struct {
	text  string
	codes []Code
}

func (e *HandlerError) fields(c *message.Codec) {
	message.Text(c, 1, &e.text)
	message.List(c, 2, &e.codes, func(code *Code, c *message.Codec) { message.Text(c, 1, code) })
}

func (e *HandlerError) Error() string { return e.text }

// Unwrap returns the errors that the original wrapped, and that are registered on both nodes.
func (e *HandlerError) Unwrap() (known []error) {
	for _, code := range e.codes {
		if sentinel, ok := sentinels.Load(code); ok {
			known = append(known, sentinel.(error))
		}
	}
	return known
}

func encodeError(err error) []byte {
	sent := HandlerError{text: err.Error()}
	for code, sentinel := range sentinels.Range {
		if errors.Is(err, sentinel.(error)) {
			sent.codes = append(sent.codes, code.(Code))
		}
	}
	return message.Encode(sent.fields)
}

func decodeError(b []byte) error {
	var received HandlerError
	if err := message.Decode(b, received.fields); err != nil {
		return &HandlerError{text: "its error cannot be read: " + err.Error()}
	}
	return &received
}
