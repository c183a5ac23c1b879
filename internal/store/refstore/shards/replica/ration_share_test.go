package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestOneCredentialsNamesCannotTakeHalfOfAShard(t *testing.T) {
	t.Parallel()
	const fullBytes, nameBytes = 16 << 20, 64 << 10
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	merge := func(how refstore.How, user int, credential string) error {
		set, name := f.Family(fmt.Sprint(user)), refstore.Member{Text: strings.Repeat("x", nameBytes), Stamp: 1 << 62}
		set.Name = credential
		return f.Store.Merge(t.Context(), refstore.Merge{Set: set, How: how, Members: []refstore.Member{name}, Most: 9})[0].Err
	}
	const users = fullBytes / 4 / nameBytes
	for user := range users {
		if err := merge(refstore.Add, user, []string{"greedy", "greedy clones"}[user%2]); err != nil {
			t.Fatal(err)
		}
	}
	leader.fullBytes.Store(fullBytes)
	grouptest.Await(t, "the leader to weigh what it has not counted", func() bool {
		leader.rationing.Lock()
		defer leader.rationing.Unlock()
		return leader.weights != nil
	})
	if err := merge(refstore.Add, users, "greedy"); !errors.Is(err, refstore.ErrPastShare) {
		t.Errorf("past its share: %v", err)
	}
	for what, err := range map[string]error{
		"another credential":    merge(refstore.Add, 0, "modest"),
		"what a worker copies":  merge(refstore.Load, 2, "greedy"),
		"a removal":             merge(refstore.Remove, 0, "greedy"),
		"another":               merge(refstore.Remove, 2, "greedy"),
		"a third":               merge(refstore.Remove, 4, "greedy"),
		"a name, with its room": merge(refstore.Add, users, "greedy"),
	} {
		if err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestGreedyCredentialsLeaveRoomForAnothersNames(t *testing.T) {
	const room = 1 << 20
	w := &weights{of: map[string]int64{}}
	for holder := range 8 {
		for name := fmt.Sprint(holder); w.allows(name, room); {
			w.add(name, 100)
		}
	}
	if w.of["0"] > room/2+100 || w.total >= room || w.of["7"] < room>>9 {
		t.Errorf("they have %v", w.of)
	}
}
