package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"coppice.dev/coppice/internal/wire"
)

var (
	// ErrNotSent means that the handler did not run and never will, so trying elsewhere is safe.
	ErrNotSent = errors.New("call not delivered")
	// ErrNoReply means that the handler may have run, or may yet. One that panicked may have run in part.
	ErrNoReply = errors.New("no reply")

	errClosed   = errors.New("shutting down")
	errBusy     = errors.New("too much work in flight")
	errSilent   = errors.New("peer stopped answering")
	errIdle     = errors.New("connection was idle")
	errTooLarge = fmt.Errorf("message is over %d bytes", MaxMessageBytes)
)

func notSent(addr string, cause error) error {
	return fmt.Errorf("%w to %s: %w", ErrNotSent, addr, cause)
}
func noReply(addr string, cause error) error {
	return fmt.Errorf("%w from %s: %w", ErrNoReply, addr, cause)
}

// sentinels maps the text of each registered error to the error.
var sentinels sync.Map

func init() { RegisterErrors(context.Canceled, context.DeadlineExceeded, wire.ErrMalformed) }

// RegisterErrors makes errors.Is find these errors in what a handler returned. They are told apart
// by their text.
func RegisterErrors(errs ...error) {
	for _, err := range errs {
		sentinels.Store(err.Error(), err)
	}
}

// NewError returns a new error that is already registered.
func NewError(text string) error {
	err := errors.New(text)
	RegisterErrors(err)
	return err
}

// HandlerError is what a handler returned. It is never ErrNotSent or ErrNoReply, even if the
// handler met one of those on a call of its own.
type HandlerError struct {
	text      string
	sentinels []error
}

func (e *HandlerError) Error() string { return e.text }

// Unwrap returns the registered errors that the original wrapped.
func (e *HandlerError) Unwrap() []error { return e.sentinels }

func encodeError(err error) []byte {
	var w wire.Writer
	w.Text(err.Error())
	sentinels.Range(func(text, sentinel any) bool {
		if errors.Is(err, sentinel.(error)) {
			w.Text(text.(string))
		}
		return true
	})
	return w
}

func decodeError(b []byte) error {
	r := wire.NewReader(b)
	err := &HandlerError{text: r.Text()}
	for text := r.Text(); text != ""; text = r.Text() {
		if sentinel, ok := sentinels.Load(text); ok {
			err.sentinels = append(err.sentinels, sentinel.(error))
		}
	}
	return err
}
