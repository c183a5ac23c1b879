package reflog

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

func FuzzDecodeTrail(f *testing.F) {
	f.Add(encodeTrail([]Entry{
		{Time: time.UnixMicro(1), New: object.ID{1}, Pusher: "a:b"},
		{Time: time.UnixMicro(2), Old: object.ID{1}, Forced: true, Pusher: "a:b"},
	}))
	f.Fuzz(func(t *testing.T, trail []byte) {
		if entries, _ := decodeTrail(trail); len(entries) > 0 {
			if again, err := decodeTrail(encodeTrail(entries)); err != nil || !slices.Equal(again, entries) {
				t.Errorf("%+v came back as %+v, %v", entries, again, err)
			}
		}
	})
}
