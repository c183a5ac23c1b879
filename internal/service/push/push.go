// Package push applies pushes. Each ref of a push goes through three steps, which apply repeats if
// something moves meanwhile:
//
//	precheck.go  apply policy, and turn away what is stale before its pack is decoded
//	build.go     make the pack that the ref lacks, here or at the branch's owner (forward.go)
//	commit.go    swap the ref's record (I3)
//
// A build is, in order:
//
//	incoming.go  check the pack, and resolve its deltas against stored objects
//	graph.go     find which of the pushed commits are new, and whether this is a fast-forward
//	plan.go      choose the line, and give each new commit its position, needs and covers
//	closure.go   prove that each new commit is complete, at a cost set by the change (I1)
//	checkout.go  refuse a new commit that Git would refuse, or could not check out
//	encode.go    write what is new and reachable as one pack, copying entries where it can
//
// borrow.go decides, for the plan, between borrowing a stored commit and copying it. A push of many objects
// takes the same steps, with help from bulk.go and drafts.go.
//
// Nothing is visible before the commit, so a push that stops anywhere changes nothing.
package push

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// maxParallelRefs is how many refs of one push are applied at once.
	maxParallelRefs = 32
	// swapWorkBytes is what it costs the cluster to change one ref.
	swapWorkBytes = 128 * budget.StepBytes
	// maxAttempts bounds how often one ref's change is built, while things move under it.
	maxAttempts = 8
)

// Config holds a Pusher's limits.
type Config struct {
	Limits packfile.Limits
	// ScratchDir is where large packs wait while they are checked.
	ScratchDir string
	// Forwarder, if not nil, shares the work of building with other gateways.
	Forwarder *forward.Forwarder
}

// Pusher applies pushes. It is safe for concurrent use.
type Pusher struct {
	store  *objectdb.Store
	config Config
	locks  refLocks
}

// New returns a Pusher.
func New(store *objectdb.Store, config Config) *Pusher {
	if config.Limits == (packfile.Limits{}) {
		config.Limits = packfile.DefaultLimits
	}
	s := &Pusher{store: store, config: config}
	config.Forwarder.Serve(methodBuild, s.serveBuild)
	return s
}

// Request is one push, from a caller who may write to the refs that it names.
type Request struct {
	Repo *cluster.Repo
	// Pusher is the name of the caller's token, and User the name that they gave with it.
	Pusher, User string
	Commands     []protocol.Update
	// Pack is a pack that is all in memory. Upload is one that is still arriving, at its sender's pace,
	// and is not read unless some ref may need it. Both are nil if no pack was sent.
	Pack   []byte
	Upload io.Reader
	// Received, if not nil, is called when the last of the pack has been read.
	Received func()

	// CreateOnly refuses refs that exist.
	CreateOnly bool
	// Lenient accepts the malformed objects of old histories, so long as Git can read them.
	Lenient bool
	// Landed is set by the merge queue, and maps each commit that it made to those that were pushed.
	Landed map[object.ID][]object.ID
	// Steps is set by the merge queue too, to the changes that come before Pusher's own.
	Steps []Step
	// Known is the merge queue's as well: objects of Pack that it has hashed already.
	Known []packfile.Known

	// Strict reports whether the caller was shown every ref, so that a zero old id means "create".
	// If it is nil they were.
	Strict func(context.Context) bool
	// Nearby, if not nil, names refs that the caller was shown, and so may have left objects out for.
	Nearby func(context.Context) []string
	// Scope, if set, is a prefix below which the caller was shown every ref. They may be very many.
	Scope string
	// Recheck, if not nil, is called before each swap. It returns a state of the catalog that is at least at
	// revision watermark, or fails if the caller's credential no longer stands in it.
	Recheck func(ctx context.Context, watermark int64) (*cluster.State, error)
	// IndexEntries, if not nil, gives index entries to save along with the change to a ref.
	IndexEntries func(ref string) []index.Entry
	// Resent, if not nil, is told how much of a pack that was accepted came with no new commit.
	Resent func(objects, bytes int64)
}

// A Step is one change of several that land together. The ref's log shows it as an update of its own.
type Step struct {
	Tip          object.ID
	Pusher, User string
}

// Result is what became of one ref.
type Result struct {
	Ref string
	// Old is the tip that New replaced. They are equal if the ref was already where it was asked to be.
	Old, New object.ID
	// Err is a *Refusal if the change is at fault, and wraps refstore.ErrUnknown if it may have been
	// applied. Any other error is a failure of the server, which changed nothing.
	Err error
}

// push is a Request on its way.
type push struct {
	Request
	store    *objectdb.Store
	pusher   *Pusher
	incoming *incoming
	// forwarded is set at a branch's owner, which only builds.
	forwarded bool
	// locked is the ref whose lock the push has, if it has one.
	locked *refstore.Key
	// copiedBytes counts what its refs have set out to copy from private lines.
	copiedBytes atomic.Int64
	// unneeded and unneededBytes count the objects of the pack, less those that new commits have been found to add.
	unneeded, unneededBytes atomic.Int64
}

func (s *Pusher) begin(req Request) *push {
	return &push{Request: req, store: s.store, pusher: s, incoming: &incoming{}}
}

// alone reports whether the push is the usual kind: one ref, and at most a pack that is all in memory.
func (p *push) alone() bool { return len(p.Commands) == 1 && p.Upload == nil }

// update is one ref's part of a push.
type update struct {
	protocol.Update
	// current is the ref's record, as last read. It is nil if the precheck left the read to the build.
	current *refdb.Record
	// optimistic is set for the first attempt of a push that is alone. That attempt saves three trips: it builds
	// on a local read, at the branch's owner, and commits its pack early. Any later one takes the plain path.
	optimistic bool
	// claimed, if not nil, waits for the ref's directories to be claimed.
	claimed func()
	// finished is set once err is final.
	finished bool
	err     error
}

func (u *update) finish(err error) { u.finished, u.err = true, err }

// Push applies each command on its own, and returns a Result for each, in order.
func (s *Pusher) Push(ctx context.Context, req Request) []Result {
	p := s.begin(req)
	defer p.close()
	updates := make([]*update, len(req.Commands))
	for i, command := range req.Commands {
		updates[i] = &update{Update: command}
	}

	p.precheck(ctx, updates)
	p.applyAll(ctx, unfinished(updates))

	results := make([]Result, len(updates))
	for i, u := range updates {
		results[i] = Result{Ref: u.Ref, Old: u.Old, New: u.New, Err: refuseInvalid(u.err)}
		if u.current != nil {
			results[i].Old = u.current.Tip
		}
		count(results[i].Err)
	}
	if !slices.ContainsFunc(results, func(r Result) bool { return r.Err != nil }) {
		p.reportResent()
	}
	return results
}

func (p *push) reportResent() {
	objects := p.unneeded.Load()
	if objects <= 0 {
		return
	}
	resentObjects.Add(float64(objects))
	if p.Resent != nil {
		p.Resent(objects, p.unneededBytes.Load())
	}
}

func unfinished(updates []*update) []*update {
	return slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return u.finished })
}

// applyAll applies several refs so that history which they share is stored once: trunk goes first,
// then one at a time the refs that bring new commits, then one ref for each other tip, then the rest.
// Deletions go before all of these, so that one push can replace x/y with x.
func (p *push) applyAll(ctx context.Context, updates []*update) {
	if len(updates) == 1 {
		p.apply(ctx, updates[0])
	}
	if len(updates) <= 1 {
		return
	}
	p.incoming.placed = map[object.ID]*line.Line{}
	if err := p.receive(ctx, updates[0].current.Line); err != nil {
		for _, u := range updates {
			u.finish(err)
		}
	}
	begun := map[object.ID]bool{}
	firstAtItsTip := func(u *update) bool {
		first := !begun[u.New]
		begun[u.New] = true
		return first
	}
	phases := []struct {
		selects  func(u *update) bool
		parallel bool
	}{
		{func(u *update) bool { return u.New.IsZero() }, true},
		{func(u *update) bool { return u.Ref == p.Repo.Trunk }, false},
		{func(u *update) bool { return strings.HasPrefix(u.Ref, headsPrefix) && p.incoming.brings(u.New) }, false},
		{func(u *update) bool { return p.incoming.brings(u.New) }, false},
		{firstAtItsTip, true},
		{func(*update) bool { return true }, true},
	}
	for _, phase := range phases {
		var group errgroup.Group
		group.SetLimit(maxParallelRefs)
		for _, u := range unfinished(updates) {
			switch {
			case !phase.selects(u):
			case phase.parallel:
				group.Go(func() error { p.apply(ctx, u); return nil })
			default:
				p.apply(ctx, u)
			}
		}
		_ = group.Wait() // each update has its own error
	}
}

// apply builds and commits one update. If the ref or what the change rests on moves meanwhile, it starts again
// from fresh records, which is also how a loser learns that it is stale.
func (p *push) apply(ctx context.Context, u *update) {
	if err := budget.Work(ctx, swapWorkBytes); err != nil {
		u.finish(err)
	}
	for attempt := 1; !u.finished; attempt++ {
		reader := p.store.NewReader(p.Repo)
		err := panics.Guard(func() error {
			var b build
			defer b.close()
			if err := p.build(ctx, reader, u, &b); err != nil {
				return err
			}
			return p.commit(ctx, u, &b)
		})
		switch {
		case errors.Is(err, packstore.ErrGone), errors.Is(err, refdb.ErrOutdated):
			reader.Restart() // This node's copies of the records that the build read are out of date.
		case errors.Is(err, refdb.ErrMoved), errors.Is(err, refstore.ErrUnmet), errors.Is(err, errPlainPath):
			// Nothing was written, and another attempt may do better.
		default:
			u.finish(err)
			return
		}
		u.optimistic = false
		p.readAndCompare(ctx, []*update{u})
		if !u.finished && attempt == maxAttempts {
			u.finish(err)
		}
	}
}
