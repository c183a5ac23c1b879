package object

import (
	"crypto/sha256"
	"errors"
	"hash"
	"strconv"
	"sync"

	"github.com/pjbgf/sha1cd"
)

// ErrCollision reports content that was built to share its SHA-1 with other content, or to have a SHA-256 that passes for a SHA-1.
var ErrCollision = errors.New("the object is part of a SHA-1 collision attack")

// Hasher names an object whose content arrives in pieces. Reset must be called first.
type Hasher struct {
	format  Format
	digests [2]hash.Hash // by format
	scratch [32]byte     // holds the object's header, then its name, so that neither is allocated
}

// Reset starts an object of the given type and size.
func (h *Hasher) Reset(f Format, t Type, size int64) {
	h.format = f
	switch {
	case h.digests[f] != nil:
		h.digests[f].Reset()
	case f == SHA1:
		h.digests[f] = sha1cd.New()
	default:
		h.digests[f] = sha256.New()
	}
	header := append(append(h.scratch[:0], t.String()...), ' ')
	_, _ = h.digests[h.format].Write(append(strconv.AppendInt(header, size, 10), 0))
}

// Write adds content. It never fails.
func (h *Hasher) Write(p []byte) (int, error) { return h.digests[h.format].Write(p) }

// Sum returns the name of the object, or ErrCollision.
func (h *Hasher) Sum() (ID, error) {
	var sum []byte
	var collides bool
	if digest := h.digests[h.format]; h.format == SHA1 {
		sum, collides = digest.(sha1cd.CollisionResistantHash).CollisionResistantSum(h.scratch[:0])
	} else {
		sum = digest.Sum(h.scratch[:0])
	}
	id := h.format.ID(sum)
	if collides || id.Format() != h.format {
		return ID{}, ErrCollision
	}
	return id, nil
}

var hashers = sync.Pool{New: func() any { return new(Hasher) }}

// Hash returns the name of an object, or ErrCollision.
func (f Format) Hash(t Type, data []byte) (ID, error) {
	h := hashers.Get().(*Hasher)
	defer hashers.Put(h)
	h.Reset(f, t, int64(len(data)))
	_, _ = h.Write(data)
	return h.Sum()
}
