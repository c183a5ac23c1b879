// Package names repairs the names of refs after a disaster recovery.
//
// A recovery takes one shard back in time. So it may lose the marker of a directory. And it may undo the deletion of x, though
// another shard has x/y by now, and Git cannot clone the two. No record says which of them came back, so the likelier is
// renamed, and a wrong choice loses nothing. Until then gateways refuse any listing that would have both.
package names

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// RecoveredPrefix is the namespace of the refs that have been set aside so.
	RecoveredPrefix = "refs/recovered/"
	// recoveryPusher is who the ref log says did it.
	recoveryPusher = "recovery"
	// maxRecoveredBytes is how much of its old name such a ref keeps. With an object id, that is about as long as a file's name may be.
	maxRecoveredBytes = 200
)

var errRace = &push.Refusal{Reason: push.Stale, Message: "the refs or their policy changed meanwhile"}

// Repairer repairs names by ordinary pushes.
type Repairer struct {
	Store   *objectdb.Store
	Pusher  *push.Pusher
	Catalog cluster.Source
}

// Repair restores a repository's markers, and sets aside one of any two refs x and x/y. It returns the pairs that only an operator
// can part, and fails only if it is worth calling again. A pair that has to wait, as for a bucket that is down, holds up no other.
func (s Repairer) Repair(ctx context.Context, repo *cluster.Repo) (left []cluster.Clash, failure error) {
	if err := s.Store.RefDB.RestoreMarkers(ctx, repo.ID); err != nil {
		return nil, err
	}
	for again := true; again; { // A pass pairs a ref with only one of its directories.
		again, left, failure = false, nil, nil
		var names refdb.Clashes
		for tip, err := range s.Store.RefDB.ScanTips(ctx, repo.ID) {
			if err != nil {
				return nil, err
			}
			directory := names.Add(tip.Ref)
			if directory == "" {
				continue
			}
			parted, err := s.part(ctx, repo, directory, tip.Ref)
			switch {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case isPassing(err):
				failure = err
			case err != nil:
				left = append(left, cluster.Clash{Repo: repo.Name, Ref: tip.Ref, Tip: tip.ID.String(), With: directory, Why: fmt.Sprintf("%.200v", err)})
			}
			again = again || parted
		}
	}
	return left, failure
}

// isPassing reports whether a change failed only for a race or an outage.
func isPassing(err error) bool {
	if refusal, ok := errors.AsType[*push.Refusal](err); ok {
		return refusal.Reason == push.Stale || refusal.Reason == push.Busy
	}
	passing := []error{refstore.ErrUnavailable, refstore.ErrUnknown, refdb.ErrOutdated, packstore.ErrUnavailable}
	return slices.ContainsFunc(passing, func(target error) bool { return errors.Is(err, target) })
}

// part sets aside the older of two refs, or the other if the older may not be deleted. It does so only if both existed at one
// moment, which a scan does not show.
func (s Repairer) part(ctx context.Context, repo *cluster.Repo, directory, ref string) (parted bool, err error) {
	var seen [3]*refdb.Record
	for i, name := range [...]string{directory, ref, directory} {
		if seen[i], err = s.Store.RefDB.Read(ctx, repo.ID, name); err != nil || !seen[i].Exists() {
			return false, err
		}
	}
	if seen[0].Line.ID != seen[2].Line.ID {
		return false, errRace
	}
	aside, kept := seen[2], seen[1]
	if kept.Time.Before(aside.Time) {
		aside, kept = kept, aside
	}
	if !maySetAside(repo, aside.Ref()) {
		aside, kept = kept, aside
	}
	if !maySetAside(repo, aside.Ref()) {
		return false, errors.New("both are protected")
	}
	req := push.Request{
		Repo: repo, Pusher: recoveryPusher, Admin: true, Import: push.Import{Lenient: true}, Rename: push.Rename{SetsAside: true},
		Nearby: func(context.Context) []string { return []string{aside.Ref()} },
		// The copy may take long, and meanwhile someone may protect the one ref or delete the other.
		Recheck: func(ctx context.Context, watermark int64) (*cluster.State, error) {
			other, err := s.Store.RefDB.Read(ctx, repo.ID, kept.Ref())
			if err != nil {
				return nil, err
			}
			state := s.Catalog.State()
			now := state.Repos.Get(repo.Name)
			stillAllowed := state.Revision >= watermark && now != nil && maySetAside(now, aside.Ref())
			if !other.Exists() || !stillAllowed {
				return nil, errRace
			}
			return state, nil
		},
	}
	apply := func(u protocol.Update) error {
		req.Commands, req.CreateOnly = []protocol.Update{u}, u.Old.IsZero() // A name that is taken is no race.
		return s.Pusher.Push(ctx, req)[0].Err
	}
	copied := protocol.Update{Ref: recoveredName(aside.Ref(), aside.Tip.String()), New: aside.Tip}
	err = apply(copied)
	if err != nil && !isPassing(err) { // Anyone who may push can take that name, or make it a directory.
		if copied.Ref, err = s.spareName(ctx, aside); err == nil {
			err = apply(copied)
		}
	}
	if err == nil {
		err = apply(protocol.Update{Ref: aside.Ref(), Old: aside.Tip})
	}
	if err != nil {
		return false, err
	}
	slog.Warn("a recovery left two refs that Git cannot clone together, so one has been renamed",
		"repo", repo.Name, "ref", aside.Ref(), "to", copied.Ref, "kept", kept.Ref())
	return true, nil
}

// spareName returns the name of the copy of a ref that an earlier try has left, or else a name that no one can have taken.
func (s Repairer) spareName(ctx context.Context, aside *refdb.Record) (string, error) {
	for r, err := range s.Store.RefDB.Records(ctx, refstore.Range{Repo: aside.Key.Repo, Prefix: recoveredName(aside.Ref(), "")}) {
		if err != nil {
			return "", err
		}
		if r.Tip == aside.Tip && r.Pusher == recoveryPusher+":" {
			return r.Ref(), nil
		}
	}
	return recoveredName(aside.Ref(), rand.Text()), nil
}

func maySetAside(repo *cluster.Repo, ref string) bool {
	return ref != repo.Trunk && !repo.RuleFor(ref).NoDelete && push.MayPush(repo, ref, recoveryPusher) == nil
}

// recoveredName has no directories, so that it cannot clash in its turn.
func recoveredName(ref, ending string) string {
	name := strings.ReplaceAll(strings.TrimPrefix(ref, "refs/"), "/", "-")
	return RecoveredPrefix + strings.ToValidUTF8(name[:min(len(name), maxRecoveredBytes)], "") + "-" + ending
}
