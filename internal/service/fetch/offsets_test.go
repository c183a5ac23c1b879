package fetch

import (
	"bytes"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// An entry's header may straddle two blocks of its pack.
func TestHeadersAreRewrittenWhereverTheyAreCut(t *testing.T) {
	whole := packfile.AppendWhole(nil, object.TypeBlob, []byte("base"))
	byID := packfile.AppendDelta(nil, object.ID{1}, []byte("delta"))
	byOffset := packfile.Deflate(packfile.AppendHeader(nil, packfile.Header{Size: 5, Distance: int64(len(whole))}), []byte("delta"))
	for size := 1; size <= len(byID); size++ {
		var out bytes.Buffer
		w := offsetWriter{out: &out, links: []link{{base: 0}, {base: 1}, {base: 2}}}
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
