package watch

import (
	"maps"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func FuzzCursor(f *testing.F) {
	f.Add(string(cursor{1: {0, proto.MarkAt(5, 2), 9}, 7: {1, proto.MarkAt(1, 0), 0}}.encode()))
	f.Fuzz(func(t *testing.T, text string) {
		c, err := decodeCursor(refstore.Cursor(text))
		if err != nil {
			return
		}
		if again, err := decodeCursor(c.encode()); err != nil || !maps.Equal(again, c) {
			t.Fatalf("%v came back as %v, %v", c, again, err)
		}
	})
}
