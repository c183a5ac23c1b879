package dev

import (
	"strings"
	"testing"
)

func TestOneReplicaGainsAThirdNodeOnlyIfAsked(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct {
		nodes, replicas int
		refused         bool
	}{{1, 0, false}, {3, 0, true}, {2, 0, false}, {3, 0, true}, {3, 1, false}, {0, 0, false}, {4, 0, false}} {
		_, err := loadLayout(Options{Dir: dir, Nodes: step.nodes, Replicas: step.replicas})
		if refused := err != nil && strings.Contains(err.Error(), "--replicas 1"); refused != step.refused || err != nil && !refused {
			t.Fatalf("%+v: %v", step, err)
		}
	}
}
