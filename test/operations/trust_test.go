package operations

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
)

func stuck(status catalog.Status) bool {
	for _, group := range status.Groups {
		if group.Health != catalog.Stuck {
			return false
		}
	}
	return true
}

func TestWithOneNodeDeadASecondRestarts(t *testing.T) {
	s := open(t)
	s.sendTo(s.Nodes[:2]...)
	stop := s.startWriters()
	s.must(s.Nodes[2].Kill())
	requireForecast := func(words string) {
		s.await("recover to say: "+words, func() bool {
			_, err := s.Coppice("recover")
			return err != nil && strings.Contains(err.Error(), words)
		})
	}

	// By default that takes an operator, who is told what is at stake.
	s.must(s.Nodes[1].Kill())
	requireForecast("shard-1 may lose acknowledged changes: any that only n2 and n3 had")
	s.must(s.Nodes[1].Restart())
	requireForecast("shard-1 will lose nothing: n1 and n2 are a majority")
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.awaitProgress()
	s.restart(s.Nodes[2])
	s.awaitStatus("health", healthy)

	s.coppice("settings", "set", "trust-disks", "true")
	s.must(s.Nodes[2].Kill())
	s.must(s.Nodes[1].Kill())
	s.must(s.Nodes[1].Restart())
	stop()
}
