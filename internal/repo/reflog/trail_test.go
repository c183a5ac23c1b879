package reflog

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

func FuzzDecodeTrail(f *testing.F) {
	f.Add(trail{1, []Entry{
		{Time: time.UnixMicro(1), New: object.ID{1}, Pusher: "a:b"},
		{Time: time.UnixMicro(2), Old: object.ID{1}, Forced: true, Pusher: "a:b"},
	}}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if first, _ := decodeTrail(encoded); len(first.entries) > 0 {
			again, err := decodeTrail(first.encode())
			if err != nil || again.born != first.born || !slices.Equal(again.entries, first.entries) {
				t.Errorf("%+v came back as %+v, %v", first, again, err)
			}
		}
	})
}
