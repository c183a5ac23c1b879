package node

import (
	"runtime"
	"testing"
)

func TestTheCollectorsRoomFollowsScannedBytesWithinTheMachinesMemory(t *testing.T) {
	for _, c := range []struct {
		node                                      string
		last, live, scanned, caches, memory, room int64 // MiB
	}{
		{"idle, among hundreds on one machine", 1536, 10, 3, 256, 128 << 10, 64},
		{"busy, with few refs", 1536, 300, 25, 256, 16 << 10, 500},
		{"whose load has just risen", 300, 300, 60, 256, 16 << 10, 330},
		{"that has just loaded many refs", 64, 500, 200, 256, 16 << 10, 800},
		{"with large pushes in hand, under 2 GiB", 1536, 1400, 60, 256, 128 << 10, 350},
		{"with large, full caches", 1536, 1200, 70, 1024, 16 << 10, 1400},
		{"with millions of refs, under 4 GiB", 1536, 1800, 500, 1024, 32 << 10, 1536},
		{"with many refs on a small machine", 1536, 1200, 500, 256, 4000, 1000},
	} {
		if room := heapRoom(c.last<<20, c.live<<20, c.scanned<<20, c.caches<<20, c.memory<<20) >> 20; room != c.room {
			t.Errorf("a node %s has %d MiB of room, not %d", c.node, room, c.room)
		}
	}
}

func TestTheCollectorsRoomStopsGrowingUnderASteadyLoad(t *testing.T) {
	const live, caches, memory = 170 << 20, 256 << 20, 128 << 30
	var room int64
	for range 1000 {
		room = heapRoom(room, live, live, caches, memory)
	}
	if heap := (live + room) >> 20; heap != 1536 {
		t.Errorf("the heap ends at %d MiB", heap)
	}
}

func TestEveryCollectionIsNoticed(*testing.T) {
	noticed := make(chan struct{}, 1)
	afterEachCollection(func() {
		select {
		case noticed <- struct{}{}:
		default:
		}
	})
	for seen := 0; seen < 3; {
		runtime.GC()
		select {
		case <-noticed:
			seen++
		default:
		}
	}
}
