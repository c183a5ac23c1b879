package objectdb

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

func TestWideTreesTakeAtMostHalfOfTheCacheAndTheLatestStay(t *testing.T) {
	size := 2 * MaxCachedObjectBytes
	c, data := newObjectCache(8*size), make([]byte, 2*size+1)
	key := func(n byte) objectKey { return objectKey{id: object.ID{n}} }
	for n := range byte(10) {
		c.put(key(n), Object{Type: object.TypeTree, Data: data[:size:size]})
		c.get(key(0))
	}
	c.put(key(10), Object{Type: object.TypeTree, Data: data})
	c.put(key(11), Object{Type: object.TypeBlob, Data: data[:size:size]})
	for n := range byte(12) {
		if _, kept := c.get(key(n)); kept != (n == 0 || 7 <= n && n <= 9) {
			t.Errorf("object %d is kept: %v", n, kept)
		}
	}
	if left := c.small.GetMaximum(); left != uint64(4*size) {
		t.Errorf("small objects have %d bytes of %d", left, 8*size)
	}
}
