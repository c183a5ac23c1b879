package s3

// The bucket marker is one small object beside the packs. It names the cluster, so that a wrong address is not
// taken for an empty bucket. And it holds a serial number, so that a cluster whose nodes were restored
// from older folders can tell that the bucket has moved on, and does not delete the newer packs as orphans.
//
// The serial number rises first in the catalog and then in the marker, and only while the marker's is no
// higher than the catalog's. So the marker is ahead only if the catalog went back, and it then stays
// ahead, however long the cluster runs, until an operator calls Adopt.
//
// It rises at intervals, and also between each upload and its swap. A backup from just between those two looks like a
// power cut, so it rises once more before a worker deletes the packs that the upload replaced.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

const (
	markerName     = "cluster.json"
	maxMarkerBytes = 4 << 10
)

var (
	errUnmarked = errors.New("this cluster's marker is not there. Correct the address with `coppice settings set " +
		"bucket`, or if the bucket was emptied, run `coppice bucket adopt`")
	errAhead = errors.New("it is newer than the nodes' folders, as after a restore, and may hold packs that they " +
		"do not know. Put the newer folders back, or run `coppice bucket adopt` to have those packs deleted")
)

type marker struct {
	Cluster string `json:"cluster"`
	Serial  uint64 `json:"serial"`
}

// readMarker fails with errUnmarked unless the cluster's own marker is there.
func (s *Store) readMarker(ctx context.Context, state *cluster.State) (m marker, _ error) {
	var text []byte
	err := s.request(ctx, "check", func(ctx context.Context) error {
		out, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + markerName)})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		text, err = io.ReadAll(io.LimitReader(out.Body, maxMarkerBytes))
		return err
	})
	if err != nil && !errors.Is(err, packstore.ErrGone) {
		return m, err
	}
	if json.Unmarshal(text, &m) != nil || m.Cluster != state.ID {
		return marker{}, unavailable(errUnmarked)
	}
	return m, nil
}

func (s *Store) writeMarker(ctx context.Context, m marker) error {
	text, _ := json.Marshal(m)
	return s.put(ctx, new(s.prefix+markerName), text)
}

// verify returns the marker, and fails unless it is in order.
func (b *Bucket) verify(ctx context.Context, store *Store) (marker, error) {
	m, err := store.readMarker(ctx, b.catalog.State())
	ahead := func() bool { return err == nil && m.Serial > b.catalog.State().BucketSerial }
	if ahead() {
		// Another node may have just renewed it. An empty change brings this node's catalog up to date.
		_ = b.catalog.Update(ctx, func(*cluster.State) error { return nil })
	}
	if ahead() {
		return m, unavailable(errAhead)
	}
	return m, err
}

// Renew raises the serial number. A restore is noticed if its folders are from before the last renewal.
func (b *Bucket) Renew(ctx context.Context) error {
	_, err := b.renew(ctx)
	return err
}

// renew is Renew, and says how long its change of the catalog took.
func (b *Bucket) renew(ctx context.Context) (took time.Duration, _ error) {
	before := b.catalog.State()
	store, err := b.open()
	if err != nil {
		return took, err
	}
	m, err := b.verify(ctx, store)
	if errors.Is(err, errUnmarked) && before.BucketSerial == 0 {
		m.Cluster = before.ID
		err = store.writeMarker(ctx, m)
	}
	if err != nil {
		return took, err
	}
	began := time.Now()
	err = b.catalog.Update(ctx, func(s *cluster.State) error {
		if s.Bucket != before.Bucket {
			return errors.New("the bucket's address has just changed")
		}
		s.BucketSerial++
		m.Serial = s.BucketSerial
		return nil
	})
	took = time.Since(began)
	if err != nil {
		return took, err
	}
	return took, store.writeMarker(ctx, m)
}

// Adopt makes the bucket the cluster's as it is now, on an operator's word. Workers will delete the packs
// in it that no record names.
func (b *Bucket) Adopt(ctx context.Context) error {
	store, err := b.open()
	if err != nil {
		return err
	}
	state := b.catalog.State()
	err = store.writeMarker(ctx, marker{Cluster: state.ID, Serial: state.BucketSerial})
	b.check(ctx)
	return cmp.Or(err, b.Problem())
}

// CheckMove refuses a new address for a cluster's bucket unless a bucket answers there, and has a copy of the
// cluster's if that is in use.
func CheckMove(ctx context.Context, state *cluster.State, address string) error {
	if address == state.Bucket {
		return nil
	}
	store, err := openFor(ctx, state, address)
	if err != nil {
		return err
	}
	_, err = store.readMarker(ctx, state)
	switch {
	case !errors.Is(err, errUnmarked):
		return err
	case state.BucketSerial == 0:
		return nil
	}
	return fmt.Errorf("the cluster's packs are at %s, and no copy of its folder %s is at the new address",
		state.Bucket, state.ID)
}
