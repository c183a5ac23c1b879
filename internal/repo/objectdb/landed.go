package objectdb

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

// A root lists the pushed commits that the merge queue made it from. No clone knows those, so the index has a second
// copy of the list. It is for whoever stores the commit again from a clone's bytes: a push to another ref, or a mend.

// CopyZone is the committer's time zone in a commit that the merge queue made from another. In RFC 5322 it means UTC, with the
// local zone unknown, and Git itself never writes it. It only spares other commits a lookup, so nothing is gained by forging it.
const CopyZone = "-0000"

// MayBeCopy reports whether a commit, or its headers, has the CopyZone.
func MayBeCopy(commit []byte) bool {
	_, committer, _ := bytes.Cut(commit, []byte("\ncommitter "))
	committer, _, _ = bytes.Cut(committer, []byte("\n"))
	return bytes.HasSuffix(committer, []byte(CopyZone))
}

// LandedEntry says that the merge queue made a commit from a pushed one.
func LandedEntry(repo cluster.RepoID, made, pushed object.ID, now time.Time) index.Entry {
	return index.Entry{Key: landedKey(repo, made), Member: string(pushed[:]), Stamp: now}
}

func landedKey(repo cluster.RepoID, made object.ID) index.Key {
	return index.Key{Kind: index.KindLanded, Repo: repo, Name: string(made[:])}
}

// lookupsAtOnce bounds the calls to the index that RecallLanded has under way.
const lookupsAtOnce = 64

const quorumWait, quorumPause = 5 * time.Second, 200 * time.Millisecond

// RecallLanded gives each root that has none the pushed commits that the index names for it. Without those the queue
// would land a change again, or take an edit that undoes one for no change at all.
func (s *Store) RecallLanded(ctx context.Context, repo cluster.RepoID, roots []*pack.Root) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for _, root := range roots {
		if len(root.Landed) > 0 {
			continue
		}
		lookups.Go(func() (err error) {
			defer panics.Catch(&err)
			entries, err := s.landedEntries(ctx, landedKey(repo, root.ID))
			for _, e := range entries {
				var id object.ID
				copy(id[:], e.Member)
				root.Landed = append(root.Landed, id)
			}
			return err
		})
	}
	return lookups.Wait()
}

// landedEntries waits a while for a quorum, which takes a moment after nodes have started.
func (s *Store) landedEntries(ctx context.Context, key index.Key) ([]index.Entry, error) {
	for began := time.Now(); ; {
		entries, err := s.Index.Get(ctx, key, index.MaxMembers)
		if !errors.Is(err, index.ErrIncomplete) || time.Since(began) > quorumWait || !wait.For(ctx, quorumPause) {
			return entries, err
		}
	}
}
