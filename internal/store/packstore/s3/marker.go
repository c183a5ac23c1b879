package s3

// The bucket marker is a small folder beside the packs. It names the cluster, so that a wrong address is not
// taken for an empty bucket. And it holds a serial number, so that a cluster whose nodes were restored
// from older folders can tell that the bucket has moved on, and does not delete the newer packs as orphans.
//
// The serial number rises first in the catalog and then in the marker, and only while the marker's is no
// higher than the catalog's. So the marker is ahead only if the catalog went back, and it then stays
// ahead, however long the cluster runs, until an operator calls Adopt.
//
// It rises at intervals, and also between each upload and its swap. A backup from just between those two looks like a
// power cut, so it rises once more before a worker deletes the packs that the upload replaced.
//
// Each serial number is an object of its own, and the highest counts. So a write that arrives late cannot lower the
// marker, even in an engine that has no conditional writes. Renewals delete the lower numbers, but the rounder one is,
// the longer it stays, and zero stays for good. So a tool that lists a busy bucket, and copies its objects n renewals
// later, still gets a number that is within 2n of the highest that it listed.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/cluster"
)

// spentPerDeletion is how many spent serial numbers a marker gathers before a renewal deletes them.
const spentPerDeletion = 8

var (
	errUnmarked = errors.New("this cluster's marker is not there. Correct the address with `coppice settings set " +
		"bucket`, or if the bucket was emptied, run `coppice bucket adopt`")
	errAhead = errors.New("it is newer than the nodes' folders, as after a restore, and may hold packs that they " +
		"do not know. Put the newer folders back, or run `coppice bucket adopt` to have those packs deleted")
)

// marker is the serial numbers that the bucket holds, in ascending order.
type marker []uint64

// spent returns the numbers that the highest has passed by twice their lowest bit. That leaves one for each bit, and zero.
func (m marker) spent() []uint64 {
	return slices.DeleteFunc(slices.Clone(m), func(serial uint64) bool {
		return serial == 0 || (m[len(m)-1]-serial)/2 < serial&-serial
	})
}

func (s *Store) markerPrefix(clusterID string) string { return s.prefix + "marker/" + clusterID + "-" }

// serialKey sorts by number. So a listing that overlaps a renewal sees the highest number, or a higher one.
func (s *Store) serialKey(clusterID string, serial uint64) *string {
	return new(fmt.Sprintf("%s%020d", s.markerPrefix(clusterID), serial))
}

// readMarker fails with errUnmarked unless the cluster's own marker is there.
func (s *Store) readMarker(ctx context.Context, clusterID string) (m marker, _ error) {
	prefix := s.markerPrefix(clusterID)
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix})
	for pages.HasMorePages() {
		var page *s3.ListObjectsV2Output
		if err := s.request(ctx, "check", func(ctx context.Context) (err error) {
			page, err = pages.NextPage(ctx)
			return err
		}); err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			if serial, err := strconv.ParseUint(strings.TrimPrefix(*object.Key, prefix), 10, 64); err == nil {
				m = append(m, serial)
			}
		}
	}
	if len(m) == 0 {
		return nil, unavailable(errUnmarked)
	}
	slices.Sort(m)
	return m, nil
}

func (s *Store) addSerial(ctx context.Context, clusterID string, serial uint64) error {
	return s.put(ctx, s.serialKey(clusterID, serial), []byte(clusterID))
}

func (s *Store) deleteSerials(ctx context.Context, clusterID string, serials []uint64) error {
	var keys []*string
	for _, serial := range serials {
		keys = append(keys, s.serialKey(clusterID, serial))
	}
	return s.deleteKeys(ctx, keys)
}

// verify returns the marker, and fails unless it is in order.
func (b *Bucket) verify(ctx context.Context, store *Store) (marker, error) {
	m, err := store.readMarker(ctx, b.catalog.State().ID)
	ahead := func() bool { return err == nil && slices.Max(m) > b.catalog.State().BucketSerial }
	if ahead() { // Another node may have just renewed it.
		if err := b.catalog.Sync(ctx); err != nil {
			return m, unavailable(fmt.Errorf("its marker cannot be checked while this node's catalog is behind: %s", err.Error()))
		}
	}
	if ahead() {
		return m, unavailable(errAhead)
	}
	return m, err
}

// Renew raises the serial number. A restore is noticed if its folders are from before the last renewal.
func (b *Bucket) Renew(ctx context.Context) error {
	before := b.catalog.State()
	store, err := b.open()
	if err != nil {
		return err
	}
	m, err := b.verify(ctx, store)
	if errors.Is(err, errUnmarked) && before.BucketSerial == 0 {
		err = store.addSerial(ctx, before.ID, 0)
	}
	if err != nil {
		return err
	}
	if spent := m.spent(); len(spent) >= spentPerDeletion {
		_ = store.deleteSerials(ctx, before.ID, spent) // If this fails, the next renewal tries again.
	}
	serial, err := b.catalog.RaiseBucketSerial(ctx, before.Bucket)
	if err != nil {
		return err
	}
	return store.addSerial(ctx, before.ID, serial)
}

// Adopt makes the bucket the cluster's as it is now, on an operator's word. Workers will delete the packs
// in it that no record names.
func (b *Bucket) Adopt(ctx context.Context) error {
	store, err := b.open()
	if err != nil {
		return err
	}
	err = store.resetMarker(ctx, b.catalog.State())
	b.check(ctx)
	return cmp.Or(err, b.Problem())
}

// resetMarker makes the marker's serial number the catalog's.
func (s *Store) resetMarker(ctx context.Context, state *cluster.State) error {
	for _, serial := range []uint64{0, state.BucketSerial} {
		if err := s.addSerial(ctx, state.ID, serial); err != nil {
			return err
		}
	}
	m, err := s.readMarker(ctx, state.ID)
	if err != nil {
		return err
	}
	return s.deleteSerials(ctx, state.ID, slices.DeleteFunc(m, func(serial uint64) bool { return serial <= state.BucketSerial }))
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
	m, err := store.readMarker(ctx, state.ID)
	isAsItWasLeft := err == nil && address == state.FormerBucket.Address && slices.Max(m) <= state.FormerBucket.Serial
	switch {
	case isAsItWasLeft && state.BucketSerial != state.FormerBucket.Serial && canBeCopied(ctx, state):
		return fmt.Errorf("the cluster has left that address, and nothing has been copied there since; copy %s there first", state.Bucket)
	case !errors.Is(err, errUnmarked):
		return err
	case state.BucketSerial == 0:
		return nil
	}
	return fmt.Errorf("the cluster's packs are at %s, and no copy of its folder %s is at the new address",
		state.Bucket, state.ID)
}

// canBeCopied reports whether the cluster's bucket answers. If it is gone, an old copy is the best that there is.
func canBeCopied(ctx context.Context, state *cluster.State) bool {
	store, err := openFor(ctx, state, state.Bucket)
	if err == nil {
		_, err = store.readMarker(ctx, state.ID)
	}
	return err == nil
}
