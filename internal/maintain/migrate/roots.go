package migrate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes"
)

// placeRootsByPrefix gives the index's set for each commit the partition of its id's first two bytes. It was that of the whole id.
// The node then hands on those that it no longer owns, as it does after any change of nodes.
func placeRootsByPrefix(dir string) error {
	// A key is the prefix, two bytes of partition, the kind, four bytes of repository, and the id.
	const indexPrefix, partitions, rootKind, batchBytes = 'h', 4096, 'c', 4 << 20
	if !exists(dir, "packs", "pebble") {
		return nil
	}
	disk, err := nodes.OpenDisk(filepath.Join(dir, "packs"), index.Merger)
	if err != nil {
		return err
	}
	sets, err := disk.DB().NewIter(&pebble.IterOptions{LowerBound: []byte{indexPrefix}, UpperBound: []byte{indexPrefix + 1}})
	if err != nil {
		return errors.Join(err, disk.Close())
	}
	batch := disk.DB().NewBatch()
	for ok := sets.First(); ok && err == nil; ok = sets.Next() {
		key := bytes.Clone(sets.Key())
		if len(key) < 10 || key[3] != rootKind {
			continue
		}
		binary.BigEndian.PutUint16(key[1:], uint16(crc32.ChecksumIEEE(key[4:10])%partitions))
		if !bytes.Equal(key, sets.Key()) {
			err = cmp.Or(batch.Merge(key, sets.Value(), nil), batch.Delete(sets.Key(), nil))
		}
		if err == nil && batch.Len() > batchBytes {
			err = batch.Commit(pebble.NoSync)
			batch.Reset()
		}
	}
	if err == nil {
		err = cmp.Or(batch.LogData(nil, nil), batch.Commit(pebble.Sync)) // An empty batch would sync nothing.
	}
	return errors.Join(err, batch.Close(), sets.Close(), disk.Close())
}
