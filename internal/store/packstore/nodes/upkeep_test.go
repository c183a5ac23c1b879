package nodes_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/timeouts"

	"github.com/cockroachdb/pebble/v2"
)

// flip restarts a node with a bit changed wherever its files hold some bytes.
func flip(t *testing.T, n *nodestest.Node, needle []byte) {
	t.Helper()
	n.Disk.DB().Flush()
	n.Stop()
	flipped := 0
	filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		if i := bytes.Index(content, needle); i >= 0 && filepath.Ext(path) != ".log" {
			content[i] ^= 1
			flipped++
			return os.WriteFile(path, content, 0o600)
		}
		return nil
	})
	if flipped == 0 {
		t.Fatal("found nothing to damage")
	}
	n.Start()
}

func TestFlippedBitsAreFoundReadAroundAndRepaired(t *testing.T) {
	for name, size := range map[string]int{"InASegment": small, "InAFile": large} {
		t.Run(name, func(t *testing.T) {
			c, data := start(t, "abc", 3), storetest.Random(size)
			at := putEverywhere(t, c, data)
			n := c.Nodes[0]
			flip(t, n, data[size-40:size-10])
			scrub := func(damaged bool) {
				scrubErr := n.Disk.Scrub(t.Context())
				copies, err := n.Packs.Stat(t.Context(), n.ID, at.Name)
				if scrubErr != nil || len(copies) != 1 || copies[0].Damaged != damaged {
					t.Errorf("after a scrub the copy is %+v: %v, %v", copies, scrubErr, err)
				}
			}
			scrub(true)
			storetest.Expect(t, n.Packs, at, data)
			if err := n.Packs.CopyTo(t.Context(), n.ID, at); err != nil {
				t.Fatal(err)
			}
			at.Nodes = []cluster.NodeID{n.ID}
			storetest.Expect(t, n.Packs, at, data)
			scrub(false)
		})
	}
}

func TestCopiesThatAreDamagedInDifferentBlocksMendEachOther(t *testing.T) {
	c, data := start(t, "ab", 2), storetest.Random(3*packstore.BlockBytes)
	at := putEverywhere(t, c, data)
	for i, n := range c.Nodes {
		flip(t, n, data[(i+1)*packstore.BlockBytes:][:30])
	}
	n := c.Nodes[1]
	storetest.Expect(t, n.Packs, at, data)
	if err := errors.Join(n.Disk.Scrub(t.Context()), n.Packs.CopyTo(t.Context(), n.ID, at), n.Packs.Verify(t.Context(), n.ID, at)); err != nil {
		t.Error(err)
	}
}

func TestACorruptTableIsCutOutSoThatTheNodeGoesOn(t *testing.T) {
	c, data := start(t, "abc", 3), storetest.Random(100)
	at, n := putEverywhere(t, c, data), c.Nodes[0]
	needle := storetest.Random(30)
	n.Disk.DB().Set([]byte("q"), needle, nil) // It shares a block of a table with the index.
	flip(t, n, needle)
	storetest.Expect(t, n.Packs, at, data)
	rpctest.Eventually(t, "the copy is repaired and the tree compacts", func() bool {
		return n.Packs.CopyTo(t.Context(), n.ID, at) == nil &&
			n.Disk.DB().Compact(t.Context(), []byte("a"), []byte("z"), false) == nil &&
			n.Packs.Verify(t.Context(), n.ID, at) == nil
	})
}

func TestBothHalvesOfACorruptTableThatACutHasSplitAreCutOut(t *testing.T) {
	n := start(t, "a", 1).Nodes[0]
	needle := storetest.Random(30)
	for _, key := range []string{"q1", "q3"} {
		n.Disk.DB().Set([]byte(key), storetest.Random(30), nil)
	}
	n.Disk.DB().Set([]byte("q2"), needle, nil) // All three share a block.
	n.Disk.DB().Flush()
	if err := n.Disk.DB().Excise(t.Context(), pebble.KeyRange{Start: []byte("q2"), End: []byte("q3")}); err != nil {
		t.Fatal(err)
	}
	flip(t, n, needle)
	for _, key := range []string{"q1", "q3"} {
		rpctest.Eventually(t, "a read no longer meets the damage", func() bool {
			_, _, err := n.Disk.DB().Get([]byte(key))
			return errors.Is(err, pebble.ErrNotFound)
		})
	}
}

func TestANodeRecoversFromABitFlippedInAnyOfItsFiles(t *testing.T) {
	for _, pattern := range []string{"FORMAT", "*/OPTIONS-*", "*/MANIFEST-*", "*/*.log", "*/*.sst", "segments/*"} {
		for _, percent := range []int{0, 50, 99, 100} {
			t.Run(fmt.Sprint(filepath.Base(pattern), percent), func(t *testing.T) {
				c := start(t, "ab", 2)
				n := c.Nodes[0]
				packs := []packstore.Location{putEverywhere(t, c, storetest.Random(2<<20))}
				for i := range 20 {
					packs = append(packs, putEverywhere(t, c, storetest.Random(1+i*200)))
					if i == 10 {
						n.Disk.DB().Flush()
					}
				}
				n.Stop()
				paths, _ := filepath.Glob(filepath.Join(n.Dir, pattern))
				for _, path := range paths {
					if content, _ := os.ReadFile(path); len(content) > 0 {
						content[max(0, len(content)*percent/100-20)] ^= 1
						os.WriteFile(path, content, 0o600)
					}
				}
				n.Start()
				rpctest.Eventually(t, "the large pack is still there", func() bool {
					return len(holders(t, packs[0], n)) == 1
				})
				rpctest.Eventually(t, "the others are repaired and the tree compacts", func() bool {
					return !slices.ContainsFunc(packs, func(at packstore.Location) bool {
						return n.Packs.CopyTo(t.Context(), n.ID, at) != nil
					}) && n.Disk.DB().Compact(t.Context(), []byte("a"), []byte("z"), false) == nil
				})
			})
		}
	}
}

func TestAPackDamagedEverywhereInDifferentPlacesIsSaved(t *testing.T) {
	c, data := start(t, "abc", 3), storetest.Random(large)
	at := putEverywhere(t, c, data)
	for i, n := range c.Nodes {
		flip(t, n, data[i<<21:][:30])
		if err := n.Packs.Verify(t.Context(), n.ID, at); !errors.Is(err, packstore.ErrDamaged) {
			t.Fatalf("got %v", err)
		}
	}
	n := c.Nodes[0]
	if err := errors.Join(n.Packs.CopyTo(t.Context(), n.ID, at), n.Packs.Verify(t.Context(), n.ID, at)); err != nil {
		t.Error(err)
	}
}

func TestAPackIsGoneOnlyIfMostOfItsNodesSaySoAndNoneHasIt(t *testing.T) {
	c := start(t, "abc", 3)
	at := putEverywhere(t, c, []byte("x"))
	read := func() error {
		_, err := c.Nodes[0].Packs.ReadBlocks(t.Context(), at, 0, 1)
		return err
	}
	c.Nodes[0].Wipe()
	c.Nodes[1].Stop()
	c.Nodes[2].Stop()
	if err := read(); !errors.Is(err, packstore.ErrUnavailable) || errors.Is(err, packstore.ErrGone) {
		t.Errorf("with one node empty and two silent: %v", err)
	}
	c.Nodes[1].Wipe()
	if err := read(); !errors.Is(err, packstore.ErrGone) {
		t.Errorf("with two nodes empty and one silent: %v", err)
	}
	if err := c.Nodes[0].Packs.CopyTo(t.Context(), 1, at); err == nil || errors.Is(err, packstore.ErrGone) {
		t.Errorf("repair was told %v", err)
	}
	c.Nodes[2].Start()
	storetest.Expect(t, c.Nodes[1].Packs, at, []byte("x"))
}

func TestListingPagesThroughOneSlotAndSurvivesARestart(t *testing.T) {
	c := start(t, "a", 1)
	var want []nodes.Copy
	for i, size := range []int{1, 2, large, 4, 5} {
		for _, slot := range []cluster.Slot{cluster.Slots - 2, cluster.Slots - 1} {
			name := packstore.NewName(1, slot, cluster.Epoch(i*100))
			storetest.TryPut(t.Context(), c.Packs, name, make([]byte, size))
			if slot == cluster.Slots-2 {
				want = append(want, nodes.Copy{Name: name, Size: int64(size)})
			}
		}
	}
	n := c.Nodes[0]
	n.Stop()
	n.Start()
	var after packstore.Name
	for page := range slices.Chunk(want, 2) {
		got, err := n.Packs.List(t.Context(), n.ID, []cluster.Slot{cluster.Slots - 2}, after, 2)
		if !slices.Equal(got, page) {
			t.Fatalf("got %v, %v; want %v", got, err, page)
		}
		after = page[len(page)-1].Name
	}
	rpctest.Eventually(t, "the packs are counted", func() bool {
		usage, _ := n.Disk.Usage()
		return usage.Packs == 10 && usage.PackBytes == 2*(large+12)
	})
}

func TestSparesAreHealthyAndInTheMissingZone(t *testing.T) {
	c := start(t, "aabcc", 3)
	c.Nodes[3].Stop()
	c.Packs.Stat(t.Context(), 4, packstore.Name{})
	if got := c.Packs.Spares(t.Context(), packstore.Location{}, []cluster.NodeID{1, 3}); !slices.Equal(got, []cluster.NodeID{5, 2}) {
		t.Errorf("got %v", got)
	}
}

// harmFiles changes all of a stopped node's files that match a pattern.
func harmFiles(t *testing.T, n *nodestest.Node, pattern string, harm func(path string) error) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(n.Dir, pattern))
	if len(paths) == 0 {
		t.Fatalf("there is no %s", pattern)
	}
	for _, path := range paths {
		if err := harm(path); err != nil {
			t.Fatal(err)
		}
	}
}

// cutBy returns what takes some bytes off the end of a file.
func cutBy(bytes int64) func(path string) error {
	return func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return os.Truncate(path, max(0, info.Size()-bytes))
	}
}

// listsAsSound reports what rebuilds and repair would be told of a copy. It does not read the copy.
func listsAsSound(t *testing.T, n *nodestest.Node, at packstore.Location) bool {
	t.Helper()
	copies, err := n.Packs.Stat(t.Context(), n.ID, at.Name)
	if err != nil {
		t.Fatal(err)
	}
	return len(copies) == 1 && !copies[0].Damaged
}

func TestANodeKnowsAtItsStartWhichOfItsFilesAreMissingOrCutShort(t *testing.T) {
	for name, harm := range map[string]func(string) error{
		"Intact": cutBy(0), "Missing": os.Remove, "Empty": cutBy(2 * large), "OneByteShort": cutBy(1),
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "ab", 2)
			n := c.Nodes[0]
			packs := []packstore.Location{
				putEverywhere(t, c, storetest.Random(small)), putEverywhere(t, c, storetest.Random(2<<20)),
			}
			n.Stop()
			harmFiles(t, n, "segments/*", harm)
			harmFiles(t, n, "files/*/*", harm)
			n.Start()
			for _, at := range packs {
				if sound := listsAsSound(t, n, at); sound != (name == "Intact") {
					t.Errorf("the pack of %d bytes is listed as sound: %v", at.Size, sound)
				}
				rpctest.Eventually(t, "it is repaired", func() bool { return n.Packs.CopyTo(t.Context(), n.ID, at) == nil })
				if len(holders(t, at, n)) == 0 {
					t.Errorf("the pack of %d bytes is unsound after its repair", at.Size)
				}
			}
		})
	}
}

// ext4 and XFS report damage to their own structures as EUCLEAN or EBADMSG, and not as EIO.
func TestACopyWhoseInodeIsDamagedIsNotListedAsSound(t *testing.T) {
	for name, harm := range map[string]string{"Data": "zap_block -p 255 -f %s 1", "Inode": "sif %s block[0] 0"} {
		t.Run(name, func(t *testing.T) {
			c, image := start(t, "abc", 3), filepath.Join(t.TempDir(), "disk")
			n := c.Nodes[0]
			giveUp := t.Skipf // until a mount has shown that there are root, loop devices and e2fsprogs
			run := func(command ...string) {
				if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
					giveUp("%s: %v: %s", command, err, out)
				}
			}
			n.Stop()
			run("mkfs.ext4", "-q", "-Jsize=16", image, "2G")
			run("mount", "-o", "loop,errors=continue", image, n.Dir)
			giveUp = t.Fatalf
			t.Cleanup(func() {
				n.Stop()
				exec.Command("umount", "--lazy", n.Dir).Run()
			})
			n.Start()
			at := storetest.Put(t, c.Nodes[1].Packs, storetest.Random(2<<20))
			rpctest.Eventually(t, "the copy arrives", func() bool { return n.Packs.CopyTo(t.Context(), n.ID, at) == nil })
			files, _ := filepath.Glob(filepath.Join(n.Dir, "files", "*", "*"))
			n.Stop()
			// Another process's namespace may keep the mount alive, with its cache, so a copy of the disk is harmed.
			run("mount", "-o", "remount,ro", n.Dir)
			run("umount", n.Dir)
			run("cp", "--sparse=always", image, image+"-copy")
			image += "-copy"
			run("debugfs", "-w", "-R", fmt.Sprintf(harm, strings.TrimPrefix(files[0], n.Dir)), image)
			run("mount", "-o", "loop,errors=continue", image, n.Dir)
			n.Start()

			if err := n.Disk.Scrub(t.Context()); err != nil || listsAsSound(t, n, at) {
				t.Errorf("after a scrub that ended in %v, the copy is listed as sound: %v", err, listsAsSound(t, n, at))
			}
			rpctest.Eventually(t, "the node replaces the copy, or says that it cannot", func() bool {
				err := n.Packs.CopyTo(t.Context(), n.ID, at)
				return err == nil || errors.Is(err, packstore.ErrDamaged)
			})
		})
	}
}

func TestAScrubGoesOnPastACopyThatItCannotOpenAndDoesNotMarkIt(t *testing.T) {
	c, data := start(t, "a", 1), storetest.Random(small)
	n := c.Nodes[0]
	first, err := storetest.TryPut(t.Context(), c.Packs, packstore.NewName(1, 0, 1), storetest.Random(2<<20))
	if err != nil {
		t.Fatal(err)
	}
	later := storetest.Put(t, c.Packs, data)
	flip(t, n, data[100:130])
	harmFiles(t, n, "files/*/*", func(path string) error { return errors.Join(os.Remove(path), os.Symlink(path, path)) })
	if err := n.Disk.Scrub(t.Context()); err == nil {
		t.Error("the scrub did not say that it had left a copy out")
	}
	if !listsAsSound(t, n, first) || listsAsSound(t, n, later) {
		t.Error("the scrub did not mark just the damaged copy")
	}
}

func TestANodeThatHasLeftHasNoCopyButOneThatIsNotKnownYetMay(t *testing.T) {
	c := start(t, "ab", 1)
	c.Update(func(s *cluster.State) { delete(s.Nodes, 2) })
	for id, lost := range map[cluster.NodeID]bool{2: true, 3: false} {
		at := packstore.Location{Name: packstore.NewName(1, 7, 1), Size: 1, Nodes: []cluster.NodeID{id}}
		if _, err := c.Packs.ReadBlocks(t.Context(), at, 0, 1); err == nil || packstore.NoCopy(err) != lost {
			t.Errorf("a read from node %d gave %v", id, err)
		}
	}
}

func TestGatherGetsThePacksThatSomeNodeHasSoundAndNoOthers(t *testing.T) {
	c := start(t, "abc", 3)
	var packs []packstore.Location
	var contents [][]byte
	for _, size := range append([]int{small, small, small, large}, slices.Repeat([]int{100}, 300)...) {
		contents = append(contents, storetest.Random(size))
		packs = append(packs, putEverywhere(t, c, contents[len(contents)-1]))
	}
	wiped, onlyOnOne, damagedOnOne, gone, largeOne := c.Nodes[0], packs[0], packs[1], packs[2], packs[3]
	c.Packs.DeleteOn(t.Context(), c.Nodes[1].ID, onlyOnOne.Name)
	c.Packs.Delete(t.Context(), gone)
	flip(t, c.Nodes[2], contents[1][small-40:small-10])
	wiped.Wipe()

	// On a busy machine a source may seem down.
	var got map[packstore.Name]bool
	rpctest.Eventually(t, "the packs are gathered", func() bool {
		got = wiped.Packs.Gather(t.Context(), packs, func(packstore.Name) {})
		return len(got) >= len(packs)-1
	})
	if got[gone.Name] || !got[largeOne.Name] || !got[damagedOnOne.Name] {
		t.Fatal("it got the wrong ones")
	}
	wiped.Stop()
	wiped.Start()
	for i, at := range packs {
		if at.Nodes = []cluster.NodeID{wiped.ID}; got[at.Name] {
			storetest.Expect(t, wiped.Packs, at, contents[i])
		}
	}
}

// A wiped node asks for hundreds of packs at a time, so every answer is late. Repair asks it for the same packs.
func TestAWipedNodeFetchesEachPackOnceFromPeersThatAreBusy(t *testing.T) {
	c := start(t, "abc", 3)
	const twoChunks = 1<<20 + small
	var packs []packstore.Location
	for _, size := range []int{small, twoChunks} {
		packs = append(packs, putEverywhere(t, c, storetest.Random(size)))
	}
	var sent atomic.Int64
	for _, n := range c.Nodes[1:] {
		nodes.DelayReads(n.Server, n.Disk, 2*timeouts.MaxHedge, &sent)
	}
	wiped := c.Nodes[0]
	rpctest.Eventually(t, "no pack is sent twice", func() bool { // On a busy machine a source may be later still.
		wiped.Wipe()
		sent.Store(0)
		repair := c.Packs.CopyTo(t.Context(), wiped.ID, packs[0])
		var repairing sync.WaitGroup
		repairing.Go(func() { repair = errors.Join(repair, c.Packs.CopyTo(t.Context(), wiped.ID, packs[1])) })
		got := wiped.Packs.Gather(t.Context(), packs, func(packstore.Name) {})
		repairing.Wait()
		return repair == nil && len(got) == len(packs) && sent.Load() < small+twoChunks+small/2
	})
}

// ownCalls counts the calls that this process's nodes have served about a single pack.
func ownCalls(t *testing.T) int { return served(t, "packs.copy", "packs.verify", "packs.read") }

func served(t *testing.T, methods ...string) (calls int) {
	families, err := prometheus.DefaultGatherer.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == "coppice_rpc_calls_total" && slices.Contains(methods, m.GetLabel()[0].GetValue()) {
				calls += int(m.GetCounter().GetValue())
			}
		}
	}
	return calls
}

func TestSmallPacksShareTheCallsThatCopyAndVerifyThem(t *testing.T) {
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3})
	packs, target := make([]packstore.Location, 200), c.Nodes[0].ID
	var calls sync.WaitGroup
	for i := range packs {
		calls.Go(func() { packs[i] = putEverywhere(t, c, storetest.Random(100)) })
	}
	calls.Wait()
	c.Packs.Delete(t.Context(), packs[0])
	for _, at := range packs {
		c.Packs.DeleteOn(t.Context(), target, at.Name)
	}
	before := ownCalls(t)
	for i, at := range packs {
		calls.Go(func() {
			for _, err := range []error{c.Packs.CopyTo(t.Context(), target, at), c.Packs.Verify(t.Context(), target, at)} {
				if i == 0 && !errors.Is(err, packstore.ErrGone) || i > 0 && err != nil {
					t.Errorf("pack %d: %v", i, err)
				}
			}
		})
	}
	calls.Wait()
	// They are about four. On a busy machine a source may seem down, and a few calls' packs then go one by one.
	if got := ownCalls(t) - before; got > 5*len(packs)/2 {
		t.Errorf("%d packs took %d calls of their own", len(packs), got)
	}
}

func TestUpkeepReachesANodeThatOnlyOthersCanCall(t *testing.T) {
	c, ctx := start(t, "abc", 3), t.Context()
	at, far := putEverywhere(t, c, storetest.Random(small)), c.Nodes[0]
	worker := nodes.NewClient(c.ApartFrom(far), c, 0)
	has := func(want int) bool {
		copies, err := worker.List(ctx, far.ID, []cluster.Slot{at.Name.Slot}, packstore.Name{}, 9)
		return err == nil && len(copies) == want
	}
	rpctest.Eventually(t, "its copy is deleted", func() bool { return worker.DeleteOn(ctx, far.ID, at.Name) == nil && has(0) })
	rpctest.Eventually(t, "its copy is made again", func() bool { return worker.CopyTo(ctx, far.ID, at) == nil && has(1) })
	rpctest.Eventually(t, "it is measured", func() bool { return len(worker.Usage(ctx, []cluster.NodeID{far.ID})) == 1 })
}
