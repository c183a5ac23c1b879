package s3

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/packstore"
)

const (
	// pageSums checksums of a long pack are fetched at a time, which is enough for 128 MiB of it.
	pageSums        = 4096
	cachedSumsPages = 1024
	// readAttempts is how often a read is tried if its checksums fail. The engine may have another copy.
	readAttempts = 2
)

type sumsPage struct {
	name packstore.Name
	n    int64
}

// ReadBlocks implements packstore.Store, as a rule with one request.
func (s *Store) ReadBlocks(
	ctx context.Context, at packstore.Location, first int64, count int,
) (blocks [][]byte, err error) {
	start, end, err := at.Span(first, count)
	if err != nil || count == 0 {
		return nil, err
	}
	for range readAttempts {
		if blocks, err = s.read(ctx, at, start, end); !errors.Is(err, packstore.ErrDamaged) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", at.Name, err)
	}
	return blocks, nil
}

func (s *Store) read(ctx context.Context, at packstore.Location, start, end int64) ([][]byte, error) {
	data, metadata, err := s.get(ctx, s.key(at.Name, packSuffix), start, end)
	if err != nil {
		return nil, err
	}
	sums, _ := base64.StdEncoding.DecodeString(metadata[sumsField]) // Bad ones fail below.
	blocks := packstore.Split(data)
	for i, block := range blocks {
		n := start/packstore.BlockBytes + int64(i)
		page := sumsPage{at.Name, n / pageSums}
		if at.Size > partBytes {
			if sums, err = s.sumsOf(ctx, at, page); err != nil {
				return nil, err
			}
		}
		sum := sums[min(len(sums), int(n%pageSums)*packstore.SumBytes):]
		if len(sum) < packstore.SumBytes || binary.BigEndian.Uint32(sum) != packstore.Sum(at.Name, n, block) {
			s.sums.Invalidate(page)
			return nil, fmt.Errorf("block %d in bucket %s: %w", n, s.bucket, packstore.ErrDamaged)
		}
	}
	return blocks, nil
}

func (s *Store) sumsOf(ctx context.Context, at packstore.Location, page sumsPage) ([]byte, error) {
	if sums, ok := s.sums.GetIfPresent(page); ok {
		return sums, nil
	}
	first, end := page.n*pageSums, min((page.n+1)*pageSums, at.Blocks())
	sums, _, err := s.get(ctx, s.key(at.Name, sumsSuffix), first*packstore.SumBytes, end*packstore.SumBytes)
	if err == nil {
		s.sums.Set(page, sums)
	}
	return sums, err
}

// get reads a range of an object.
func (s *Store) get(
	ctx context.Context, key *string, start, end int64,
) (data []byte, metadata map[string]string, err error) {
	err = s.request(ctx, "get", func(ctx context.Context) error {
		out, err := s.client.GetObject(ctx, &s3.GetObjectInput{
			Bucket: &s.bucket, Key: key, Range: new(fmt.Sprintf("bytes=%d-%d", start, end-1)),
		})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		data, metadata = make([]byte, end-start), out.Metadata
		_, err = io.ReadFull(out.Body, data)
		return err
	})
	return data, metadata, err
}
