package fetch

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/support/wire"
)

// chainWriter is for entries of some lengths, each of which is a delta against the one before.
func chainWriter(out io.Writer, lengths ...int64) *offsetWriter {
	p := plan{numbers: map[object.ID]uint32{}}
	for i, bytes := range lengths {
		p.number(object.ID{byte(i + 1)}, object.ID{byte(i)}, bytes)
	}
	return &offsetWriter{out: out, links: wire.NewReader(p.links)}
}

// A push may hold 16 GiB, and a partial clone is sent the files of a topic branch whatever their size.
func TestAnEntryOfOverFourGiBKeepsItsLength(t *testing.T) {
	lengths := []int64{1 << 24, 1<<32 + 1<<20, 1, 16 << 30}
	w := chainWriter(io.Discard, lengths...)
	for _, want := range lengths {
		if got := w.start(); got != want {
			t.Errorf("an entry of %d bytes is taken for one of %d", want, got)
		}
	}
}

// An entry's header may straddle two blocks of its pack.
func TestHeadersAreRewrittenWhereverTheyAreCut(t *testing.T) {
	whole := packfile.AppendWhole(nil, object.TypeBlob, []byte("base"))
	byID := packfile.AppendDelta(nil, object.ID{1}, []byte("delta"))
	byOffset := packfile.Deflate(packfile.AppendHeader(nil, packfile.Header{Size: 5, Distance: int64(len(whole))}), []byte("delta"))
	for size := 1; size <= len(byID); size++ {
		var out bytes.Buffer
		w := chainWriter(&out, 0, 0, 0)
		for _, entry := range [][]byte{whole, byID, whole} { // The last was meant to be a delta.
			w.start()
			for part := range slices.Chunk(entry, size) {
				if n, err := w.Write(part); n != len(part) || err != nil {
					t.Fatal(n, err)
				}
			}
		}
		if want := slices.Concat(whole, byOffset, whole); !bytes.Equal(out.Bytes(), want) {
			t.Errorf("in parts of %d bytes: wrote %x, want %x", size, out.Bytes(), want)
		}
	}
}
