package etcdgroup

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"coppice.dev/coppice/internal/support/panics"
)

func TestOnlyEtcdsOwnWayOfHangingUpIsNotABug(t *testing.T) {
	for name, c := range map[string]struct {
		handler func()
		isBug   bool
	}{
		"a refusal":    {func() { panic(errors.New("cannot process message from removed member")) }, false},
		"a nil":        {func() { (*bytes.Buffer)(nil).Reset() }, true},
		"an assertion": {func() { panic("tocommit is out of range") }, true},
	} {
		handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { c.handler() })
		err := panics.Guard(func() error { return serveEtcd(handler, nil, nil) })
		if err == nil || errors.Is(err, panics.ErrPanic) != c.isBug {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
