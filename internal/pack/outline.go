package pack

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/packstore"
)

// maxOutlineBytes bounds an Outline. A larger one would be most of a block, and save little memory.
const maxOutlineBytes = packstore.BlockBytes / 2

// Outline is all of a small pack but its blobs: a twentieth of a usual push. Checking a push searches
// every pack of its branch, and with their outlines at hand that reads none of them.
type Outline struct {
	footer
	end []byte
}

// Outline returns the pack's outline, or nil if that is too large to keep.
func (r *Reader) Outline(ctx context.Context) (*Outline, error) {
	if r.at.Size-r.blobBytes > maxOutlineBytes {
		return nil, nil
	}
	end, err := r.Bytes(ctx, r.blobBytes, r.at.Size)
	return &Outline{r.footer, bytes.Clone(end)}, err
}

// Bytes is the outline's size.
func (o *Outline) Bytes() int { return len(o.end) }

// Open is Open for the pack that the outline came from, and reads nothing.
func (o *Outline) Open(store packstore.Store, at packstore.Location) *Reader {
	return &Reader{blocks: blocks{store: store, at: at, end: o.end}, footer: o.footer}
}
