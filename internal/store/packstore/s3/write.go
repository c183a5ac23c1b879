package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// partBytes is how much of a pack one part holds.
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

	size   int64
	part   []byte
	stored []storedPart
	err    error

	// These belong to the part being sent until it reports on sent.
	sent     chan error
	uploadID *string
	parts    []types.CompletedPart
}

// storedPart is what reading a part back must give.
type storedPart struct {
	bytes int
	sum   [md5.Size]byte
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

// takePart returns the part that has been filled, as it is to be stored, and begins the next.
func (w *writer) takePart() []byte {
	var stored []byte
	if w.store.plain {
		stored = bytes.Clone(w.part)
	} else {
		stored = packstore.AppendChecksummed(nil, w.name, (w.size-int64(len(w.part)))/packstore.BlockBytes, w.part)
	}
	w.part, w.stored = w.part[:0], append(w.stored, storedPart{len(stored), md5.Sum(stored)})
	return stored
}

func (w *writer) startPart() error {
	if err := w.awaitPart(); err != nil {
		return err
	}
	if len(w.parts) == maxParts {
		return fmt.Errorf("a pack in a bucket cannot exceed %d bytes", int64(maxParts)*partBytes)
	}
	part, sent := w.takePart(), make(chan error, 1)
	w.sent = sent
	go func() { sent <- panics.Guard(func() error { return w.sendPart(part) }) }()
	return nil
}

func (w *writer) awaitPart() (err error) {
	if w.sent != nil {
		err, w.sent = <-w.sent, nil
	}
	return err
}

func (w *writer) sendPart(part []byte) error {
	s, key := w.store, w.store.key(w.name)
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
	if w.err == nil {
		w.fail(w.readBack())
	}
	if w.err != nil {
		return packstore.Location{}, w.err
	}
	w.err = errFinished
	w.cancel()
	return packstore.Location{Name: w.name, Size: w.size}, nil
}

func (w *writer) finish() error {
	s, key := w.store, w.store.key(w.name)
	if w.size <= partBytes {
		return s.put(w.ctx, key, w.takePart())
	}
	if err := w.startPart(); err != nil {
		return err
	}
	if err := w.awaitPart(); err != nil {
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

// readBack fails unless the bucket gives back what it was sent. Its caller is about to let the other copies
// go. A bad object is deleted here, since a plain one has nothing else to show that it is bad.
func (w *writer) readBack() error {
	var offset int64
	data := make([]byte, w.stored[0].bytes)
	for _, part := range w.stored {
		if part.bytes == 0 {
			continue
		}
		data = data[:part.bytes]
		err := w.store.get(w.ctx, w.store.key(w.name), offset, data)
		if err == nil && md5.Sum(data) != part.sum {
			err = packstore.ErrDamaged
		}
		if errors.Is(err, packstore.ErrGone) || errors.Is(err, packstore.ErrDamaged) {
			badWrites.Inc()
			err = unavailable(fmt.Errorf("bucket %s acknowledged %s and did not keep it: %s",
				w.store.bucket, w.name, err.Error()))
			w.store.badWrite.Store(&badWrite{time.Now(), err})
		}
		if err != nil {
			return errors.Join(err, w.store.Delete(w.ctx, packstore.Location{Name: w.name}))
		}
		offset += int64(part.bytes)
	}
	w.store.badWrite.Store(nil)
	return nil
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
		go w.store.abort(context.Background(), w.store.key(w.name), w.uploadID) //nolint:errcheck
	}
}

func (s *Store) put(ctx context.Context, key *string, body []byte) error {
	return s.request(ctx, "put", func(ctx context.Context) error {
		_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &s.bucket, Key: key,
			Body: bytes.NewReader(body), ContentMD5: contentMD5(body),
		})
		return err
	})
}

func contentMD5(body []byte) *string {
	sum := md5.Sum(body)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}
