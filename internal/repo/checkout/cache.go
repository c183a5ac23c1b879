// Package checkout is a gateway's disk cache of what shallow clones check out.
//
// Stored deltas point backward, so a client with no history can use few of them. It needs every object of one
// commit encoded whole, and to find those objects takes a walk that inflates every tree. Successive commits share
// nearly all of both. So the cache keeps the encoded entries end to end in one file, and in another the graph of
// the trees, in which a row names its children by their addresses:
//
//	rows      [blob a][tree src][tree /][structure of src][structure of /] ... [tree /'][structure of /']
//	                                      -> tree src       -> tree /                     -> tree /'
//	                                                        -> structure of src           -> structure of src
//	entries   |  a  |   src   |  /  |                                      ... |  /'  |
//
// A clone adds the rows that its commit lacks, which are those of what has changed (build.go). It then marks all
// that its root's row reaches in a bitmap, and is sent the marked ranges of entries (checkout.go). That is how Git
// serves a clone from reachability bitmaps, and it inflates nothing.
//
// Rows are keyed by object id, so none is ever stale, and a clone is sent exactly what its commit reaches,
// whatever has become of other commits. Nothing is synced or replicated. Every row and entry has a checksum, and
// whatever is lost or damaged is made again from the packs.
//
// The cache also keeps single entries that took work to make, such as objects from the ends of long chains.
package checkout

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

const (
	// DefaultBytes is the disk that a Cache is given, unless told otherwise.
	DefaultBytes = 4 << 30
	// maxEntryBytes is the size of the largest entry that Put keeps.
	maxEntryBytes = 128 << 20
)

var (
	// minGenerationAge keeps a checkout that is larger than a generation from starting a new one at every clone.
	minGenerationAge = limit.Of(10*time.Minute, 0)
	// maxGenerationBytes lowers the size that the operator chose, for tests alone.
	maxGenerationBytes = limit.Of[int64](1<<40, 16<<10)
)

// ErrUnavailable is wrapped by every failure of the cache itself. The caller can do without the cache.
var ErrUnavailable = errors.New("the cache of checkouts is unavailable")

// Key names an object that was encoded whole, or else against Base.
type Key struct {
	Repo     cluster.RepoID
	ID, Base object.ID
}

// Cache appends to a young generation of files. When that is full it becomes the old generation, from which
// what is still in use is copied forward. It is safe for concurrent use.
type Cache struct {
	room            space.Guard
	generationBytes int64
	// loaded is closed once the files of the node's last run have been indexed. Until then there is no generation.
	loaded     chan struct{}
	young, old atomic.Pointer[generation]
	// building has a lock for each repository and kind. Clones that arrive together lack the same rows, so
	// one builds them while the others wait.
	building sync.Map

	rotating sync.Mutex
	// serial is the number of the latest generation.
	serial int
}

// Open keeps up to so many bytes in dir, which is the cache's alone. What dir holds is indexed in the background.
func Open(dir string, bytes int64) *Cache {
	c := &Cache{room: space.Guard{Dir: dir}, generationBytes: min(bytes/2, maxGenerationBytes), loaded: make(chan struct{})}
	var serials []int
	files, _ := os.ReadDir(dir) // It may not exist yet.
	for _, file := range files {
		if serial, err := strconv.Atoi(strings.TrimSuffix(file.Name(), filepath.Ext(file.Name()))); err == nil {
			serials = append(serials, serial)
		}
	}
	if len(serials) == 0 {
		close(c.loaded)
		return c
	}
	slices.Sort(serials)
	go c.load(slices.Compact(serials))
	return c
}

func (c *Cache) load(serials []int) {
	defer close(c.loaded)
	for _, serial := range serials {
		c.serial = serial
		g, err := openGeneration(c.path(), &c.room, c.generationBytes)
		if err != nil {
			slog.Warn("part of the cache of checkouts cannot be read, and will be made again", "error", err)
			removeFiles(c.path())
			continue
		}
		c.promote(g)
	}
}

func (c *Cache) path() string { return filepath.Join(c.room.Dir, strconv.Itoa(c.serial)) }

// promote makes a generation the young one, and drops the oldest.
func (c *Cache) promote(g *generation) {
	if oldest := c.old.Swap(c.young.Load()); oldest != nil {
		oldest.discard()
	}
	c.young.Store(g)
}

// current returns the generation to append to, and starts a new one if that is due.
func (c *Cache) current() (*generation, error) {
	select {
	case <-c.loaded:
	default:
		return nil, ErrUnavailable
	}
	c.rotating.Lock()
	defer c.rotating.Unlock()
	if g := c.young.Load(); g != nil && !g.isSpent() {
		return g, nil
	}
	c.serial++
	g, err := openGeneration(c.path(), &c.room, c.generationBytes)
	if err != nil {
		removeFiles(c.path())
		return nil, errors.Join(ErrUnavailable, err)
	}
	g.born = time.Now()
	c.promote(g)
	return g, nil
}

// rowKeys returns the keys of the rows that may have the entry, the one that Put writes last.
func (k Key) rowKeys() []rowKey {
	if k.Base.IsZero() {
		return []rowKey{{kindObject, k.Repo, k.ID}, {kindWhole, k.Repo, k.ID}}
	}
	pair := sha256.Sum256(slices.Concat(k.ID[:], k.Base[:]))
	return []rowKey{{kindDelta, k.Repo, object.ID(pair[:object.IDBytes])}}
}

// findEntry returns a row that has the bytes of an entry. The generation may be nil.
func (g *generation) findEntry(key Key) (row, bool) {
	if g == nil {
		return row{}, false
	}
	for _, k := range key.rowKeys() {
		if r, found := g.find(k); found && r.length > 0 {
			return r, true
		}
	}
	return row{}, false
}

// Has reports whether an entry is young, and so sure to stay a while.
func (c *Cache) Has(key Key) bool {
	_, found := c.young.Load().findEntry(key)
	return found
}

// Get reads an entry into buffer, or into a larger one. Any failure is a miss.
func (c *Cache) Get(key Key, buffer []byte) ([]byte, bool) {
	return c.GetUpTo(key, buffer, maxEntryBytes)
}

// GetUpTo is Get, but misses an entry of over maxBytes.
func (c *Cache) GetUpTo(key Key, buffer []byte, maxBytes int64) ([]byte, bool) {
	entry, found := c.young.Load().read(key, buffer, maxBytes)
	if !found {
		if entry, found = c.old.Load().read(key, buffer, maxBytes); !found {
			return nil, false
		}
		c.Put(key, entry)
	}
	hits.Inc()
	return entry, true
}

func (g *generation) read(key Key, buffer []byte, maxBytes int64) ([]byte, bool) {
	r, found := g.findEntry(key)
	if !found || int64(r.length) > maxBytes {
		return nil, false
	}
	entry := slices.Grow(buffer[:0], int(r.length))[:r.length]
	n, _ := g.entries.ReadAt(entry, r.offset)
	return entry, g.verify(r, entry[:n])
}

// Put keeps an entry, if it can.
func (c *Cache) Put(key Key, entry []byte) {
	if int64(len(entry)) > min(c.generationBytes, maxEntryBytes) {
		return
	}
	g, err := c.current()
	if err == nil && !g.isFull() {
		keys := key.rowKeys()
		err = g.append([]newRow{{key: keys[len(keys)-1], entry: entry}})
	}
	if err != nil {
		slog.Debug("an entry was not cached", "error", err)
	}
}
