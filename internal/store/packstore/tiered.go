package packstore

import (
	"context"
	"errors"
)

// Tiered is pack nodes in front of a bucket. Workers move packs to the bucket as they rewrite them,
// so that a bucket's slow writes and slow failover are off the path of a push.
type Tiered struct {
	Nodes, Bucket Store
}

// InBucket reports whether the pack is in the bucket, rather than on pack nodes.
func (at Location) InBucket() bool {
	if len(at.Extents) > 0 {
		at = at.Extents[len(at.Extents)-1] // which is never a hole
	}
	return len(at.Nodes) == 0
}

// Create implements Store.
func (t Tiered) Create(ctx context.Context, name Name) Writer {
	return t.Nodes.Create(ctx, name)
}

// ReadBlocks implements Store.
func (t Tiered) ReadBlocks(ctx context.Context, at Location, first int64, count int) ([][]byte, error) {
	if at.InBucket() {
		return t.Bucket.ReadBlocks(ctx, at, first, count)
	}
	return t.Nodes.ReadBlocks(ctx, at, first, count)
}

// Delete implements Store.
func (t Tiered) Delete(ctx context.Context, packs ...Location) error {
	var onNodes, inBucket []Location
	for _, at := range packs {
		if at.InBucket() {
			inBucket = append(inBucket, at)
		} else {
			onNodes = append(onNodes, at)
		}
	}
	err := t.Nodes.Delete(ctx, onNodes...)
	if len(inBucket) == 0 {
		return err
	}
	return errors.Join(err, t.Bucket.Delete(ctx, inBucket...))
}
