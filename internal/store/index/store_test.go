package index_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

var origin = time.Now().Add(-time.Hour)

func at(seconds int) time.Time { return origin.Add(time.Duration(seconds) * time.Second) }

func put(t *testing.T, store index.Store, entries ...index.Entry) {
	t.Helper()
	if err := store.Put(t.Context(), entries...); err != nil {
		t.Fatal(err)
	}
}

// get returns a set as "member=value ...". It asks again while the answer may be incomplete, as on a busy machine.
func get(t *testing.T, store index.Store, key index.Key, limit int) string {
	t.Helper()
	entries, err := store.Get(t.Context(), key, limit)
	if errors.Is(err, index.ErrIncomplete) {
		rpctest.Eventually(t, "a quorum answers", func() bool {
			entries, err = store.Get(t.Context(), key, limit)
			return !errors.Is(err, index.ErrIncomplete)
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	var members []string
	for _, entry := range entries {
		members = append(members, fmt.Sprintf("%s=%s", entry.Member, entry.Value))
		if entry.Key != key {
			t.Errorf("a member of %v has the key %v", key, entry.Key)
		}
	}
	return strings.Join(members, " ")
}

func expect(t *testing.T, store index.Store, key index.Key, limit int, want string) {
	t.Helper()
	if got := get(t, store, key, limit); got != want {
		t.Errorf("%v holds %q, want %q", key, got, want)
	}
}

func TestMemoryKeepsTheContract(t *testing.T) { contract(t, index.NewMemory()) }

func TestClientKeepsTheContract(t *testing.T) {
	t.Run("OneNode", func(t *testing.T) { contract(t, caughtUp(t, start(t, "a", 1))) })
	t.Run("FiveNodes", func(t *testing.T) { contract(t, caughtUp(t, start(t, "aabbc", 3))) })
}

// caughtUp returns a client once the new nodes vouch for having no entry.
func caughtUp(t *testing.T, c *nodestest.Cluster) index.Store {
	store := client(c)
	for i := range keys {
		rpctest.Eventually(t, "the index answers", func() bool {
			_, err := store.Get(t.Context(), key(i), 1)
			return err == nil
		})
	}
	return store
}

func contract(t *testing.T, store index.Store) {
	t.Run("TheLaterStampWinsAndComesFirst", func(t *testing.T) {
		key := index.Key{Kind: index.KindRoot, Repo: 1, Name: t.Name()}
		expect(t, store, key, 9, "")
		put(t, store, index.Entry{Key: key, Member: "a", Value: []byte("new"), Stamp: at(3)})
		expect(t, store, key, 9, "a=new")
		put(t, store, index.Entry{Key: key, Member: "a", Value: []byte("old"), Stamp: at(1)})
		put(t, store, index.Entry{Key: key, Member: "b", Stamp: at(2)}, index.Entry{Key: key, Member: "c", Stamp: at(4)})
		expect(t, store, key, 9, "c= a=new b=")
		expect(t, store, key, 2, "c= a=new")
		expect(t, store, index.Key{Kind: index.KindPushed, Repo: 1, Name: key.Name}, 9, "")
		expect(t, store, index.Key{Kind: index.KindRoot, Repo: 2, Name: key.Name}, 9, "")
	})
	t.Run("APrefixListsTheIDsThatALineStillHolds", func(t *testing.T) {
		for _, id := range []string{"aba1", "abb1", "abb2", "abb3", "abc1"} {
			put(t, store, index.Entry{Key: index.Key{Kind: index.KindRoot, Repo: 3, Name: id}, Member: "l", Stamp: at(1), Removed: id == "abb2"})
		}
		expect(t, store, index.Key{Kind: index.KindRootPrefix, Repo: 3, Name: "abb"}, 9, "abb1= abb3=")
		expect(t, store, index.Key{Kind: index.KindRootPrefix, Repo: 3, Name: "ab"}, 2, "aba1= abb1=")
		expect(t, store, index.Key{Kind: index.KindRootPrefix, Repo: 4, Name: "ab"}, 9, "")
	})
	t.Run("RemovedAndExpiredMembersAreHiddenAndNotCounted", func(t *testing.T) {
		key, now := index.Key{Kind: index.KindPushed, Name: t.Name()}, time.Now()
		put(t, store,
			index.Entry{Key: key, Member: "kept", Stamp: at(1), TTL: 24 * time.Hour},
			index.Entry{Key: key, Member: "expired", Stamp: at(2), TTL: time.Minute},
			index.Entry{Key: key, Member: "removed", Stamp: now, Removed: true})
		put(t, store, index.Entry{Key: key, Member: "removed", Stamp: at(3)})
		expect(t, store, key, 1, "kept=")
		put(t, store, index.Entry{Key: key, Member: "removed", Stamp: now.Add(time.Second)})
		expect(t, store, key, 9, "removed= kept=")
	})
	t.Run("GetTaggedReadsSetsThatShareATag", func(t *testing.T) {
		for user := range 20 {
			served := index.Key{Kind: index.KindServed, Name: fmt.Sprint(user, index.TagEnd)}
			view := index.Key{Kind: index.KindPushed, Name: served.Name + "token"}
			entries := []index.Entry{{Key: view, Member: "ref", Stamp: at(0)}}
			for i := range index.MaxServed + 5 {
				entries = append(entries, index.Entry{Key: served, Member: fmt.Sprint(i), Stamp: at(i)})
			}
			put(t, store, entries...)
			got, err := store.GetTagged(t.Context(), index.FromQuorum, index.MaxMembers, view, served)
			if len(got) != 1+index.MaxServed || got[0].Key != view || got[1].Key != served || got[len(got)-1].Member != "5" {
				t.Fatalf("got %d members, %v", len(got), err)
			}
		}
	})
	t.Run("RemovalsTakeNoRoomInAView", func(t *testing.T) {
		key := index.Key{Kind: index.KindPushed, Name: t.Name()}
		entries := []index.Entry{{Key: key, Member: "kept", Stamp: at(0)}}
		for i := range index.MaxMembers + 5 {
			entries = append(entries, index.Entry{Key: key, Member: fmt.Sprint(i), Stamp: time.Now(), Removed: true})
		}
		put(t, store, entries...)
		expect(t, store, key, 9, "kept=")
	})
	t.Run("ASetDropsItsOldestMembers", func(t *testing.T) {
		key := index.Key{Kind: index.KindPushed, Name: t.Name()}
		var entries []index.Entry
		for i := range index.MaxMembers + 5 {
			entries = append(entries, index.Entry{Key: key, Member: fmt.Sprint(i), Stamp: at(i)})
		}
		put(t, store, entries...)
		got, err := store.Get(t.Context(), key, 2*index.MaxMembers)
		if len(got) != index.MaxMembers || got[len(got)-1].Member != "5" {
			t.Errorf("got %d members, %v", len(got), err)
		}
	})
}
