package space_test

import (
	"testing"

	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestNamelessFilesAreCountedWhileTheyAreOpen(t *testing.T) {
	dir, other := spacetest.SmallDisk(t, 200), spacetest.SmallDisk(t, 200)
	file, err := space.NewScratch(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.Write(make([]byte, 1<<20)); err != nil {
		t.Fatal(err)
	}
	if here, there := space.NamelessBytes(dir), space.NamelessBytes(other); here != 1<<20 || there != 0 {
		t.Errorf("%d bytes are counted on its disk, and %d on another", here, there)
	}
	file.Close()
	if left := space.NamelessBytes(dir); left != 0 {
		t.Errorf("%d bytes are counted of a closed file", left)
	}
}

func TestACacheMakesWayForAWrite(t *testing.T) {
	dir, emptied := spacetest.SmallDisk(t, 170), false
	empty, _ := space.Measure(dir)
	cache, err := space.NewCacheFile(dir, func() { emptied = true })
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	for at := int64(0); cache.Fits(at + 1<<20); at += 1 << 20 {
		if _, err := cache.WriteAt(make([]byte, 1<<20), at); err != nil {
			t.Fatal(err)
		}
	}
	if err := space.Check(dir, 8<<20); err != nil || emptied {
		t.Errorf("beside a cache that has stopped growing, a modest write got %v, and emptied it: %t", err, emptied)
	}
	if err := space.Check(dir, empty.Room()); err != nil || !emptied {
		t.Errorf("a write that needs all the room got %v, and the cache was told: %t", err, emptied)
	}
}
