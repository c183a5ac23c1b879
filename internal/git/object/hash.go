package object

import (
	"errors"
	"strconv"
	"sync"

	"github.com/pjbgf/sha1cd"
)

// ErrCollision reports content that was built to share its SHA-1 with other content.
var ErrCollision = errors.New("the object is part of a SHA-1 collision attack")

// Hasher names an object whose content arrives in pieces. Reset must be called first.
type Hasher struct {
	digest  sha1cd.CollisionResistantHash
	scratch [32]byte // holds the object's header, then its name, so that neither is allocated
}

// Reset starts an object of the given type and size.
func (h *Hasher) Reset(t Type, size int64) {
	if h.digest == nil {
		h.digest = sha1cd.New().(sha1cd.CollisionResistantHash)
	}
	h.digest.Reset()
	header := append(append(h.scratch[:0], t.String()...), ' ')
	_, _ = h.digest.Write(append(strconv.AppendInt(header, size, 10), 0))
}

// Write adds content. It never fails.
func (h *Hasher) Write(p []byte) (int, error) { return h.digest.Write(p) }

// Sum returns the name of the object, or ErrCollision.
func (h *Hasher) Sum() (ID, error) {
	sum, collides := h.digest.CollisionResistantSum(h.scratch[:0])
	if collides {
		return ID{}, ErrCollision
	}
	return SHA1.ID(sum), nil
}

var hashers = sync.Pool{New: func() any { return new(Hasher) }}

// Hash returns the name of an object, or ErrCollision.
func Hash(t Type, data []byte) (ID, error) {
	h := hashers.Get().(*Hasher)
	defer hashers.Put(h)
	h.Reset(t, int64(len(data)))
	_, _ = h.Write(data)
	return h.Sum()
}
