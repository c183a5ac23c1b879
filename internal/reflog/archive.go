package reflog

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
)

const (
	// A set of hints is bounded, and trunk would fill one in hours. So the trails of a long line go
	// into pages of pagePositions positions, and the ref's own set names the pages.
	pagePositions = 4096

	savePatience = 500 * time.Millisecond
)

func archiveKey(repo cluster.RepoID, ref string) hint.Key {
	return hint.Key{Kind: hint.KindLog, Repo: repo, Name: ref}
}

func pageKey(ref hint.Key, page string) hint.Key {
	ref.Name += "\x00" + page
	return ref
}

// Archive returns the hints that put a record's trail in the archive. They may be saved any number of
// times, by anyone, and replace those of the same trail when it was shorter.
func Archive(repo *cluster.Repo, r *ledger.Record) []hint.Hint {
	t, _ := decodeTrail(r.Trail)
	if len(t.entries) == 0 || !kept(repo) {
		return nil
	}
	saved := hint.Hint{
		Key: archiveKey(repo.ID, r.Ref()), Member: strconv.FormatInt(t.entries[0].Time.UnixMicro(), 36), Value: r.Trail,
		Stamp: t.entries[len(t.entries)-1].Time, TTL: repo.LogRetention,
	}
	if r.Line.Len() < pagePositions {
		return []hint.Hint{saved}
	}
	page := saved
	page.Member, page.Value = fmt.Sprintf("%v/%d", r.Line.ID, r.Line.Len()/pagePositions), nil
	saved.Key = pageKey(page.Key, page.Member)
	return []hint.Hint{saved, page}
}

// addArchive reads the trails of a set, and of those of its pages that may matter.
func (s *selection) addArchive(ctx context.Context, hints hint.Store, key hint.Key) error {
	members, err := hints.Get(ctx, key, hint.MaxMembers)
	for i := 0; i < len(members) && err == nil; i++ {
		// A page is stamped with its latest entry, and adds nothing older than the member after it.
		var first time.Time
		if i+1 < len(members) {
			first = members[i+1].Stamp
		}
		if m := members[i]; len(m.Value) > 0 {
			_, err = s.add(m.Value)
		} else if s.wants(first, m.Stamp) {
			err = s.addArchive(ctx, hints, pageKey(key, m.Member))
		}
	}
	return err
}

// Saving is a trail on its way to the archive.
type Saving struct {
	trail []byte
	done  chan struct{}
	err   error
}

// SaveIfLong starts to archive the trail of a ref that is about to move, so that the move may leave it
// behind. It returns nil, as it mostly does, if the trail is short.
func SaveIfLong(ctx context.Context, hints hint.Store, repo *cluster.Repo, r *ledger.Record) *Saving {
	if _, moves, _ := openTrail(r.Trail); moves < longMoves {
		return nil
	}
	s := &Saving{trail: r.Trail, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		ctx, cancel := context.WithTimeout(ctx, savePatience)
		defer cancel()
		s.err = hints.Put(ctx, Archive(repo, r)...)
	}()
	return s
}

// Wait reports, once that is known, whether the trail reached the archive.
func (s *Saving) Wait() bool { return s != nil && s.saved(s.trail, true) }

// Saved stands for a trail that another node has put in the archive.
func Saved(trail []byte) *Saving {
	s := &Saving{trail: trail, done: make(chan struct{})}
	close(s.done)
	return s
}

// saved reports whether a trail is known to be in the archive.
func (s *Saving) saved(trail []byte, wait bool) bool {
	if s == nil || !bytes.Equal(s.trail, trail) {
		return false
	}
	if wait {
		<-s.done
	}
	select {
	case <-s.done:
		return s.err == nil
	default:
		return false
	}
}
