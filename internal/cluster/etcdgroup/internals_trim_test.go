package etcdgroup_test

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

func TestALogOfLargeEntriesIsBoundedInMemoryAndAtAStart(t *testing.T) {
	const entryBytes, entriesInAStep, steps = 8 << 10, 4, 4 * etcdgroup.KeptLogSteps
	s := begin(t, 3)
	s.Stop(2)
	for _, n := range s.Nodes[:2] {
		n.Member.SetLogStep(entriesInAStep * entryBytes)
	}
	for range steps * entriesInAStep {
		s.apply(putting("filler", strings.Repeat("x", entryBytes)))
	}
	s.write(1)
	leader := s.Leader()
	if kept := s.Nodes[leader].Member.LogBytesInMemory(); kept > steps/2*entriesInAStep*entryBytes {
		t.Errorf("it keeps %d entries' worth in memory", kept/entryBytes)
	}
	s.Restart(2) // It needs a copy.
	s.Stop(leader)
	if read, err := etcdgroup.LogBytesAtStart(s.dir(leader)); err != nil || read > 2*entriesInAStep*entryBytes {
		t.Errorf("a start would read %d entries' worth: %v", read/entryBytes, err)
	}
	s.Launch(leader)
	s.check(0, 1, 2)
}
