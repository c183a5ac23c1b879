package recent

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachBoundEndsAGeneration(t *testing.T) {
	for _, most := range []Bounds{{Entries: 2}, {Bytes: 20}, {Age: 2 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			var m Map[int, int]
			for key := range 5 {
				m.Put(key, key, 10, most)
				time.Sleep(time.Second)
			}
			for key, want := range []Generation{Absent, Absent, Old, Old, Young} {
				if _, got := m.Get(key); got != want {
					t.Errorf("%+v: key %d is in generation %d, not %d", most, key, got, want)
				}
			}
			m.Put(3, 30, 10, most)
			if value, got := m.Get(3); value != 30 || got != Young {
				t.Errorf("%+v: a key that was put again has %d, in generation %d", most, value, got)
			}
			m.Delete(3)
			if left := slices.Sorted(m.Values); !slices.Equal(left, []int{2, 4}) {
				t.Errorf("%+v: %v are left", most, left)
			}
		})
	}
}
