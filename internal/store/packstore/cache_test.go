package packstore_test

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func newCache(t testing.TB, store packstore.Store, memory, disk int64) *packstore.Cache {
	config := packstore.CacheConfig{MemoryBytes: memory, Dir: t.TempDir(), DiskBytes: disk}
	cache, err := packstore.NewCache(store, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cache.Close() })
	return cache
}

func TestMemoryKeepsTheContract(t *testing.T) { storetest.Run(t, packstore.NewMemory()) }

func TestCacheKeepsTheContract(t *testing.T) {
	t.Run("Roomy", func(t *testing.T) { storetest.Run(t, newCache(t, packstore.NewMemory(), 256<<20, 0)) })
	t.Run("Cramped", func(t *testing.T) { storetest.Run(t, newCache(t, packstore.NewMemory(), 100<<10, 300<<10)) })
}

// gated is a Store whose reads wait to be let through.
type gated struct {
	*packstore.Memory
	entered, open chan struct{}
}

func (g gated) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	g.entered <- struct{}{}
	<-g.open
	return g.Memory.ReadBlocks(ctx, at, first, count)
}

func TestAThousandReadersCauseOneReadThoughTheFirstGivesUp(t *testing.T) {
	store := gated{packstore.NewMemory(), make(chan struct{}, 1001), make(chan struct{})}
	data := storetest.Random(3 * packstore.BlockBytes)
	at, cache := storetest.Put(t, store, data), newCache(t, store, 16<<20, 0)

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-store.entered
		cancel()
	}()
	if _, err := cache.ReadBlocks(ctx, at, 0, 3); !errors.Is(err, context.Canceled) {
		t.Fatalf("the reader who gave up got %v", err)
	}
	var readers sync.WaitGroup
	for range 1000 {
		readers.Go(func() { storetest.Expect(t, cache, at, data) })
	}
	close(store.open)
	readers.Wait()
	if reads := store.Counts().Reads; reads != 1 {
		t.Errorf("the store was read %d times", reads)
	}
}

func TestOnlyTheMissingBlocksAreRead(t *testing.T) {
	store, data := packstore.NewMemory(), storetest.Random(7*packstore.BlockBytes)
	at, cache := storetest.Put(t, store, data), newCache(t, store, 16<<20, 0)
	cache.ReadBlocks(t.Context(), at, 3, 1)
	storetest.Expect(t, cache, at, data)
	if counts := store.Counts(); counts.Reads != 3 || counts.Blocks != 7 {
		t.Errorf("got %+v, want 7 blocks in 3 reads", counts)
	}
}

func TestAFreshPackIsReadFromMemoryUnlessTheReaderInsists(t *testing.T) {
	store, data := packstore.NewMemory(), storetest.Random(100_000)
	cache := newCache(t, store, 16<<20, 0)
	at := storetest.Put(t, cache, data)
	storetest.Expect(t, cache, at, data)
	if reads := store.Counts().Reads; reads != 0 {
		t.Errorf("the store was read %d times", reads)
	}
	store.Delete(t.Context(), at)
	uncached := packstore.Sequential(packstore.Uncached(cache))
	if _, err := uncached.ReadBlocks(t.Context(), at, 0, 1); !errors.Is(err, packstore.ErrGone) {
		t.Errorf("an uncached read of a lost pack gave %v", err)
	}
}

func TestNewPacksDisplaceThoseThatWereOnceHot(t *testing.T) {
	store, data := packstore.NewMemory(), storetest.Random(300_000)
	cache := newCache(t, store, 4<<20, 0)
	read := func(at packstore.Location, times int64) {
		for n := range times * at.Blocks() {
			cache.ReadBlocks(t.Context(), at, n%at.Blocks(), 1)
		}
	}
	for range 10 {
		read(storetest.Put(t, cache, data), 300)
	}
	for range 10 {
		at := storetest.Put(t, cache, data)
		for range 3 {
			storetest.Put(t, cache, data)
		}
		read(at, 1)
	}
	if reads := store.Counts().Reads; reads != 0 {
		t.Errorf("packs that had just been written took %d reads", reads)
	}
}

func TestALongReadLeavesTheHotBlocksAlone(t *testing.T) {
	store, data := packstore.NewMemory(), storetest.Random(4*packstore.BlockBytes)
	hot, long := storetest.Put(t, store, data), storetest.Put(t, store, storetest.Random(16<<20))
	cache := newCache(t, store, 1<<20, 0)
	storetest.Expect(t, cache, hot, data)
	for n := range 5 * long.Blocks() {
		packstore.Sequential(cache).ReadBlocks(t.Context(), long, n/5, 1)
	}
	before := store.Counts().Reads
	storetest.Expect(t, cache, hot, data)
	if reads := store.Counts().Reads - before; reads != 0 {
		t.Errorf("the hot pack took %d more reads", reads)
	}
}

func TestTheDiskHoldsWhatMemoryCannot(t *testing.T) {
	store, data := packstore.NewMemory(), storetest.Random(8<<20+1)
	at, cache := storetest.Put(t, store, data), newCache(t, store, 1, 16<<20)
	storetest.Expect(t, cache, at, data)
	storetest.Expect(t, cache, at, data)
	if reads := store.Counts().Reads; reads != 1 {
		t.Errorf("the store was read %d times", reads)
	}
	cache.Close()
	storetest.Expect(t, cache, at, data)
}

func TestADiskTierThatMayNotGrowStillKeepsTheLatestBlocks(t *testing.T) {
	store, dir := packstore.NewMemory(), spacetest.SmallDisk(t, 170)
	cache, err := packstore.NewCache(store, packstore.CacheConfig{MemoryBytes: 1, Dir: dir, DiskBytes: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	for n := range 20 {
		data := storetest.Random(1<<20 + n)
		at := storetest.Put(t, store, data)
		storetest.Expect(t, cache, at, data)
		before := store.Counts().Reads
		if storetest.Expect(t, cache, at, data); store.Counts().Reads != before {
			t.Fatalf("pack %d was read from the store again", n)
		}
	}
	if taken := space.NamelessBytes(dir); taken > 10<<20 {
		t.Errorf("it took %d bytes", taken)
	}
}

func TestAHitAllocatesOnlyItsResult(t *testing.T) {
	cache := newCache(t, packstore.NewMemory(), 16<<20, 0)
	at := storetest.Put(t, cache, storetest.Random(100))
	if n := testing.AllocsPerRun(1000, func() { cache.ReadBlocks(t.Context(), at, 0, 1) }); n > 1 {
		t.Errorf("a hit makes %v allocations", n)
	}
}

// oneBuffer is a Store that reads a run of blocks into one buffer, as pack nodes and buckets do.
type oneBuffer struct {
	*packstore.Memory
	last weak.Pointer[byte]
}

func (s *oneBuffer) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	blocks, err := s.Memory.ReadBlocks(ctx, at, first, count)
	buffer := slices.Concat(blocks...)
	s.last = weak.Make(&buffer[0])
	return packstore.Split(buffer), err
}

func TestACachedBlockDoesNotKeepItsNeighboursInMemory(t *testing.T) {
	store := &oneBuffer{Memory: packstore.NewMemory()}
	at, cache := storetest.Put(t, store, storetest.Random(32*packstore.BlockBytes)), newCache(t, store, 16<<20, 0)
	if _, err := packstore.Sequential(cache).ReadBlocks(t.Context(), at, 0, 32); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); store.last.Value() != nil; runtime.GC() {
		if time.Since(start) > 10*time.Second {
			t.Fatal("the cache keeps the whole buffer for as long as it keeps any block of it")
		}
	}
}

// buggy is a Store whose reads panic while it is armed.
type buggy struct {
	*packstore.Memory
	armed *atomic.Bool
}

func (b buggy) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if b.armed.Load() {
		panic("a bug")
	}
	return b.Memory.ReadBlocks(ctx, at, first, count)
}

func TestAPanicInASharedReadFailsThatReadAlone(t *testing.T) {
	store, data := buggy{packstore.NewMemory(), new(atomic.Bool)}, storetest.Random(packstore.BlockBytes)
	at, cache := storetest.Put(t, store, data), newCache(t, store, 16<<20, 0)
	store.armed.Store(true)
	if _, err := cache.ReadBlocks(t.Context(), at, 0, 1); !errors.Is(err, panics.ErrPanic) {
		t.Errorf("got %v", err)
	}
	store.armed.Store(false)
	storetest.Expect(t, cache, at, data)
}

// moved is a Store that is slow to say that node 1 no longer has its packs.
type moved struct{ *packstore.Memory }

func (m moved) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if slices.Contains(at.Nodes, 1) {
		time.Sleep(time.Millisecond)
		return nil, &packstore.NoCopyError{Name: at.Name, Cause: packstore.ErrGone}
	}
	return m.Memory.ReadBlocks(ctx, at, first, count)
}

func TestAReaderDoesNotShareTheFailureOfOneThatAskedOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := moved{packstore.NewMemory()}, storetest.Random(100)
		at, cache := storetest.Put(t, store, data), newCache(t, store, 16<<20, 0)
		stale := at
		stale.Nodes = append(stale.Nodes, 1)
		go cache.ReadBlocks(t.Context(), stale, 0, 1)
		synctest.Wait()
		storetest.Expect(t, cache, at, data)
	})
}

func TestAnOfferedIndexIsReadFromMemoryIfItIsSound(t *testing.T) {
	for _, size := range []int{1, packstore.BlockBytes, packstore.BlockBytes + 1, 3*packstore.BlockBytes - 1} {
		for _, isSound := range []bool{true, false} {
			cache, data := newCache(t, packstore.NewMemory(), 8<<20, 0), bytes.Repeat([]byte{7}, size)
			at := packstore.Location{Name: packstore.NewName(1, 1, 1), Size: int64(size)}
			checksummed := packstore.AppendChecksummed(nil, at.Name, 0, data)
			if !isSound {
				checksummed[len(checksummed)-packstore.SumBytes-1]++
			}
			cache.OfferIndex(at.Name, checksummed)
			clear(checksummed)
			first := max(at.Size-100, 0) / packstore.BlockBytes
			blocks, err := cache.ReadBlocks(t.Context(), at, first, int(at.Blocks()-first))
			if got := bytes.Join(blocks, nil); (err == nil) != isSound || isSound && !bytes.Equal(got, data[first*packstore.BlockBytes:]) {
				t.Errorf("of %d bytes that were sound (%v), the end has %d: %v", size, isSound, len(got), err)
			}
		}
	}
}
