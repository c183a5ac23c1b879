package rpc_test

import (
	"context"
	"testing"
	"time"
)

func TestAHandlerEndsWithItsCallersConnection(t *testing.T) {
	timed, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for _, ctx := range []context.Context{t.Context(), timed} {
		client, server, port := pair(t)
		ended := make(chan struct{})
		server.Handle("wait", func(handling context.Context, _ []byte) ([]byte, error) {
			client.Close()
			select {
			case <-handling.Done():
				close(ended)
			case <-t.Context().Done():
			}
			return nil, nil
		})
		if _, err := client.Call(ctx, port.Addr, "wait", nil); err == nil {
			t.Error("the call outlived its connection")
		}
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatal("the handler outlived its connection")
		}
	}
}
