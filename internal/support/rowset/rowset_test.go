package rowset

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestARowSetIsASortedSet(t *testing.T) {
	var set Set
	model, random := map[string]bool{}, rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		n := random.IntN(1000)
		row := fmt.Sprint(n, strings.Repeat("x", n%7*n%11*n%13*40))
		if random.IntN(20_000) > step { // It fills, and then empties.
			set.Add([]byte(row))
			model[row] = true
		} else {
			set.Remove([]byte(row))
			delete(model, row)
		}
		if step%200 != 0 {
			continue
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(other string) bool { return other < row })
		got := slices.Collect(set.From([]byte(row), nil))
		if !slices.EqualFunc(got, want, func(a []byte, b string) bool { return string(a) == b }) {
			t.Fatalf("at step %d there are %d rows from %d on, and not %d", step, len(got), n, len(want))
		}
	}
}
