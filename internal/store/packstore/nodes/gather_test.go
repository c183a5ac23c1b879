package nodes_test

import (
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

// More would wait in the link's queue until their calls timed out, and be sent again.
func TestOnASlowLinkAWipedNodeHasAtMost16MiBOnTheirWay(t *testing.T) {
	const mib, each = 1 << 20, 12
	c := start(t, "abc", 3)
	var packs []packstore.Location
	for _, size := range slices.Repeat([]int{mib, mib + 1}, each) { // the largest small pack, and the smallest large one
		packs = append(packs, putEverywhere(t, c, storetest.Random(size)))
	}
	wiped, link := c.Nodes[0], &nodes.Link{BytesPerSecond: 100_000_000 / 8}
	for _, n := range c.Nodes[1:] {
		link.Carry(n.Server, n.Disk)
	}
	rpctest.Eventually(t, "it keeps to that", func() bool { // On a busy machine a source may seem down, and another be asked.
		wiped.Wipe()
		link.MostInFlight.Store(0)
		link.Sent.Store(0)
		got := wiped.Packs.Gather(t.Context(), packs, func(packstore.Name) {})
		t.Logf("it got %d packs in %d bytes, with up to %d on their way", len(got), link.Sent.Load(), link.MostInFlight.Load())
		return len(got) == len(packs) && link.MostInFlight.Load() < 17*mib && link.Sent.Load() < (2*each+1)*mib
	})
}

func TestGatherAsksEveryNodeOfASmallPack(t *testing.T) {
	c := start(t, "abcde", 5)
	var packs []packstore.Location
	for _, keeper := range c.Nodes[1:] {
		at := putEverywhere(t, c, storetest.Random(small))
		for _, n := range c.Nodes {
			if n != keeper {
				c.Packs.DeleteOn(t.Context(), n.ID, at.Name)
			}
		}
		packs = append(packs, at)
	}
	rpctest.Eventually(t, "the packs are gathered", func() bool {
		c.Nodes[0].Wipe()
		return len(c.Nodes[0].Packs.Gather(t.Context(), packs, func(packstore.Name) {})) == len(packs)
	})
}

func TestReadsThatShareCallsEachGetTheirOwnPackOrNothing(t *testing.T) {
	c := start(t, "abc", 3)
	var reads sync.WaitGroup
	begin := make(chan struct{})
	for i := range 20 {
		want := storetest.Random(100 + i)
		at := putEverywhere(t, c, want)
		if i == 7 {
			want, at.Name.Epoch = nil, at.Name.Epoch+1 // There is no such pack.
		}
		reads.Go(func() {
			<-begin
			if got := slices.Concat(c.Packs.ReadSmall(t.Context(), at)...); !slices.Equal(got, want) {
				t.Errorf("pack %d came as %d bytes, and not as its %d", i, len(got), len(want))
			}
		})
	}
	close(begin)
	reads.Wait()
}

// A second record of a pack would be counted twice, and could spoil the fingerprint of the index.
func TestAPackThatIsGatheredAndRepairedAtOnceIsStoredOnce(t *testing.T) {
	c := start(t, "abc", 3)
	var packs []packstore.Location
	for range 100 {
		packs = append(packs, putEverywhere(t, c, storetest.Random(100)))
	}
	wiped := c.Nodes[0]
	wiped.Wipe()
	rpctest.Eventually(t, "it has every pack", func() bool {
		var copies sync.WaitGroup
		copies.Go(func() { wiped.Packs.Gather(t.Context(), slices.Repeat(packs, 3), func(packstore.Name) {}) })
		for _, at := range packs {
			copies.Go(func() { c.Packs.CopyTo(t.Context(), wiped.ID, at) })
		}
		copies.Wait()
		return len(wiped.Packs.Gather(t.Context(), packs, func(packstore.Name) {})) == len(packs)
	})
	if usage, err := wiped.Disk.Usage(); err != nil || usage.Packs != int64(len(packs)) {
		t.Errorf("it counts %d packs of %d (%v)", usage.Packs, len(packs), err)
	}
}
