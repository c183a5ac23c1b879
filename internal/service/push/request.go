package push

import (
	"context"
	"io"
	"iter"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Request is one push, from a caller who may write to the refs that it names.
type Request struct {
	Repo *cluster.Repo
	// Pusher is the name of the caller's token, and User the name that they gave with it.
	Pusher, User string
	// Owner, if set, becomes an owner of each ref that the push moves.
	Owner refdb.Owner
	// Credential is the record of that token, and Admin says that it is an administrator's.
	Credential auth.Issue
	Admin      bool
	Commands   []protocol.Update
	// Pack is a pack that is all in memory. Upload is one that is still arriving, at its sender's pace,
	// and is not read unless some ref may need it. Both are nil if no pack was sent.
	Pack   []byte
	Upload io.Reader
	// Received, if not nil, is called when the last of the pack has been read.
	Received func()

	// Options is as in a refdb.Record.
	Options string
	// CreateOnly refuses refs that exist.
	CreateOnly bool
	// FastForwardsUnshown lets a fleet's zero old id move a branch of its own (admitUnshown). Otherwise it only creates.
	FastForwardsUnshown bool
	// ChoosesTrunk says that the caller will make one of the pushed branches trunk, if the repository has none yet.
	ChoosesTrunk bool
	// These are empty in a plain push (modes.go, queue.go).
	Import
	Undo
	Rename
	Merges

	// Visibility is nil unless the commands come from Git, which chose them by what it was shown.
	Visibility Visibility
	// Nearby, if not nil, names refs that the caller was shown, and so may have left objects out for.
	Nearby func(context.Context) []string
	// Owned, if not nil, names all the caller's own refs, of which Nearby has only the latest. They may be very many.
	Owned func(context.Context) []string
	// Lister, if not nil, has the listed refs, which the caller may have been shown as well.
	Lister Lister
	// MayCreate, if not nil, is asked before each ref is created, with a context that ends after the swap.
	// Its error is the message of a refusal.
	MayCreate func(ctx context.Context, ref string) error
	// Scope, if set, is a prefix below which the caller was shown every ref. They may be very many.
	Scope string
	// Recheck, if not nil, is called before each swap. It returns a state of the catalog that is at least at
	// revision watermark, or fails if the caller's credential no longer stands in it.
	Recheck func(ctx context.Context, watermark int64) (*cluster.State, error)
	// Waited, if not nil, says how long ago the caller sent the request (late.go).
	Waited func() time.Duration
	// AwaitService, if not nil, is called before the operator's service is, so that the caller can give up what others need.
	AwaitService func(context.Context) error
	// Quota, if not nil, is charged for each pack that the push stores.
	Quota Quota
	// PayForCopies, if not nil, is asked to take over the cost of what the push has copied from other lines, each time that
	// the budget has no more bytes to write. Its error ends the push.
	PayForCopies func(bytes int64) error
	// Resent, if not nil, is told how much of a pack that was accepted came with no new commit.
	Resent func(objects, bytes int64)
}

// Permit is the refdb.Permit of the caller's writes that move no ref.
func (r Request) Permit(ctx context.Context, watermark int64) (revision int64, _ error) {
	state, err := r.Recheck(ctx, watermark)
	if err != nil {
		return 0, err
	}
	if repo := state.RepoByID(r.Repo.ID); !repo.Served() || repo.Name != r.Repo.Name {
		return 0, refuse(Policy, "the repository no longer exists")
	}
	return state.Revision, nil
}

// Visibility says what a caller's advertisements have.
type Visibility interface {
	// Lists reports whether a ref is listed to everyone, or by the caller's URL.
	Lists(ref string) bool
	// Strict reports whether the caller was shown all of these refs that exist, so that a zero old id means "create".
	Strict(ctx context.Context, refs []string) bool
	// Shows reports whether an advertisement would now have a ref, which exists.
	Shows(ctx context.Context, ref string) bool
	// ShowsWith reports whether every advertisement that has a ref has its twin too.
	ShowsWith(ctx context.Context, ref, twin string) bool
	// Shared reports whether the caller's credential is declared to be a fleet's, whose clients cannot each be shown their branch.
	Shared() bool
}

// A Quota bounds what a caller's pushes store, which may be far more than they send. It must be safe for concurrent use.
type Quota interface {
	// MayStore fails once the caller has passed the quota.
	MayStore() error
	// Stored counts bytes, whether or not they fit.
	Stored(bytes int64)
}

// Result is what became of one ref.
type Result struct {
	Ref string
	// Old is the tip that New replaced. They are equal if the ref was already where it was asked to be.
	Old, New object.ID
	// Queued is set if nothing has landed yet, and the change waits for checks. It is the ref that keeps New meanwhile.
	Queued string
	// Note is lines for the pusher, on what else the merge queue did.
	Note string
	// Err is a *Refusal if the change is at fault, and wraps refstore.ErrUnknown if it may have been
	// applied. Any other error is a failure of the server, which changed nothing.
	Err error
}

// A Lister yields the refs that a repository's policy lists, as far as their shards are up.
type Lister interface {
	ListedRefs(context.Context, *cluster.Repo) iter.Seq2[refdb.Tip, error]
	// Unlisted returns the prefixes that the same policy leaves out.
	Unlisted(*cluster.Repo) []cluster.Unlisted
}
