package proto

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

func TestEveryFlippedBitOfAValueIsCaught(t *testing.T) {
	key := EncodeKey(refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "x"})
	stored := EncodeValue(key, VersionAt(3, 0), []byte("value"))
	if version, value, err := DecodeValue(key, stored, 7); version != VersionAt(3, 7) || string(value) != "value" {
		t.Fatal(version, value, err)
	}
	for _, b := range [][]byte{key, stored} {
		for bit := range 8 * len(b) {
			b[bit/8] ^= 1 << (bit % 8)
			if _, _, err := DecodeValue(key, stored, 7); !errors.Is(err, ErrCorrupt) {
				t.Errorf("bit %d: %v", bit, err)
			}
			b[bit/8] ^= 1 << (bit % 8)
		}
	}
}
