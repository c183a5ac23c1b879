package trace

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestSpansAreSummedAndBoundedAndAFastRequestKeepsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(new(Trace).Start(t.Context(), time.Now()))
		defer cancel()
		if allocations := testing.AllocsPerRun(10, func() { Of(ctx).Call("read", "a", time.Now()) }); allocations > 0 || len(Of(ctx).spans) > 0 {
			t.Errorf("a fast request made %v allocations, and kept %v", allocations, Of(ctx).spans)
		}
		began := time.Now()
		time.Sleep(10 * time.Millisecond)
		Of(ctx).Stage("check", began)
		Of(ctx).Call("read", "a", began)
		Of(ctx).Call("read", "a", began)
		time.Sleep(20 * time.Millisecond)
		Of(ctx).Stage("swap", began)
		if stages, peers := Of(ctx).Describe(); stages != "swap:30.0ms check:10.0ms" || peers != "read@a:20.0ms/2" {
			t.Errorf("got %q and %q", stages, peers)
		}
		for i := range 1000 {
			Of(ctx).Call("read", fmt.Sprint(i), began)
		}
		if _, peers := Of(ctx).Describe(); len(Of(ctx).spans) > maxSpans+1 || !strings.HasPrefix(peers, "read@others:") {
			t.Errorf("got %q", peers)
		}
		Of(t.Context()).Stage("none", began)
	})
}
