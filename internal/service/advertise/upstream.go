package advertise

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

// A pull in a single-branch clone of release sends the same request as a fetch of release and release*. The glob needs every
// ref that begins so. The pull ignores them, and must neither need every shard nor cost more with more branches (I7).
//
// So both are shown those refs if they are few and can be read. Otherwise both are shown a canary. The pull ignores that
// too, and the glob asks for its id, which is refused.
//
// An upstream that has been deleted, or that a clone of another branch has, looks like any last glob. It is answered as one, unless
// the caller has used that very name and the glob would not be narrow.

// maxBelowUpstream is the most refs that are scanned for a request that may be a pull.
const maxBelowUpstream = 128

// CanaryID is the id of the canary in a fetch's listing. No object has it.
func CanaryID(f object.Format) object.ID { return f.Fill(canaryName) }

// hasUsed reports whether a prefix is the whole name of a ref that the caller has pushed or named, and so may be their upstream.
// If that cannot be told, the prefix passes for a glob, which only lists more.
func (v *Lister) hasUsed(ctx context.Context, c Caller, prefix string) bool {
	if slices.Contains(membersOf(v.cache.Get(ctx, c.ownKey(cache.KindCreated))[0]), prefix) {
		return true
	}
	r, err := v.refDB.Read(ctx, c.Repo.ID, prefix)
	if err == nil && slices.ContainsFunc(owners.Of(r), func(o refdb.Owner) bool { return o.Person == c.Who.Person() }) {
		return true
	}
	found, _ := v.recall(ctx, c, c.everyName())
	return hasName(found.Names, prefix)
}

// isCrowded reports whether more refs begin with a prefix than a narrow glob matches.
func (v *Lister) isCrowded(ctx context.Context, s *repoState, prefix string) bool {
	_, err := v.fewBelow(ctx, s, prefix, keptNames)
	return errors.Is(err, ErrTooMany)
}

// belowUpstream returns the refs whose names begin with an upstream's, and a canary if there may be more.
func (v *Lister) belowUpstream(ctx context.Context, s *repoState, prefix string) (tips []refdb.Tip, err error) {
	up, stop := v.whileUp(ctx)
	defer stop()
	switch {
	case up.Err() != nil:
		err = ErrIncomplete
	case !s.hidesAny(prefix):
		var listed refreshed
		if listed, err = v.refresh(s).Wait(up); err == nil {
			tips = listed.below(prefix, s.ceiling)
		}
	case v.hasFewShards():
		tips, err = v.fewBelow(up, s, prefix, maxBelowUpstream)
	default:
		err = ErrTooMany
	}
	isCutShort := errors.Is(err, context.Canceled) || errors.Is(err, ErrIncomplete) || errors.Is(err, ErrTooMany)
	if isCutShort {
		return append(tips, refdb.Tip{Ref: prefix + "-" + canaryName, ID: CanaryID(s.ObjectFormat)}), ctx.Err()
	}
	return tips, err
}

// fewBelow scans every shard for the first few refs with a prefix. It returns those that it has with any error.
func (v *Lister) fewBelow(ctx context.Context, s *repoState, prefix string, most int) ([]refdb.Tip, error) {
	tips, err := v.list(ctx, refstore.Range{Repo: s.ID, Prefix: prefix, Limit: most + 1})
	if err != nil {
		return tips, incomplete(err)
	} else if len(tips) > most {
		return tips[:most], ErrTooMany
	}
	return tips, nil
}
