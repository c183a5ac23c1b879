package migrate

// The small steps from format 0. format0_groups.go has the large one.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/store/packstore/s3"
)

const bucketTimeout = time.Minute

// lockOutFirstRelease raises the format of the cached catalog, whose rows are the same in both. The first release checks
// no other format before it opens a folder.
func lockOutFirstRelease(dir string) error {
	return editFile(filepath.Join(dir, "catalog"), func(cache string) string {
		first, rest, _ := strings.Cut(cache, "\n")
		if _, body, _ := strings.Cut(first, " "); first == checksummed(body) {
			return checksummed(strings.Replace(body, `{"Format":1,`, `{"Format":2,`, 1)) + "\n" + rest
		}
		return cache
	})
}

// splitBucketMarker writes the serial number in the bucket's cluster.json as the marker that later formats read. The
// first node to get here does it. It is a folder step since only a folder tells format 0 from format 2, whose upgrade
// should not depend on the bucket.
func splitBucketMarker(dir string) error {
	state, err := catalog.Cached(filepath.Join(dir, "catalog"))
	if err != nil || state.Bucket == "" {
		return err
	}
	address, err := s3.ParseAddress(state.Bucket)
	if err != nil {
		return err
	}
	address.Prefix = path.Join(address.Prefix, state.ID, "v1")
	ctx, cancel := context.WithTimeout(context.Background(), bucketTimeout)
	defer cancel()
	files, err := s3.OpenFiles(ctx, address)
	if err == nil {
		err = splitMarker(ctx, files, state.ID)
	}
	if err != nil {
		return fmt.Errorf("this needs the bucket %s: %w", state.Bucket, err)
	}
	return nil
}

func splitMarker(ctx context.Context, files s3.Files, clusterID string) error {
	name := func(serial uint64) string { return fmt.Sprintf("marker/%s-%020d", clusterID, serial) }
	if _, err := files.Get(ctx, name(0), 0, -1); !errors.Is(err, fs.ErrNotExist) {
		return err // Zero is written last, and stays for good.
	}
	text, err := files.Get(ctx, "cluster.json", 0, -1)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var old struct {
		Cluster string
		Serial  uint64
	}
	if json.Unmarshal(text, &old) != nil || old.Cluster != clusterID {
		return nil // The bucket was unmarked, and stays so.
	}
	if err := files.Put(ctx, name(old.Serial), []byte(clusterID)); err != nil {
		return err
	}
	return files.Put(ctx, name(0), []byte(clusterID))
}
