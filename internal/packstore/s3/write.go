package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"coppice.dev/coppice/internal/packstore"
)

const (
	// partBytes is the size of a part. The checksums of one fit in the 2 KiB that metadata may take.
	partBytes = 8 << 20
	// maxParts is S3's limit, and allows a pack of 78 GiB.
	maxParts = 10_000
)

var errFinished = errors.New("the pack was already committed or aborted")

// writer fills one part while the one before it is sent, and so holds two at most (I7).
type writer struct {
	ctx    context.Context
	cancel context.CancelFunc
	store  *Store
	name   packstore.Name

	size        int64
	sums        []byte
	part, spare []byte
	err         error

	// These belong to the part being sent until it reports on sent.
	sent     chan error
	uploadID *string
	parts    []types.CompletedPart
}

// Create implements packstore.Store.
func (s *Store) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	ctx, cancel := context.WithCancel(ctx)
	return &writer{ctx: ctx, cancel: cancel, store: s, name: name}
}

func (w *writer) Write(p []byte) (written int, _ error) {
	for w.err == nil && written < len(p) {
		if len(w.part) == partBytes {
			w.fail(w.startPart())
			continue
		}
		n := min(len(p)-written, partBytes-len(w.part))
		w.part = append(w.part, p[written:written+n]...)
		w.size += int64(n)
		written += n
	}
	return written, w.err
}

func (w *writer) addSums() {
	for block := range slices.Chunk(w.part, packstore.BlockBytes) {
		n := int64(len(w.sums) / packstore.SumBytes)
		w.sums = binary.BigEndian.AppendUint32(w.sums, packstore.Sum(w.name, n, block))
	}
}

func (w *writer) startPart() error {
	w.addSums()
	if err := w.awaitPart(); err != nil {
		return err
	}
	if len(w.parts) == maxParts {
		return fmt.Errorf("a pack in a bucket cannot exceed %d bytes", int64(maxParts)*partBytes)
	}
	part, sent := w.part, make(chan error, 1)
	w.part, w.spare, w.sent = w.spare[:0], part, sent
	go func() { sent <- w.sendPart(part) }()
	return nil
}

func (w *writer) awaitPart() (err error) {
	if w.sent != nil {
		err, w.sent = <-w.sent, nil
	}
	return err
}

func (w *writer) sendPart(part []byte) error {
	s, key := w.store, w.store.key(w.name, packSuffix)
	if w.uploadID == nil {
		if err := s.request(w.ctx, "begin", func(ctx context.Context) error {
			out, err := s.client.CreateMultipartUpload(ctx,
				&s3.CreateMultipartUploadInput{Bucket: &s.bucket, Key: key})
			if err == nil {
				w.uploadID = out.UploadId
			}
			return err
		}); err != nil {
			return err
		}
	}
	return s.request(w.ctx, "part", func(ctx context.Context) error {
		number := new(int32(len(w.parts) + 1))
		out, err := s.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &s.bucket, Key: key, UploadId: w.uploadID, PartNumber: number,
			Body: bytes.NewReader(part), ContentMD5: contentMD5(part),
		})
		if err == nil {
			w.parts = append(w.parts, types.CompletedPart{ETag: out.ETag, PartNumber: number})
		}
		return err
	})
}

func (w *writer) Commit() (packstore.Location, error) {
	if w.err == nil {
		w.fail(w.finish())
	}
	if w.err != nil {
		return packstore.Location{}, w.err
	}
	w.err = errFinished
	w.cancel()
	return packstore.Location{Name: w.name, Size: w.size}, nil
}

func (w *writer) finish() error {
	s, key := w.store, w.store.key(w.name, packSuffix)
	if w.size <= partBytes {
		w.addSums()
		return s.put(w.ctx, key, w.part, map[string]string{sumsField: base64.StdEncoding.EncodeToString(w.sums)})
	}
	if err := w.startPart(); err != nil {
		return err
	}
	if err := cmp.Or(s.put(w.ctx, s.key(w.name, sumsSuffix), w.sums, nil), w.awaitPart()); err != nil {
		return err
	}
	return s.request(w.ctx, "complete", func(ctx context.Context) error {
		_, err := s.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &s.bucket, Key: key, UploadId: w.uploadID,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: w.parts},
		})
		return err
	})
}

func (w *writer) Abort() { w.fail(errFinished) }

// fail ends the pack with err, unless that is nil or the pack has ended.
func (w *writer) fail(err error) {
	if err == nil || w.err != nil {
		return
	}
	w.err = err
	w.cancel()
	_ = w.awaitPart()
	if w.uploadID != nil {
		// If this fails, AbortStale will see to it.
		go w.store.abort(context.Background(), w.store.key(w.name, packSuffix), w.uploadID) //nolint:errcheck
	}
}

func (s *Store) put(ctx context.Context, key *string, body []byte, metadata map[string]string) error {
	return s.request(ctx, "put", func(ctx context.Context) error {
		_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &s.bucket, Key: key, Metadata: metadata,
			Body: bytes.NewReader(body), ContentMD5: contentMD5(body),
		})
		return err
	})
}

func contentMD5(body []byte) *string {
	sum := md5.Sum(body)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}
