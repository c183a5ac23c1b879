package rpc

import (
	"context"
	"errors"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster/message"
)

func TestAnErrorIsKnownByItsCodeAlone(t *testing.T) {
	for name, test := range map[string]struct {
		sent HandlerError
		want []error
	}{
		"reworded":        {HandlerError{"other words", []Code{"canceled"}}, []error{context.Canceled}},
		"same words":      {HandlerError{text: context.Canceled.Error()}, nil},
		"unknown":         {HandlerError{"news", []Code{"newer"}}, nil},
		"unknown as well": {HandlerError{"news", []Code{"newer", "canceled"}}, []error{context.Canceled}},
	} {
		_, err := outcome("peer", frame{kind: frameFailed, body: message.Encode(test.sent.fields)})
		got, ok := errors.AsType[*HandlerError](err)
		if !ok || errors.Is(err, ErrNotSent) || got.Error() != test.sent.text || !slices.Equal(got.Unwrap(), test.want) {
			t.Errorf("%s: got %#v", name, err)
		}
	}
}

func TestAnUnknownKindOfAnswerLeavesTheOutcomeUnknown(t *testing.T) {
	if _, err := outcome("peer", frame{kind: 200}); !errors.Is(err, ErrNoReply) {
		t.Errorf("got %v", err)
	}
}
