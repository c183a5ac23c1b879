package cache

import (
	"context"
	"encoding/hex"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A part that no recipe has named for unusedLife is deleted, since it may be of dropped history. That spans a weekend.
	unusedLife = 3 * 24 * time.Hour
	// A file's time says when it was last used, to within useGrain.
	useGrain = time.Hour
	// fileBlockBytes is what a file system rounds sizes up to.
	fileBlockBytes = 4 << 10
)

// disk keeps sealed parts in files named by their keys, and drops the least recently used. Nothing in it is synced or
// trusted: a file that is torn, rotten or gone is a miss.
type disk struct {
	dir  string
	most int64
	// failing is set if the last part could not be kept.
	failing atomic.Bool

	mu    sync.Mutex
	files *simplelru.LRU[recipe.Key, file]
	// bytes counts those, the files that are being written, and the spools. reserved is the sum of their rooms.
	bytes, reserved int64
}

type file struct {
	bytes int64
	used  time.Time
}

func roomFor(bytes int64) int64 { return (bytes/fileBlockBytes + 1) * fileBlockBytes }

// openDisk takes over the parts that an earlier run has left. It touches no other file.
func openDisk(dir string, most int64) (*disk, error) {
	d := &disk{dir: filepath.Join(dir, "parts"), most: most}
	if err := os.MkdirAll(d.dir, 0o700); err != nil && !space.RanOut(err) {
		return nil, fmt.Errorf("--dir cannot be used: %w", err)
	}
	d.files, _ = simplelru.NewLRU(math.MaxInt, func(key recipe.Key, f file) { // The size is positive.
		d.bytes -= f.bytes
		_ = os.Remove(d.path(key)) // It may be gone already.
	})
	type found struct {
		key recipe.Key
		file
	}
	var all []found
	_ = filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error { // What cannot be read is a miss.
		key, _ := hex.DecodeString(filepath.Base(path))
		if err != nil || len(key) != len(recipe.Key{}) {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			all = append(all, found{recipe.Key(key), file{roomFor(info.Size()), info.ModTime()}})
		}
		return nil
	})
	slices.SortFunc(all, func(a, b found) int { return a.used.Compare(b.used) })
	for _, f := range all {
		d.files.Add(f.key, f.file)
		d.bytes += f.bytes
	}
	d.shrinkTo(most)
	return d, nil
}

func (d *disk) path(key recipe.Key) string {
	name := hex.EncodeToString(key[:])
	return filepath.Join(d.dir, name[:2], name)
}

// shrinkTo is called with mu held. It reports whether it could.
func (d *disk) shrinkTo(bytes int64) bool {
	for d.bytes > bytes && d.files.Len() > 0 {
		d.files.RemoveOldest()
	}
	return d.bytes <= bytes
}

// has reports whether a part seems to be here, and counts as a use of it.
func (d *disk) has(key recipe.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, has := d.files.Get(key)
	if has && time.Since(f.used) > useGrain {
		f.used = time.Now()
		d.files.Add(key, f)
		_ = os.Chtimes(d.path(key), f.used, f.used) // At worst it goes early.
	}
	return has
}

// get returns a part's bytes, or nil.
func (d *disk) get(part recipe.Part) []byte {
	if !d.has(part.Key) {
		return nil
	}
	sealed := make([]byte, part.Bytes+recipe.SealBytes)
	f, err := os.Open(d.path(part.Key))
	if err == nil {
		_, err = f.ReadAt(sealed, 0)
		f.Close()
	}
	data := part.Unseal(sealed)
	if err != nil || data == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.files.Remove(part.Key)
		return nil
	}
	return data
}

// claim counts some more bytes, and drops parts to make room for them. It counts them even if it fails.
func (d *disk) claim(bytes int64) error {
	isFull := space.Check(d.dir, bytes) != nil
	d.mu.Lock()
	defer d.mu.Unlock()
	most := d.most
	if isFull { // They can only take the place of others.
		most = min(most, d.bytes)
	}
	fits := bytes <= most && d.shrinkTo(most-bytes)
	d.bytes += bytes
	if !fits {
		return space.ErrFull
	}
	return nil
}

// unclaim undoes claims that are no part's.
func (d *disk) unclaim(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bytes -= bytes
}

// put keeps a part that is not here, if it can. Only one caller at a time may put a given key.
func (d *disk) put(key recipe.Key, sealed []byte) {
	bytes := roomFor(int64(len(sealed)))
	err := d.claim(bytes)
	if err == nil {
		err = writeFile(d.path(key), sealed)
	}
	if wasFailing := d.failing.Swap(err != nil); err != nil && !wasFailing {
		slog.Warn("parts cannot be kept on the disk, so clones will be slower", "err", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files.Add(key, file{bytes, time.Now()})
	if err != nil {
		d.files.Remove(key)
	}
}

func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func (d *disk) keepExpiring(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, useGrain) {
		d.mu.Lock()
		for _, f, has := d.files.GetOldest(); has && time.Since(f.used) > unusedLife; _, f, has = d.files.GetOldest() {
			d.files.RemoveOldest()
		}
		d.mu.Unlock()
	}
}
