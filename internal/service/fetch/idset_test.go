package fetch

import (
	"cmp"
	"crypto/sha1"
	"fmt"
	"math/bits"
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

func TestASetThatSpillsAgainAndAgainKeepsEveryIDInAFewRuns(t *testing.T) {
	defer func(ids int64, perBlock int) { maxIDs, idsPerBlock = ids, perBlock }(maxIDs, idsPerBlock)
	maxIDs, idsPerBlock = 10, 4
	const ids = 2555
	idOf := func(i int) object.ID { sum := sha1.Sum(fmt.Append(nil, i)); return object.SHA1.ID(sum[:]) }
	s := newIDSet(t.TempDir())
	for i := range ids {
		// Some come twice.
		if err := cmp.Or(s.add(idOf(i)), s.add(idOf(i-i%7))); err != nil {
			t.Fatal(err)
		}
		if len(s.runs) > bits.Len(uint(i)) {
			t.Fatalf("a lookup among %d ids reads %d runs", i, len(s.runs))
		}
	}
	for i := range 2 * ids {
		if s.has(idOf(i)) != (i < ids) {
			t.Errorf("it is wrong about id %d", i)
		}
	}
	if err := s.close(); err != nil {
		t.Error(err)
	}
}
