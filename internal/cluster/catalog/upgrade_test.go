package catalog

import (
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestAnUpgradeWaitsUntilEveryNodeReadsItsFormatAndHasRecordedThat(t *testing.T) {
	const now, next = cluster.NewestFormat, cluster.NewestFormat + 1
	says := func(folder, newest int) *pong { return &pong{Formats: formats{folder, newest}} }
	for _, c := range []struct {
		what   string
		target int
		a, b   *pong
		want   upgrade
	}{
		{"none has begun", 0, says(now, now), says(now, now), upgrade{to: now}},
		{"half way", 0, says(now, next), says(now, now), upgrade{to: next, older: []string{"b"}}},
		{"one is down", 0, says(now, next), nil, upgrade{to: next, silent: []string{"b"}}},
		{"one stepped back just in time", next, says(next, next), says(now, now), upgrade{to: next, older: []string{"b"}}},
		{"one has yet to hear", next, says(next, next), says(now, next), upgrade{to: next, unrecorded: []string{"b"}}},
		{"one is two releases ahead", next, says(next, next), says(next, next+1), upgrade{to: next}},
	} {
		got := planUpgrade(cluster.Version{Format: now, Target: c.target}, []cluster.Node{{Name: "a"}, {Name: "b"}}, []*pong{c.a, c.b})
		if c.target == 0 {
			got.unrecorded = nil // No node has been asked to.
		}
		if fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%s: got %+v", c.what, got)
		}
	}
}
