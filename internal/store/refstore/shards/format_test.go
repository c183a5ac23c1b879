package shards

import (
	"errors"
	"maps"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

func TestEveryFlippedBitOfAValueIsCaught(t *testing.T) {
	key := encodeKey(refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "x"})
	stored := encodeValue(key, versionAt(3, 0), []byte("value"))
	if version, value, err := decodeValue(key, stored, 7); version != versionAt(3, 7) || string(value) != "value" {
		t.Fatal(version, value, err)
	}
	for _, b := range [][]byte{key, stored} {
		for bit := range 8 * len(b) {
			b[bit/8] ^= 1 << (bit % 8)
			if _, _, err := decodeValue(key, stored, 7); !errors.Is(err, errCorrupt) {
				t.Errorf("bit %d: %v", bit, err)
			}
			b[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(string(cursor{1: {0, markAt(5, 2)}, 7: {1, markAt(1, 0)}}.encode()))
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
