package fetch_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// onlyNodes writes packs to the nodes, and fails to read any other, which is in the bucket.
type onlyNodes struct {
	packstore.Store
	failures atomic.Int64
}

type nodeWriter struct{ packstore.Writer }

func (o *onlyNodes) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return nodeWriter{o.Store.Create(ctx, name)}
}

func (w nodeWriter) Commit() (packstore.Location, error) {
	at, err := w.Writer.Commit()
	at.Nodes = []cluster.NodeID{1}
	return at, err
}

// nodesAndBucket is onlyNodes while the bucket works.
type nodesAndBucket struct{ *onlyNodes }

func (n nodesAndBucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	return n.Store.ReadBlocks(ctx, at, first, count)
}

func (o *onlyNodes) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.InBucket() {
		o.failures.Add(1)
		return nil, fmt.Errorf("%w: %w", packstore.ErrUnavailable, packstore.ErrBucket)
	}
	return o.Store.ReadBlocks(ctx, at, first, count)
}

func TestAFetchThatNeedsNoPackOfTheBucketDoesWithoutIt(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	packs := &onlyNodes{Store: w.Packs}
	gateway := w.Gateway(w.Refs, nodesAndBucket{packs})
	grow := func(ref, file string) object.ID {
		parent := tip
		tip = w.author.Commit(pushtest.Files{file: file}, parent)
		gateway.Push(ref, tip, w.author.Pack(tip, parent))
		return tip
	}
	base, buried := grow(trunk, "recent"), grow(agents+"x", "x")
	w.tips[agents+"x"] = grow(agents+"x", "y")
	var ahead []object.ID
	for i := range 20 {
		ahead = append(ahead, w.author.Commit(pushtest.Files{"unpushed": fmt.Sprint(i)}, base))
	}
	for name, ask := range map[string]func() protocol.FetchRequest{
		"by id": func() protocol.FetchRequest {
			return protocol.FetchRequest{Wants: []object.ID{buried}, Haves: []object.ID{base}}
		},
		"with commits of its own": func() protocol.FetchRequest {
			return protocol.FetchRequest{Wants: w.listed(agents + "x"), Haves: append(ahead, base)}
		},
	} {
		w.reconnect(packs)
		packs.failures.Store(0)
		args := ask()
		served, err := w.fetcher.ServeV2(t.Context(), io.Discard, w.request(&args))
		if err != nil || !served.Sent || packs.failures.Load() != 1 {
			t.Errorf("%s: after %d failed reads, a pack was sent: %v (%v)", name, packs.failures.Load(), served.Sent, err)
		}
	}
	if _, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{ahead[0]}, Done: true}); !strings.Contains(fmt.Sprint(err), "bucket") {
		t.Errorf("an id that the bucket may have got %v", err)
	}
}
