package index

import (
	"strconv"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/quota"
)

func TestAMemberIsPaidForOnceThroughAnyNodeAndReadOnceByEach(t *testing.T) {
	state := cluster.State{Quotas: []cluster.Quota{{Credentials: "*", BytesPerDay: 1}}}
	account := quota.NewMeter(catalog.NewMemory(state)).Account(auth.Identity{ID: "1", Name: "agent"})
	store, entry := NewMemory(), Entry{Key: Key{Kind: KindPushed, Name: "alice"}, Member: "first", Stamp: clock.Now()}
	if err := NewToll(store).Pay(t.Context(), nil, entry); err != nil || store.Counts().Gets > 0 {
		t.Errorf("with no quota, it took %d reads: %v", store.Counts().Gets, err)
	}
	for _, toll := range []*Toll{NewToll(store), NewToll(store)} {
		for range 3 {
			if err := toll.Pay(t.Context(), account, entry); err != nil {
				t.Fatal(err)
			}
			store.Put(t.Context(), entry)
		}
	}
	if reads := store.Counts().Gets; reads != 2 {
		t.Errorf("two nodes made %d reads", reads)
	}
	entry.Member = "second"
	if NewToll(store).Pay(t.Context(), account, entry) == nil {
		t.Error("a new member was free")
	}
}

func TestAHintCostsNoReadWhileItsQuotaHasPlenty(t *testing.T) {
	state := cluster.State{Quotas: []cluster.Quota{{Credentials: "*", BytesPerDay: 6000}}}
	account := quota.NewMeter(catalog.NewMemory(state)).Account(auth.Identity{ID: "1", Name: "agent"})
	store := NewMemory()
	toll := NewToll(store)
	for i := range 10 {
		hint := Entry{Key: Key{Kind: KindHint, Name: "alice"}, Member: strconv.Itoa(i), Stamp: clock.Now()}
		if !toll.Allows(t.Context(), account, hint) || store.Counts().Gets > 0 {
			t.Fatalf("hint %d was refused, or took %d reads", i, store.Counts().Gets)
		}
	}
}
