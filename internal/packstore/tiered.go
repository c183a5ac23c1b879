package packstore

import (
	"context"
	"errors"
	"fmt"
)

// Tiered is pack nodes in front of a bucket. Workers move packs to the bucket as they rewrite them,
// so that a bucket's slow writes and slow failover are off the path of a push.
type Tiered struct {
	Nodes Store
	// Bucket is nil in a cluster that has none.
	Bucket Store
	// Direct sends every new pack straight to the bucket.
	Direct bool
}

var errNoBucket = fmt.Errorf("%w: the pack is in a bucket, but this node was started without --bucket",
	ErrUnavailable)

// InBucket reports whether the pack is in the bucket, rather than on pack nodes.
func (at Location) InBucket() bool { return len(at.Nodes) == 0 }

// Create implements Store.
func (t Tiered) Create(ctx context.Context, name Name) Writer {
	if t.Direct {
		return t.Bucket.Create(ctx, name)
	}
	return t.Nodes.Create(ctx, name)
}

// ReadBlocks implements Store.
func (t Tiered) ReadBlocks(ctx context.Context, at Location, first int64, count int) ([][]byte, error) {
	switch {
	case !at.InBucket():
		return t.Nodes.ReadBlocks(ctx, at, first, count)
	case t.Bucket == nil:
		return nil, errNoBucket
	default:
		return t.Bucket.ReadBlocks(ctx, at, first, count)
	}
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
	if t.Bucket == nil {
		return errors.Join(err, errNoBucket)
	}
	return errors.Join(err, t.Bucket.Delete(ctx, inBucket...))
}
