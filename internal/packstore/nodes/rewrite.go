package nodes

import (
	"context"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// rewriteCategory marks the file that a rewrite creates, before it reads anything.
const rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// rewrites guards Pebble's rewriting of a blob file that is largely garbage. Version 2.1 panics if a
// read fails in the middle of that, so the file is read first. If it is damaged, rewrites pause until
// a scrub finds every small pack sound, which proves that the damage is in garbage.
type rewrites struct {
	mu sync.Mutex
	// current is the file being rewritten, of which there is one at a time.
	current string
	// pausedFor is a damaged file, and harmless the last one whose damage no rewrite will read.
	pausedFor, harmless string
}

func (r *rewrites) begin(info pebble.BlobFileRewriteInfo) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.current = info.Input.DiskFileNum.String() + blobSuffix
}

// paused returns the file that rewrites are paused for, if any.
func (r *rewrites) paused() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pausedFor
}

// checkRewrite fails the rewrite that is beginning, while that is still safe, if its file is damaged.
func (d *Disk) checkRewrite() error {
	r := &d.rewrites
	r.mu.Lock()
	name, harmless := r.current, r.current == r.harmless
	r.mu.Unlock()
	if harmless {
		return nil
	}
	err := readBlobFile(d.path(pebbleDir, name))
	if err == nil {
		return nil
	}
	r.mu.Lock()
	r.pausedFor = name
	r.mu.Unlock()
	d.scrubSoon()
	return fmt.Errorf("not rewriting %s before its packs are repaired: %s", name, err.Error())
}

// readBlobFile checks every block of a blob file.
func readBlobFile(path string) error {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := readBlobFooter(file)
	if err != nil {
		return err
	}
	ctx := context.Background()
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// Pebble's decoder of this block is private. Its second column is where each block begins.
	const headerBytes, offsetsColumn = 4, 1
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1,
		colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// resumeRewrites follows a scrub that began after the pause, and found every small pack sound.
func (d *Disk) resumeRewrites(ctx context.Context) error {
	// Pebble must forget the damaged packs that were replaced or deleted.
	if err := d.db.Compact(ctx, []byte{dataPrefix}, []byte{dataPrefix + 1}, false); err != nil {
		return err
	}
	r := &d.rewrites
	r.mu.Lock()
	r.pausedFor, r.harmless = "", r.pausedFor
	r.mu.Unlock()
	// It looks for files to rewrite only after a flush or a compaction.
	if err := d.db.Delete([]byte{dataPrefix}, pebble.NoSync); err != nil {
		return err
	}
	return d.db.Flush()
}
