package shards

import (
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

func TestAPageIsEncodedInTheRoomMadeForIt(t *testing.T) {
	p := &page{rev: 1 << 40, next: []byte("next")}
	for i := range maxPageEntries {
		key := refstore.Key{Kind: refstore.KindRef, Repo: 1 << 30, Name: fmt.Sprint("refs/heads/", i)}
		p.entries = append(p.entries, refstore.Entry{Key: key, Version: 1 << 60, Value: make([]byte, 200)})
	}
	var out response
	out.setPage(p)
	var plain response
	plain.setBody(p.fields)
	if !slices.Equal(out, plain) {
		t.Fatal("the page was encoded differently")
	}
	// Growing by appending takes about thirty. The race detector adds a few.
	if n := testing.AllocsPerRun(10, func() { new(response).setPage(p) }); n > 8 {
		t.Errorf("a page took %v allocations", n)
	}
}
