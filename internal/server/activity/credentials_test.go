package activity

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCredentialsAreRankedOverAllNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		total := sample{Waits: map[string]float64{}}
		for _, longest := range []Credential{{ID: "victim", Longest: 900, Request: "worst"}, {ID: "victim", Longest: 20, Request: "other"}} {
			m := new(Monitor)
			if m.meter.sample(); !m.Watched() {
				t.Fatal("no one watches")
			}
			longest.Requests = 1
			m.NoteRequest(longest)
			for range 10 {
				m.NoteRequest(Credential{ID: "hog", Requests: 1, WorkBytes: 100, Longest: 5, Request: "any"})
			}
			time.Sleep(2 * time.Second)
			rates, _ := m.meter.sample()
			total.add(rates, 1)
		}
		want := []Credential{{ID: "victim", Requests: 1, Longest: 900, Request: "worst"}, {ID: "hog", Requests: 10, WorkBytes: 1000, Longest: 5, Request: "any"}}
		if got := first(total.Credentials, 2, bySlowness); !slices.Equal(got, want) {
			t.Errorf("the slowest are %v", got)
		}
		if got := first(total.Credentials, 1, byWeight); !slices.Equal(got, want[1:]) {
			t.Errorf("the heaviest is %v", got)
		}
	})
}
