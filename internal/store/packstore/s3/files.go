package s3

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/store/packstore"
)

// Files is an address as a folder of plain files. It is a backup.Store.
type Files struct{ store *Store }

// OpenFiles is Open for Files. It is more patient, since its own uploads may fill a slow link.
func OpenFiles(ctx context.Context, a Address) (Files, error) {
	store, err := openWith(ctx, a, requestTimeout/2, func(d *net.Dialer) { d.Timeout, d.Control = answerTimeout, limitUnsent })
	if err == nil {
		store.prefix = strings.TrimPrefix(a.Prefix+"/", "/")
	}
	return Files{store}, err
}

func (f Files) key(name string) *string { return new(f.store.prefix + name) }

// Put stores a file.
func (f Files) Put(ctx context.Context, name string, data []byte) error {
	return f.store.put(ctx, f.key(name), data)
}

// Get returns a range of a file, or with a negative size all of it. If the answer is cut short, it asks for the rest.
func (f Files) Get(ctx context.Context, name string, offset, size int64) (_ []byte, err error) {
	var data bytes.Buffer
	for resumes, cutShort := 0, true; cutShort && resumes <= maxResumes; resumes++ {
		asked := &s3.GetObjectInput{Bucket: &f.store.bucket, Key: f.key(name)}
		if from := offset + int64(data.Len()); size >= 0 {
			asked.Range = new(fmt.Sprintf("bytes=%d-%d", from, offset+size-1))
		} else if from > 0 {
			asked.Range = new(fmt.Sprintf("bytes=%d-", from))
		}
		cutShort = false
		err = f.store.request(ctx, "get", func(ctx context.Context) error {
			out, err := f.store.client.GetObject(ctx, asked)
			if err != nil {
				return err
			}
			defer out.Body.Close()
			data.Grow(int(aws.ToInt64(out.ContentLength)) + bytes.MinRead)
			_, err = data.ReadFrom(out.Body)
			cutShort = err != nil
			return err
		})
	}
	if errors.Is(err, packstore.ErrGone) {
		err = fs.ErrNotExist
	}
	return data.Bytes(), err
}

// List returns the size of each file whose name starts with dir.
func (f Files) List(ctx context.Context, dir string) (sizes map[string]int64, err error) {
	sizes = map[string]int64{}
	pages := s3.NewListObjectsV2Paginator(f.store.client, &s3.ListObjectsV2Input{Bucket: &f.store.bucket, Prefix: f.key(dir)})
	for err == nil && pages.HasMorePages() {
		err = f.store.request(ctx, "list", func(ctx context.Context) error {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return err
			}
			for _, object := range page.Contents {
				sizes[strings.TrimPrefix(*object.Key, f.store.prefix)] = aws.ToInt64(object.Size)
			}
			return nil
		})
	}
	return sizes, err
}

// Delete removes files.
func (f Files) Delete(ctx context.Context, names ...string) error {
	keys := make([]*string, len(names))
	for i, name := range names {
		keys[i] = f.key(name)
	}
	return f.store.deleteKeys(ctx, keys)
}
