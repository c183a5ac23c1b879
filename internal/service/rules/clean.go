package rules

import (
	"context"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

// CleanBlobs remembers up to maxCleanBlobs, each of minCleanBytes or more (I7).
const maxCleanBlobs, minCleanBytes = 1 << 14, 4 << 10

// CleanBlobs remembers, for one push, the files that have no secret at all, so that none is searched twice. One whose
// secret was merely old may be new in another commit. It is safe for concurrent use.
type CleanBlobs struct {
	mu   sync.Mutex
	byID map[object.ID]*searched
}

// searched is locked during the search, for which the other refs of the push wait.
type searched struct {
	sync.Mutex
	isClean bool
}

// Add takes what IDs returned for an earlier judgement of the same change.
func (c *CleanBlobs) Add(ids []object.ID) {
	for _, id := range ids {
		c.entry(id).isClean = true
	}
}

// IDs lists the files. No judgement may be under way.
func (c *CleanBlobs) IDs() (ids []object.ID) {
	for id, s := range c.byID {
		if s.isClean {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *CleanBlobs) entry(id object.ID) *searched {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byID == nil {
		c.byID = map[object.ID]*searched{}
	}
	s := c.byID[id]
	if s == nil {
		if s = new(searched); len(c.byID) < maxCleanBlobs {
			c.byID[id] = s
		}
	}
	return s
}

// isClean reports whether a file is known to have no secret at all.
func (j *judgement) isClean(ctx context.Context, id object.ID, size int64) (bool, error) {
	s := new(searched)
	if j.Clean != nil && size >= minCleanBytes {
		s = j.Clean.entry(id)
	}
	s.Lock()
	defer s.Unlock()
	if s.isClean || size > maxScannedBytes {
		return s.isClean, nil
	}
	data, err := j.Objects.Hold(ctx, id)
	if err != nil {
		return false, err
	}
	defer budget.Release(ctx, len(data))
	found, err := findSecret(ctx, data, 0)
	s.isClean = err == nil && found.name == ""
	return s.isClean, err
}
