package objectdb

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

func TestTheLatestWideTreesStayUnlessOneWouldTakeAQuarterOfTheCache(t *testing.T) {
	size := 2 * MaxCachedObjectBytes
	c, data := newObjectCache(8*size), make([]byte, 2*size+1)
	key := func(n byte) objectKey { return objectKey{id: object.ID{n}} }
	for n := range byte(10) {
		c.offer(key(n), Object{Type: object.TypeTree, Data: data[:size:size]})
		c.Get(key(0))
	}
	c.offer(key(10), Object{Type: object.TypeTree, Data: data})
	c.offer(key(11), Object{Type: object.TypeBlob, Data: data[:size:size]})
	for n := range byte(12) {
		if _, kept := c.Get(key(n)); kept != (n == 0 || 4 <= n && n <= 9) {
			t.Errorf("object %d is kept: %v", n, kept)
		}
	}
}
