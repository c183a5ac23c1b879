package proto

import (
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

func TestAPageIsEncodedInTheRoomMadeForIt(t *testing.T) {
	p := &Page{Rev: 1 << 40, Next: []byte("next")}
	for i := range MaxPageEntries {
		key := refstore.Key{Kind: refstore.KindRef, Repo: 1 << 30, Name: fmt.Sprint("refs/heads/", i)}
		p.Entries = append(p.Entries, refstore.Entry{Key: key, Version: 1 << 60, Value: make([]byte, 200)})
	}
	var out Response
	out.SetPage(p)
	var plain Response
	plain.SetBody(p.Fields)
	if !slices.Equal(out, plain) {
		t.Fatal("the page was encoded differently")
	}
	// Growing by appending takes about thirty. The race detector adds a few.
	if n := testing.AllocsPerRun(10, func() { new(Response).SetPage(p) }); n > 8 {
		t.Errorf("a page took %v allocations", n)
	}
}
