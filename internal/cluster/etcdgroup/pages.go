package etcdgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	bolt "go.etcd.io/bbolt"
)

// A page of a bbolt file begins with its number (8 bytes), its kind (2), the count of its elements (2), and the count of
// further pages that it takes (4). Each element of a branch ends in the number of a child (8).
const (
	pageHeaderBytes, pageElementBytes = 16, 16
	branchPage, leafPage              = 1, 2
)

// pageWalk checks that the pages of a database form trees. bbolt follows a cycle until the process dies, and ends
// the process if it finds a page in two places, so such damage would stop the whole node at every start.
type pageWalk struct {
	file      io.ReaderAt
	pageBytes int64
	seen      []bool
}

func newPageWalk(file io.ReaderAt, tx *bolt.Tx) *pageWalk {
	pageBytes := int64(tx.DB().Info().PageSize)
	return &pageWalk{file, pageBytes, make([]bool, tx.Size()/pageBytes)}
}

// check walks the pages of a bucket, but not those of the buckets in it. A small bucket is one leaf, which lies
// inside a page of its parent.
func (w *pageWalk) check(bucket *bolt.Bucket) error {
	if bucket.Root() == 0 {
		if bucket.Stats().InlineBucketInuse == 0 { // This counts only a leaf. bbolt takes anything else for its own child.
			return errors.New("a small bucket is not a leaf")
		}
		return nil
	}
	for pages := []uint64{uint64(bucket.Root())}; len(pages) > 0; {
		children, err := w.visit(pages[0])
		if err != nil {
			return fmt.Errorf("page %d: %w", pages[0], err)
		}
		pages = append(pages[1:], children...)
	}
	return nil
}

func (w *pageWalk) visit(page uint64) (children []uint64, err error) {
	order, header, at := binary.NativeEndian, make([]byte, pageHeaderBytes), int64(page)*w.pageBytes
	if _, err := w.file.ReadAt(header, at); err != nil {
		return nil, err
	}
	kind, count, further := order.Uint16(header[8:]), int(order.Uint16(header[10:])), uint64(order.Uint32(header[12:]))
	isTreePage := kind == branchPage || kind == leafPage
	if order.Uint64(header) != page || !isTreePage {
		return nil, fmt.Errorf("its header is %x", header)
	}
	for taken := page; taken <= page+further; taken++ {
		if taken >= uint64(len(w.seen)) || w.seen[taken] {
			return nil, fmt.Errorf("it takes page %d, which is beyond the end or in use", taken)
		}
		w.seen[taken] = true
	}
	if kind == leafPage {
		return nil, nil
	}
	elements := make([]byte, max(count, 1)*pageElementBytes) // bbolt reads the first, whatever the count.
	_, err = w.file.ReadAt(elements, at+pageHeaderBytes)
	for ; len(elements) > 0; elements = elements[pageElementBytes:] {
		children = append(children, order.Uint64(elements[8:]))
	}
	return children, err
}
