package lobby

import (
	"slices"
	"strings"
	"testing"
)

func TestWhoeverHasMostOfSomethingScarceLosesOne(t *testing.T) {
	// Each letter is a credential's connection, in upper case if it is busy. A dot is a stranger's.
	for held, want := range map[string][]int{"baaa": {1}, "aaa.": {3}, "bAAA": {3}, "bAaA": {2}, "AABc": {3}, "AABB": nil} {
		l := New(16, 16)
		var conns []*conn
		var seats []*Seat
		for letter := range strings.SplitSeq(held, "") {
			c := dial(l, "192.0.2.1")
			if letter != "." {
				c.Claim(strings.ToLower(letter))
			}
			if letter == strings.ToLower(letter) {
				l.Rest(c)
			}
			conns, seats = append(conns, c), append(seats, c.Seat)
		}
		l.Displace(seats)
		if got := closed(conns); !slices.Equal(got, want) {
			t.Errorf("of %s, %v were closed, and not %v", held, got, want)
		}
	}
}
