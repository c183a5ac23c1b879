package rowset

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// remove drops those of so many rows from start on that isChosen picks.
func remove(set *Set, model map[string]bool, start string, count int, isChosen func() bool) {
	set.Sift([]byte(start), func(row []byte) Verdict {
		if count--; count < 0 {
			return Stop
		} else if !isChosen() {
			return Keep
		}
		delete(model, string(row))
		return Drop
	})
}

func TestARowSetIsASortedSet(t *testing.T) {
	var set Set
	model, random := map[string]bool{}, rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		n := random.IntN(1000)
		if step%2000 == 1999 { // Whole pages and shelves go.
			remove(&set, model, fmt.Sprint(n), random.IntN(600), func() bool { return step%4000 == 1999 || random.IntN(2) == 0 })
		}
		row := fmt.Sprint(n, strings.Repeat("x", n%7*n%11*n%13*40))
		if random.IntN(20_000) > step { // It fills, and then empties.
			set.Add([]byte(row))
			model[row] = true
		} else {
			remove(&set, model, row, 1, func() bool { return model[row] })
		}
		if step%200 != 0 {
			continue
		}
		if step%1000 == 0 { // It goes on from a set that was made at once, with a row twice.
			rows := slices.Collect(set.From(nil, nil))
			rows = append(rows, rows[:min(1, len(rows))]...)
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			set = Of(rows, 1+step/1000%5)
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(other string) bool { return other < row })
		got := slices.Collect(set.From([]byte(row), nil))
		if !slices.EqualFunc(got, want, func(a []byte, b string) bool { return string(a) == b }) {
			t.Fatalf("at step %d there are %d rows from %d on, and not %d", step, len(got), n, len(want))
		}
	}
}
