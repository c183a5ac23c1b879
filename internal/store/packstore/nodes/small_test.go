package nodes_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func segmentBytes(n *nodestest.Node) (size int64) {
	filepath.WalkDir(filepath.Join(n.Dir, "segments"), func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}

// rollBack restarts a node with its index as it was before some changes, as after a loss of power.
func rollBack(t *testing.T, n *nodestest.Node, changes func()) {
	index, saved := filepath.Join(n.Dir, "pebble"), filepath.Join(t.TempDir(), "pebble")
	n.Stop()
	err := os.CopyFS(saved, os.DirFS(index))
	n.Start()
	changes()
	n.Stop()
	if err := errors.Join(err, os.RemoveAll(index), os.Rename(saved, index)); err != nil {
		t.Fatal(err)
	}
	n.Start()
}

func TestPacksThatACrashKeptFromTheIndexAreThereAtOnceAndDeletedOnesAreNot(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(small)
	n, deleted := c.Nodes[0], storetest.Put(t, c.Packs, data)
	c.Packs.Delete(t.Context(), deleted)
	var kept packstore.Location
	rollBack(t, n, func() { kept = storetest.Put(t, n.Packs, data) })
	storetest.Expect(t, n.Packs, kept, data)
	if len(holders(t, deleted, n)) != 0 {
		t.Error("a deleted pack came back")
	}
}

func TestALostIndexIsRebuiltFromTheSegments(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(small)
	n, at := c.Nodes[0], storetest.Put(t, c.Packs, data)
	n.Stop()
	os.RemoveAll(filepath.Join(n.Dir, "pebble"))
	n.Start()
	rpctest.Eventually(t, "the pack is listed", func() bool { return len(holders(t, at, n)) == 1 })
	storetest.Expect(t, n.Packs, at, data)
}

// mostlyDeleted writes some packs, and deletes all but one in ten.
func mostlyDeleted(t *testing.T, store packstore.Store, data []byte, count int) (kept []packstore.Location) {
	var doomed []packstore.Location
	for i := range count {
		at := storetest.Put(t, store, data)
		if i%10 == 0 {
			kept = append(kept, at)
		} else {
			doomed = append(doomed, at)
		}
	}
	if err := store.Delete(t.Context(), doomed...); err != nil {
		t.Fatal(err)
	}
	return kept
}

func TestSpaceComesBackOnAQuietNodeEvenIfItRestarts(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(200<<10)
	n := c.Nodes[0]
	var kept []packstore.Location
	for _, restart := range []bool{true, false} {
		kept = append(kept, mostlyDeleted(t, c.Packs, data, 200)...)
		if restart {
			n.Stop()
			n.Start()
		}
		rpctest.Eventually(t, "the files are within twice the live bytes", func() bool {
			return segmentBytes(n) < 2*int64(len(kept)*len(data))
		})
	}
	for _, at := range kept {
		storetest.Expect(t, n.Packs, at, data)
	}
}

func TestASegmentThatIsMostlyLiveIsNotCopied(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(small)
	n := c.Nodes[0]
	storetest.Put(t, c.Packs, data)
	storetest.Put(t, c.Packs, data)
	c.Packs.Delete(t.Context(), storetest.Put(t, c.Packs, data))
	before := segmentBytes(n)
	if err := n.Disk.Reclaim(t.Context()); err != nil || segmentBytes(n) != before {
		t.Errorf("%d bytes became %d: %v", before, segmentBytes(n), err)
	}
}

func TestPacksStayReadableAndDeletedOnesStayGoneWhileSpaceIsReclaimed(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(5000)
	n := c.Nodes[0]
	n.Disk.StopTasks()
	for range 5 {
		kept := mostlyDeleted(t, n.Packs, data, 200)
		var all sync.WaitGroup
		all.Go(func() {
			if err := n.Disk.Reclaim(t.Context()); err != nil {
				t.Error(err)
			}
		})
		for i, at := range kept {
			storetest.Expect(t, n.Packs, at, data)
			if i%2 == 0 {
				n.Packs.Delete(t.Context(), at)
			}
		}
		all.Wait()
		for i, at := range kept {
			if err := n.Packs.Verify(t.Context(), n.ID, at); errors.Is(err, packstore.ErrGone) != (i%2 == 0) ||
				errors.Is(err, packstore.ErrDamaged) {
				t.Fatalf("pack %d: %v", i, err)
			}
		}
	}
}

func TestADamagedPackKeepsItsSegmentUntilItIsRepaired(t *testing.T) {
	c, data := start(t, "ab", 2), storetest.Random(small)
	kept, n := putEverywhere(t, c, data), c.Nodes[0]
	var doomed []packstore.Location
	for range 20 {
		doomed = append(doomed, putEverywhere(t, c, storetest.Random(200<<10)))
	}
	flip(t, n, data[100:130])
	if err := n.Packs.Delete(t.Context(), doomed...); err != nil {
		t.Fatal(err)
	}
	rpctest.Eventually(t, "reclaiming has met the damage", func() bool {
		copies, _ := n.Packs.Stat(t.Context(), n.ID, kept.Name)
		return copies[0].Damaged
	})
	if segmentBytes(n) < small {
		t.Fatal("the damaged copy's sound blocks are gone")
	}
	if err := n.Packs.CopyTo(t.Context(), n.ID, kept); err != nil {
		t.Fatal(err)
	}
	rpctest.Eventually(t, "the segment is gone", func() bool { return segmentBytes(n) < 1<<20 })
}

func TestAReadErrorInTheMiddleOfReclaimingCostsOnlyThePacksThatItHits(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(200<<10)
	n := c.Nodes[0]
	n.Disk.StopTasks()
	kept := mostlyDeleted(t, c.Packs, data, 40)
	// The last of the four lies beyond this, and the rest before.
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "segments", "*"))
	if err := errors.Join(os.Truncate(paths[0], 25*int64(len(data))), n.Disk.Reclaim(t.Context())); err != nil {
		t.Fatal(err)
	}
	n.Stop()
	n.Start()
	for _, at := range kept[:3] {
		storetest.Expect(t, n.Packs, at, data)
	}
	if copies, err := n.Packs.Stat(t.Context(), n.ID, kept[3].Name); err != nil || !copies[0].Damaged {
		t.Errorf("the unreadable pack is not marked for repair: %v, %v", copies, err)
	}
}

func TestARestartBeforeALostIndexIsRebuiltCostsNoPack(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(200<<10)
	n := c.Nodes[0]
	var packs []packstore.Location
	for range 200 {
		packs = append(packs, storetest.Put(t, c.Packs, data))
		n.Disk.Reclaim(t.Context()) // It ends the segment, and a rebuild stops between segments.
	}
	n.Stop()
	os.RemoveAll(filepath.Join(n.Dir, "pebble"))
	n.Start()
	n.Disk.StopTasks()
	n.Disk.Reclaim(t.Context())
	n.Stop()
	n.Start()
	last := packs[len(packs)-1]
	rpctest.Eventually(t, "the last pack is listed", func() bool { return len(holders(t, last, n)) == 1 })
	for _, at := range packs {
		storetest.Expect(t, n.Packs, at, data)
	}
}

func TestPacksWhoseEntriesWentWithACorruptTableAreFoundInTheSegments(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(100)
	n, at, needle := c.Nodes[0], storetest.Put(t, c.Packs, data), storetest.Random(30)
	n.Stop()
	n.Start()
	// This ends up in the first block of a table, with the pack's entry and far from the index's own place.
	n.Disk.DB().Set([]byte("q"), append(needle, storetest.Random(64<<10)...), nil)
	n.Disk.DB().Compact(t.Context(), []byte("a"), []byte("z"), false)
	flip(t, n, needle)
	n.Disk.DB().Get([]byte("q"))
	rpctest.Eventually(t, "the table is cut out", func() bool {
		_, _, err := n.Disk.DB().Get([]byte("q"))
		return errors.Is(err, pebble.ErrNotFound)
	})
	rpctest.Eventually(t, "the pack is back", func() bool { return n.Packs.Verify(t.Context(), n.ID, at) == nil })
}

func TestRepairsThatRaceCountOneCopy(t *testing.T) {
	c := start(t, "ab", 1)
	n := c.Nodes[1]
	const packs = 20
	for range packs {
		at := storetest.Put(t, c.Nodes[0].Packs, storetest.Random(small))
		var repairs sync.WaitGroup
		for range 4 {
			repairs.Go(func() {
				if err := c.Packs.CopyTo(t.Context(), n.ID, at); err != nil {
					t.Error(err)
				}
			})
		}
		repairs.Wait()
	}
	if usage, err := n.Disk.Usage(); err != nil || usage.Packs != packs || usage.PackBytes != packs*small {
		t.Errorf("%d packs count as %+v (%v)", packs, usage, err)
	}
}

// Pebble takes damage to its MANIFEST or to a log for the end of that file, and opens without some of its writes.
func TestNoHarmToPebblesOwnFilesCostsALoneNodeAPack(t *testing.T) {
	t.Parallel()
	harms := map[string]func(string) error{"Missing": os.Remove}
	for _, back := range []int64{0, 10, 100, 200, 400, 800, 1 << 20} {
		harms[fmt.Sprint("CutBy", back)] = cutBy(back)
	}
	for _, back := range []int{10, 200} {
		harms[fmt.Sprint("Flipped", back)] = func(path string) error {
			content, err := os.ReadFile(path)
			if len(content) == 0 {
				return err
			}
			content[max(0, len(content)-back)] ^= 1
			return os.WriteFile(path, content, 0o600)
		}
	}
	for _, pattern := range []string{"MANIFEST-*", "*.log", "marker.manifest.*"} {
		for name, harm := range harms {
			if pattern == "marker.manifest.*" && name != "Missing" {
				continue // It is empty.
			}
			t.Run(pattern+name, func(t *testing.T) {
				c, data := start(t, "a", 1), storetest.Random(1000)
				n := c.Nodes[0]
				// Each start moves the entries from Pebble's log to a table, and the first pack moves to another segment.
				kept := mostlyDeleted(t, c.Packs, data, 10)
				for range 2 {
					n.Stop()
					n.Start()
					kept = append(kept, storetest.Put(t, n.Packs, data))
					n.Disk.StopTasks()
					if err := errors.Join(n.Disk.Salvage(t.Context()), n.Disk.Reclaim(t.Context())); err != nil {
						t.Fatal(err)
					}
				}
				n.Stop()
				harmFiles(t, n, filepath.Join("pebble", pattern), harm)
				n.Start()
				n.Disk.StopTasks()
				if err := errors.Join(n.Disk.Salvage(t.Context()), n.Disk.Reclaim(t.Context())); err != nil {
					t.Fatal(err)
				}
				for _, at := range kept {
					if len(holders(t, at, n)) == 0 {
						t.Errorf("%s is lost", at.Name)
					}
				}
			})
		}
	}
}

// That is what a log does which is cut short between the move of a pack and its new entry.
func TestAPackIsFoundAgainIfTheIndexForgetsThatItMoved(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(1000)
	n := c.Nodes[0]
	n.Disk.StopTasks()
	at := mostlyDeleted(t, c.Packs, data, 10)[0]
	key := at.Name.Key()
	value, closer, err := n.Disk.DB().Get(append([]byte("p"), key[:]...))
	if err != nil {
		t.Fatal(err)
	}
	before := slices.Clone(value)
	closer.Close()
	if err := errors.Join(n.Disk.Reclaim(t.Context()), n.Disk.DB().Set(append([]byte("p"), key[:]...), before, nil)); err != nil {
		t.Fatal(err)
	}
	n.Stop()
	n.Start()
	rpctest.Eventually(t, "the pack is back", func() bool { return len(holders(t, at, n)) == 1 })
}

func TestDeadBytesThatARoundPassedOverGoOnceTheDiskFills(t *testing.T) {
	dir := spacetest.SmallDisk(t, 400)
	t.Setenv("GOTMPDIR", dir)
	t.Run("with no more deletions", func(t *testing.T) {
		c, data := start(t, "a", 1), storetest.Random(200<<10)
		n := c.Nodes[0]
		n.Disk.StopTasks()
		for range 20 {
			storetest.Put(t, c.Packs, data)
			c.Packs.Delete(t.Context(), storetest.Put(t, c.Packs, data))
		}
		before, dead := segmentBytes(n), int64(20*len(data))
		if err := n.Disk.ReclaimIfDue(t.Context()); err != nil || segmentBytes(n) != before {
			t.Fatalf("with room, %d bytes became %d: %v", before, segmentBytes(n), err)
		}
		if u, _ := n.Disk.Usage(); u.DeletedBytes < dead {
			t.Errorf("%d bytes are dead, and %d are counted", dead, u.DeletedBytes)
		}
		spacetest.LeaveRoom(t, dir, 0)
		if err := n.Disk.ReclaimIfDue(t.Context()); err != nil || segmentBytes(n) > before-dead {
			t.Errorf("with no room, %d bytes became %d: %v", before, segmentBytes(n), err)
		}
	})
}

func TestACopyOfTheWrongSizeIsLacking(t *testing.T) {
	c := start(t, "a", 1)
	whole := storetest.Put(t, c.Packs, storetest.Random(small))
	longer := whole
	longer.Size += packstore.BlockBytes
	for want, at := range []packstore.Location{whole, longer} {
		if lacking, err := c.Nodes[0].Packs.Lacking([]packstore.Location{at}); len(lacking) != want {
			t.Errorf("of a pack of %d bytes, the node lacks %v (%v)", at.Size, lacking, err)
		}
	}
}
