package advertise

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
)

// A pull in a single-branch clone of release sends the same request as a fetch of release and release*. The glob needs every
// ref that begins so. The pull ignores them, and must neither need every shard nor cost more with more branches (I7).
//
// So both are shown those refs if they are few and can be read. Otherwise both are shown a canary. The pull ignores that
// too, and the glob asks for its id, which is refused.

// maxBelowUpstream is the most refs that are scanned for a request that may be a pull.
const maxBelowUpstream = 128

// CanaryID is the id of the canary in a fetch's listing. No object has it.
var CanaryID = object.ID([]byte(canaryName))

// formerKey names a set of the unlisted refs that a user name has pushed, and whose hints have been removed. A clone may still
// have one as its upstream. No advertisement reads their tips.
func (b *notebook) formerKey() index.Key {
	key := b.keys[namedPushed]
	key.Name += " formerly"
	return key
}

// formerNames returns the entries that take the place of some hints.
func (v *Lister) formerNames(c Caller, hints []index.Entry) (entries []index.Entry) {
	b := v.notebookOf(c)
	for _, e := range hints {
		wasPushed := e.Key == b.keys[ownPushed] && slices.Equal(e.Value, asOwner)
		if wasPushed && v.stateOf(c.Repo).hidesAny(e.Member) {
			entries = append(entries, index.Entry{Key: b.formerKey(), Member: e.Member, Stamp: e.Stamp, TTL: noteTTL})
		}
	}
	return entries
}

// isUpstream decides on a last prefix that could as well be a glob's, if that would list unlisted refs. It takes one for an upstream
// only if the caller has pushed or fetched exactly that name. If the index cannot tell, it stays a glob, and is answered in full.
func (v *Lister) isUpstream(ctx context.Context, c Caller, s *repoState, prefix string) bool {
	if prefix == "" || !s.hidesAny(prefix) || c.Lists(prefix) {
		return false
	}
	b := v.notebookOf(c)
	used, _ := v.index.GetTagged(ctx, index.FromAll, maxNotes, append(b.keys[:namedServed:namedServed], b.formerKey())...)
	return slices.ContainsFunc(used, func(e index.Entry) bool { return e.Member == prefix })
}

// belowUpstream returns the refs whose names begin with an upstream's, and a canary if there may be more.
func (v *Lister) belowUpstream(
	ctx context.Context, s *repoState, prefix string, long func(context.Context) error,
) (tips []refdb.Tip, err error) {
	up, stop := whileUp(ctx, v.lacksAShard)
	defer stop()
	switch {
	case v.lacksAShard():
		err = ErrIncomplete
	case !s.hidesAny(prefix):
		tips, err = v.listedBelow(up, s, prefix, long)
	case v.hasFewShards():
		tips, err = v.fewBelow(up, s, prefix)
	default:
		err = ErrTooMany
	}
	isCutShort := errors.Is(err, context.Canceled) || errors.Is(err, ErrIncomplete) || errors.Is(err, ErrTooMany)
	if isCutShort {
		return append(tips, refdb.Tip{Ref: prefix + "-" + canaryName, ID: CanaryID}), ctx.Err()
	}
	return tips, err
}

// listedBelow takes the refs with a prefix from the node's listing.
func (v *Lister) listedBelow(
	ctx context.Context, s *repoState, prefix string, long func(context.Context) error,
) (tips []refdb.Tip, _ error) {
	listed, err := waitLong(ctx, v.refresh(s), long)
	if err != nil {
		return nil, err
	}
	_, rest := split(listed.runs(branches), prefix)
	runs, _ := split(rest, refstore.Below(prefix).End)
	for _, run := range runs {
		tips = append(tips, run.Tips...)
	}
	return tips, nil
}

// fewBelow scans every shard for the first few refs with a prefix. It returns those that it has with any error.
func (v *Lister) fewBelow(ctx context.Context, s *repoState, prefix string) (tips []refdb.Tip, _ error) {
	for tip, err := range v.refDB.List(ctx, refstore.Range{Repo: s.ID, Prefix: prefix, Limit: maxBelowUpstream + 1}) {
		if err != nil {
			return tips, incomplete(err)
		}
		if len(tips) == maxBelowUpstream {
			return tips, ErrTooMany
		}
		tips = append(tips, tip)
	}
	return tips, nil
}
