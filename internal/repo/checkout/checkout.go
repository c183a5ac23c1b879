package checkout

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"math/bits"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// AllBlobs is the limit that omits no blob.
	AllBlobs = math.MaxInt64

	// rowsPerStep is how many rows are marked for the work of one step.
	rowsPerStep = 32
)

var (
	// MaxObjectBytes is the size past which an object of a checkout is left in its pack, since to look it up
	// there is then the least of its cost.
	MaxObjectBytes = limit.Of[int64](256<<10, 512)
	// One read takes up to windowBytes of entries. It passes over gaps of up to gapBytes, which cost less than a read.
	windowBytes, gapBytes = 2 * MaxObjectBytes, limit.Of[int64](8<<10, 64)
)

// Checkout is the set of trees and blobs that one fetch will be sent whole. It is for one goroutine at a time.
type Checkout struct {
	cache *Cache
	// generation stays the same, even if the cache goes on to another.
	*generation
	repo cluster.RepoID
	// marks has a bit for each address.
	marks   []uint64
	objects int64
}

// New returns an empty Checkout.
func (c *Cache) New(ctx context.Context, repo cluster.RepoID) (*Checkout, error) {
	select {
	case <-c.loaded:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	g, err := c.current()
	if err != nil {
		return nil, err
	}
	return &Checkout{cache: c, generation: g, repo: repo}, nil
}

// Add adds some trees, the trees below them, and their blobs of under blobBytes.
func (c *Checkout) Add(ctx context.Context, source Source, trees []object.ID, blobBytes int64) error {
	kinds := []kind{kindStructure, kindFiles}
	if blobBytes == 0 {
		kinds = kinds[:1]
	}
	for _, k := range kinds {
		if err := (&builder{Checkout: c, source: source, kind: k}).build(ctx, trees); err != nil {
			return err
		}
		roots, err := c.addresses(nil, k, trees)
		if err != nil {
			return err
		}
		sizeLimit := blobBytes
		if k == kindStructure {
			sizeLimit = math.MaxInt64
		}
		if err := c.mark(ctx, source, roots, sizeLimit); err != nil {
			return err
		}
	}
	return nil
}

// addresses appends those of some rows that have been built.
func (c *Checkout) addresses(to []address, k kind, ids []object.ID) ([]address, error) {
	for _, id := range ids {
		r, found := c.find(rowKey{k, c.repo, id})
		if !found {
			return nil, c.errDamaged()
		}
		to = append(to, r.address)
	}
	return to, nil
}

func (c *Checkout) errDamaged() error { return fmt.Errorf("%w: %s is damaged", ErrUnavailable, c.path) }

// mark marks the rows that some reach, but for the objects of sizeLimit bytes or more.
func (c *Checkout) mark(ctx context.Context, source Source, roots []address, sizeLimit int64) error {
	more := int(c.end())/64 + 1 - len(c.marks)
	if err := source.Keep(ctx, 8*more); err != nil {
		return err
	}
	c.marks = append(c.marks, make([]uint64, more)...)
	for stack, visited := roots, 0; len(stack) > 0; visited++ {
		if visited%(256*rowsPerStep) == 256*rowsPerStep-1 {
			if err := budget.Work(ctx, 256*budget.StepBytes); err != nil {
				return err
			}
		}
		at := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if c.isMarked(at) {
			continue
		}
		r, sound := c.row(at)
		switch {
		case !sound:
			return c.errDamaged()
		case r.kind.hasChildren():
			if stack, sound = c.appendChildren(stack, &r); !sound {
				return c.errDamaged()
			}
		case int64(r.size) >= sizeLimit:
			continue
		default:
			c.objects++
		}
		c.marks[at/64] |= 1 << (at % 64)
	}
	return nil
}

func (c *Checkout) isMarked(at address) bool {
	return int(at/64) < len(c.marks) && c.marks[at/64]&(1<<(at%64)) != 0
}

func (c *Checkout) marked() iter.Seq[address] {
	return func(yield func(address) bool) {
		for i, word := range c.marks {
			for ; word != 0; word &= word - 1 {
				if !yield(address(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Has reports whether an object is in the checkout, which may be nil.
func (c *Checkout) Has(id object.ID) bool {
	if c == nil {
		return false
	}
	r, found := c.find(rowKey{kindObject, c.repo, id})
	return found && c.isMarked(r.address)
}

// Objects counts those in the checkout, which may be nil.
func (c *Checkout) Objects() int64 {
	if c == nil {
		return 0
	}
	return c.objects
}

var windows = sync.Pool{New: func() any { return new(make([]byte, windowBytes)) }}

// Write writes an entry for each object. It has encode write those that the cache cannot give.
func (c *Checkout) Write(ctx context.Context, w io.Writer, encode func(object.ID) error) error {
	window := windows.Get().(*[]byte)
	defer windows.Put(window)
	// near are rows whose entries one read will take.
	var near []row
	for at := range c.marked() {
		r, sound := c.row(at)
		var err error
		switch {
		case !sound:
			err = c.errDamaged()
		case r.kind.hasChildren():
		case r.length == 0 || int64(r.length) > windowBytes:
			err = encode(r.id)
		case len(near) == 0 || r.offset-near[len(near)-1].end() <= gapBytes && r.end()-near[0].offset <= windowBytes:
			near = append(near, r)
		default:
			if err = ctx.Err(); err == nil {
				err = c.writeNear(w, near, *window, encode)
			}
			near = append(near[:0], r)
		}
		if err != nil {
			return err
		}
	}
	objectsSent.Add(float64(c.objects))
	return c.writeNear(w, near, *window, encode)
}

func (r *row) end() int64 { return r.offset + int64(r.length) }

func (c *Checkout) writeNear(w io.Writer, near []row, window []byte, encode func(object.ID) error) error {
	if len(near) == 0 {
		return nil
	}
	start := near[0].offset
	n, _ := c.entries.ReadAt(window[:near[len(near)-1].end()-start], start) // What it fails to read fails its checksum.
	read, sound := int64(n), window[:0]
	for i := range near {
		r := &near[i]
		if entry := window[min(r.offset-start, read):min(r.end()-start, read)]; c.verify(*r, entry) {
			sound = append(sound, entry...) // This closes the gaps in place.
		} else if err := encode(r.id); err != nil {
			return err
		}
	}
	_, err := w.Write(sound)
	return err
}
