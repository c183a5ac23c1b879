package reflog

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

func FuzzDecodeLogTail(f *testing.F) {
	f.Add(logTail{1, []Entry{
		{Time: time.UnixMicro(1), New: object.ID{1}, Pusher: "a:b"},
		{Time: time.UnixMicro(2), Old: object.ID{1}, Forced: true, Pusher: "a:b"},
	}}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if first, _ := decodeLogTail(encoded); len(first.entries) > 0 {
			again, err := decodeLogTail(first.encode())
			if err != nil || again.born != first.born || !slices.Equal(again.entries, first.entries) {
				t.Errorf("%+v came back as %+v, %v", first, again, err)
			}
		}
	})
}
