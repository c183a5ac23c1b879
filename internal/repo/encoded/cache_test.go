package encoded

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func numbered(n int) (Key, []byte) {
	return Key{ID: object.ID{byte(n)}}, bytes.Repeat([]byte{byte(n)}, 1+n)
}

func TestACacheKeepsItsLatestEntriesWithinItsSizeAndGivesNoWrongOne(t *testing.T) {
	const size = 1000
	c, random := New(t.TempDir(), size), rand.New(rand.NewPCG(0, 0))
	for range 1000 {
		key, entry := numbered(random.IntN(256))
		c.Put(key, entry)
		if got, _ := c.Get(key, nil, size); !bytes.Equal(got, entry) {
			t.Fatalf("the latest entry came back as %v", got)
		}
		key, entry = numbered(random.IntN(256))
		if got, found := c.Get(key, nil, size); found != c.Has(key) || found && !bytes.Equal(got, entry) {
			t.Fatalf("the entry %v came back as %v", entry, got)
		}
	}
	if info, _ := c.file.Load().Stat(); info.Size() > size {
		t.Errorf("a cache of %d bytes has a file of %d", size, info.Size())
	}
}

func TestDamageAndAnUnusableFolderAreMisses(t *testing.T) {
	blocked := filepath.Join(t.TempDir(), "file")
	os.WriteFile(blocked, nil, 0o600)
	for dir, damage := range map[string]func(*os.File){
		t.TempDir(): func(f *os.File) { f.WriteAt([]byte{0}, 50) },
		t.TempDir(): func(f *os.File) { f.Truncate(50) },
		blocked:     func(*os.File) {},
	} {
		c := New(dir, DefaultBytes)
		key, entry := numbered(100)
		c.Put(key, entry)
		if dir != blocked {
			damage(c.file.Load().File)
		}
		if got, found := c.Get(key, nil, MaxEntryBytes); found {
			t.Errorf("got %v", got)
		}
	}
}

func TestNoOneElseWaitsForAFileThatIsBeingMade(t *testing.T) {
	c, dir := New(os.DevNull, DefaultBytes), t.TempDir()
	key, entry := numbered(100)
	c.newFile = func(_ string, emptied func()) (*space.CacheFile, error) {
		c.newFile = space.NewCacheFile
		done := make(chan struct{})
		go func() {
			defer close(done)
			c.Get(key, nil, MaxEntryBytes)
			c.Put(numbered(1))
		}()
		select {
		case <-done:
		case <-time.After(30 * time.Second):
			t.Error("another request waits for the disk")
		}
		return space.NewCacheFile(dir, emptied)
	}
	c.Put(key, entry)
	if got, _ := c.Get(key, nil, MaxEntryBytes); !bytes.Equal(got, entry) {
		t.Errorf("once there is a file, the entry comes back as %v", got)
	}
}

func TestACacheThatMayNotGrowStillKeepsItsLatestEntries(t *testing.T) {
	dir := spacetest.SmallDisk(t, 170)
	c := New(dir, DefaultBytes)
	for n := range 256 {
		key, entry := Key{ID: object.ID{byte(n)}}, bytes.Repeat([]byte{byte(n)}, 100<<10)
		c.Put(key, entry)
		if got, _ := c.Get(key, nil, MaxEntryBytes); !bytes.Equal(got, entry) {
			t.Fatalf("entry %d came back as %d bytes", n, len(got))
		}
	}
	if taken := space.NamelessBytes(dir); taken > 10<<20 {
		t.Errorf("it took %d bytes", taken)
	}
}
