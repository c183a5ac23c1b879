package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/support/durable"
)

// cacheSlackBytes is how much the changes in a cache may outweigh its first line before it is rewritten.
const cacheSlackBytes = 256 << 10

// cache is a replica on disk: one change per line, after its checksum, the first of them whole. Its
// loss costs only a copy from the catalog group, so reading stops at the first line that is damaged.
type cache struct {
	path string
	file *os.File // nil if the next write must be a whole one
	room int      // the bytes that may still be appended
	// revision is that of the last change to have been stored.
	revision atomic.Int64
}

// Cached returns the State in the cache at path, which is empty if there is none.
func Cached(path string) (*cluster.State, error) {
	c, err := OpenCached(path, nil)
	return c.State(), err
}

// OpenCached returns as much of the cache at path as can be read. It can only be read from, and never changes.
func OpenCached(path string, secrets auth.Secrets) (*Catalog, error) {
	m := newReplica()
	return &Catalog{replica: m, secrets: secrets}, (&cache{path: path}).load(m)
}

func (c *cache) load(m *replica) error {
	text, err := os.ReadFile(c.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading the catalog's cache: %w", err)
	}
	for line := range bytes.Lines(text) {
		var next change
		_, body, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		if !bytes.Equal(line, cacheLine(body)) || json.Unmarshal(body, &next) != nil {
			slog.Info("the catalog's cache is cut short, as is usual after a power loss", "path", c.path)
			break
		}
		if _, err := m.apply(m.position(), next); err != nil {
			return err
		}
		c.revision.Store(next.Revision)
	}
	return nil
}

func cacheLine(body []byte) []byte {
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body)
}

// takesChanges reports whether the next write may be less than a whole one.
func (c *cache) takesChanges() bool { return c.file != nil && c.room > 0 }

// record stores changes that the replica has applied.
func (c *cache) record(changes []change) error {
	for _, next := range changes {
		write := c.append
		if next.Whole {
			write = c.rewrite
		}
		if err := write(next); err != nil {
			return err
		}
		c.revision.Store(next.Revision)
	}
	return nil
}

func (c *cache) append(applied change) error {
	line := cacheLine(encode(applied))
	c.room -= len(line)
	_, err := c.file.Write(line)
	if err == nil && len(applied.Rows) > 0 { // An old epoch is harmless.
		err = c.file.Sync()
	}
	if err != nil {
		c.close()
	}
	return err
}

func (c *cache) rewrite(whole change) error {
	c.close()
	file, err := os.OpenFile(c.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	written, err := file.Write(cacheLine(encode(whole)))
	if err = errors.Join(err, file.Sync()); err == nil {
		err = os.Rename(file.Name(), c.path)
	}
	if err != nil {
		file.Close()
		return err
	}
	c.file, c.room = file, written+cacheSlackBytes
	return durable.Sync(filepath.Dir(c.path))
}

func (c *cache) close() {
	if c.file != nil {
		c.file.Close()
		c.file = nil
	}
}
