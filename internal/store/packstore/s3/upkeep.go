package s3

import (
	"context"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/background"
)

// maxKeys is the most keys that S3 lists or deletes in one request.
const maxKeys = 1000

// List returns at most limit of the packs in a slot, in order of repository, epoch and nonce, from
// after a name; the zero name is before all. Fewer than limit means that there are no more.
func (s *Store) List(
	ctx context.Context, slot cluster.Slot, after packstore.Name, limit int,
) ([]packstore.Location, error) {
	after.Slot = slot
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{
		Bucket: &s.bucket, Prefix: new(s.slotPrefix(slot)), StartAfter: s.key(after),
		MaxKeys: new(int32(min(limit, maxKeys))),
	})
	var packs []packstore.Location
	for len(packs) < limit && pages.HasMorePages() {
		if err := s.request(ctx, "list", func(ctx context.Context) error {
			page, err := pages.NextPage(ctx)
			if err == nil {
				packs = s.appendPacks(packs, page.Contents)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return packs[:min(len(packs), limit)], nil
}

func (s *Store) appendPacks(packs []packstore.Location, objects []types.Object) []packstore.Location {
	for _, object := range objects {
		if name, ok := s.parseKey(*object.Key); ok { // Any other is someone else's, and never ours to delete.
			packs = append(packs, packstore.Location{Name: name, Size: packstore.ContentSize(aws.ToInt64(object.Size))})
		}
	}
	return packs
}

// Delete implements packstore.Store.
func (s *Store) Delete(ctx context.Context, packs ...packstore.Location) error {
	var keys []*string
	for _, at := range packs {
		keys = append(keys, s.key(at.Name))
	}
	return s.deleteKeys(ctx, keys)
}

func (s *Store) deleteKeys(ctx context.Context, keys []*string) error {
	var objects []types.ObjectIdentifier
	for _, key := range keys {
		objects = append(objects, types.ObjectIdentifier{Key: key})
	}
	for objects := range slices.Chunk(objects, maxKeys) {
		err := s.request(ctx, "delete", func(ctx context.Context) error {
			out, err := s.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
				Bucket: &s.bucket, Delete: &types.Delete{Objects: objects, Quiet: new(true)},
			}, s3.WithAPIOptions(withMD5))
			if err == nil && len(out.Errors) > 0 {
				first := out.Errors[0]
				return fmt.Errorf("deleting %s: %s", aws.ToString(first.Key), aws.ToString(first.Message))
			}
			return err
		})
		background.Note(ctx, "delete_from_bucket", err)
		if err != nil {
			return err
		}
	}
	return nil
}

// AbortStale ends the unfinished uploads that stale picks by name, and returns their number. A writer
// whose upload is ended fails to commit, so a wrong choice loses nothing.
func (s *Store) AbortStale(ctx context.Context, stale func(packstore.Name) bool) (aborted int, _ error) {
	// It gives no prefix, which MinIO would take for one object's whole name.
	pages := s3.NewListMultipartUploadsPaginator(s.client, &s3.ListMultipartUploadsInput{Bucket: &s.bucket})
	for pages.HasMorePages() {
		var page *s3.ListMultipartUploadsOutput
		if err := s.request(ctx, "list", func(ctx context.Context) (err error) {
			page, err = pages.NextPage(ctx)
			return err
		}); err != nil {
			return aborted, err
		}
		for _, upload := range page.Uploads {
			if name, ok := s.parseKey(*upload.Key); !ok || !stale(name) {
				continue
			}
			if err := s.abort(ctx, upload.Key, upload.UploadId); err != nil {
				return aborted, err
			}
			aborted++
		}
	}
	return aborted, nil
}

func (s *Store) abort(ctx context.Context, key, uploadID *string) error {
	return s.request(ctx, "abort", func(ctx context.Context) error {
		_, err := s.client.AbortMultipartUpload(ctx,
			&s3.AbortMultipartUploadInput{Bucket: &s.bucket, Key: key, UploadId: uploadID})
		if errorCode(err) == "NoSuchUpload" {
			return nil
		}
		return err
	})
}
