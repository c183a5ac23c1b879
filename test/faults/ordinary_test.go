package faults

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyElectionsAndStallsExcuseAnErrand(t *testing.T) {
	const timeout = 60 * time.Second
	for name, c := range map[string]struct {
		leaders []string // after each failure
		apart   time.Duration
		want    bool
	}{
		"a brief failure":            {[]string{"a b", "a b", "a b", "a b"}, time.Second, false},
		"one long stall":             {[]string{"a b", "a b"}, 25 * time.Second, false},
		"an election":                {[]string{"a b", "a b", "a c", "a c"}, 10 * time.Second, false},
		"no leader for a while":      {[]string{"", "", "", ""}, 10 * time.Second, false},
		"steady leaders":             {[]string{"", "a b", "a b", "a b"}, 5 * time.Second, true},
		"elections that never cease": {[]string{"a b", "a c", "a b", "a c"}, 25 * time.Second, true},
	} {
		var s streak
		for i, leaders := range c.leaders {
			s = s.with(strings.Fields(leaders), time.Duration(i)*c.apart)
		}
		if got := s.inexcusable(timeout); got != c.want {
			t.Errorf("%s: inexcusable is %t", name, got)
		}
	}
}
