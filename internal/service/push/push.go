// Package push is the server's side of "git push": what git-receive-pack does once the commands are parsed.
//
// An update that it acknowledges is durable (I2), connected (I1), allowed by the repository's rules, and was
// applied at one commit point (I3). Nothing is visible before that point, so a push that stops earlier changes
// nothing. The refs of one push succeed or fail on their own.
//
// Start at [Pusher.Push], below. Each ref goes through three steps, which apply repeats if something moves
// meanwhile:
//
//	precheck.go  apply policy, take the ref's lock (lock.go), and turn away what is stale before its pack is decoded
//	build.go     make the pack that the ref lacks
//	commit.go    swap the ref's record
//
// In a large cluster the last two are first tried at the leader of the ref's shard (forward.go).
//
// A build is, in order:
//
//	incoming.go      check the pack, and resolve its thin deltas (thin.go) against what is stored (stored.go)
//	graph.go         find which of the pushed commits are new, and whether this is a fast-forward
//	rules.go         apply any rules on content to the commits that the ref gains (history.go)
//	plan.go          choose the line, and give each new commit its position, needs and covers
//	borrow.go        decide between borrowing a stored commit and copying it
//	connectivity.go  check that each new commit is complete, at a cost set by the change
//	checkout.go      refuse a new commit that Git would refuse, or could not check out
//	encode.go        write what is new and reachable as one pack, copying entries where it can
//
// The rest can wait for a second reading. many.go orders a push of several refs. bulk.go and prefetch.go speed up
// a push of many objects. extract.go and queue.go serve the merge queue, and modes.go imports, restores and renames.
// rebuild.go gives a ref a new line. So does salvage.go, for a ref that rests on lost packs.
// namesakes.go and twin.go keep Git from taking one ref for another.
//
// # From the socket to the disk
//
// This package is the middle of a small push's way. In all, that is:
//
//	support/express                 server.go    accepts the connection, and parses the request
//	server/gateway                  http.go      routes it; access.go learns who is calling, within wrapper.go
//	                                receive.go   reads the commands, and at the end writes the report
//	                                change.go    checks the credential's rights, and waits for permits
//	service/push                    push.go      prechecks, builds and commits each ref
//	repo/refdb                      update.go    makes one transaction of the new record, with the pack as its sideload
//	store/refstore/shards           swap.go      sends that to the leader of the ref's shard
//	store/refstore/shards/replica   swap.go      checks it there; commit.go puts many swaps in one entry of the log
//	cluster/etcdgroup               sideload.go  has each member sync the entry and its packs side by side
//	store/packstore/nodes           sideload.go  gives the packs to the node's disk
//	store/packstore/segments        append.go    appends them to a file, and syncs that
package push

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

const (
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
	// Violations, if not nil, remembers the updates that break rules on content.
	Violations *rules.Log
}

// Pusher applies pushes. It is safe for concurrent use.
type Pusher struct {
	store    *objectdb.Store
	config   Config
	locks    refLocks
	notifier *owners.Notifier
	// indexes counts the memory for the indexes of the packs that are being received.
	indexes admit.Shares
}

// New returns a Pusher.
func New(store *objectdb.Store, config Config) *Pusher {
	if config.Limits.PackBytes == 0 {
		config.Limits = packfile.DefaultLimits
	}
	s := &Pusher{store: store, config: config, notifier: owners.NewNotifier(store.RefDB), indexes: admit.Shares{Most: packfile.SenderIndexBytes}}
	// A build that turns out to be long, or to store much, goes back to the gateway, which knows whose it is.
	limits := budget.Light
	limits.WrittenBytes, limits.WrittenRatio = 2*maxCopyBytes, 2
	config.Forwarder.Serve(methodApply, limits, s.serveApply)
	return s
}

// push is a Request on its way.
type push struct {
	// format is that of the pack that was sent. A forwarded push may be the first to tell this node of it.
	format object.Format
	Request
	store    *objectdb.Store
	pusher   *Pusher
	incoming *incoming
	holders  holders
	awaited  objectdb.Awaited
	judging
	// forwarded is set at a shard's leader that does the push for a gateway.
	forwarded *forwarded
	// salvaging is set for a Salvage, and for a push with no pack once it has met a lost one.
	salvaging bool
	// extracting is set for an Extract.
	extracting bool
	// locked is the ref whose lock the push has, if it has one.
	locked *refstore.Key
	// outdated is set once a build has met an old record, as those in incoming.placed may then be too.
	outdated atomic.Bool
	// copiedBytes counts what its refs have set out to copy from private lines.
	copiedBytes atomic.Int64
	// unpaidBytes is what has been copied at the cost of the budget, and paying guards its move to PayForCopies.
	unpaidBytes atomic.Int64
	paying      sync.Mutex
	// expansionBytes is how much of what came as deltas may yet be stored whole at no cost to the budget. The pack's own
	// limits have admitted those objects, and it is not the client's choice that they be stored so.
	expansionBytes atomic.Int64
	// unneeded and unneededBytes count the objects of the pack, less those that new commits have been found to add.
	unneeded, unneededBytes atomic.Int64
	// strict is what Visibility.Strict said, once askedStrict is done.
	strict      bool
	askedStrict sync.Once

	// comingTrunk is what chooseTrunk returned. Its line is shared, so that the other refs borrow from it as from trunk.
	comingTrunk string
	// trunkUnread is set if refreshedTrunk has failed.
	trunkUnread    atomic.Bool
	refreshedTrunk sync.Once
	// refs are those of the commands, in name order, once sortedRefs is done.
	refs       []string
	sortedRefs sync.Once
}

func (s *Pusher) begin(req Request) *push {
	p := &push{Request: req, store: s.store, pusher: s, incoming: &incoming{}, format: protocol.FormatOf(req.Commands)}
	p.clean.Add(req.Clean)
	return p
}

// isSmallAndSingle reports whether the push is the usual kind: one ref, and at most a pack that is all in memory.
func (p *push) isSmallAndSingle() bool { return len(p.Commands) == 1 && p.Upload == nil }

// update is one ref's part of a push.
type update struct {
	protocol.Update
	// current is the ref's record, as last read. It is nil if the precheck left the read to the build, or had no room
	// to keep the record, and once the update is finished.
	current *refdb.Record
	// leader, if set, is the address of the node that is to make the first attempt.
	leader string
	// awaitClaim, if not nil, waits for what claimEarly began.
	awaitClaim func()
	// expectsHead is set if the attempt's swap fails once a pass has been taken back.
	expectsHead bool
	// retried is set once an attempt has come to nothing.
	retried bool
	// rules, if not nil, is the repository with the rules on content and the purges that have come since the push began.
	rules *cluster.Repo
	// asked says what the operator's services have been asked, and logged names the rules whose violations have been logged.
	asked  string
	logged []string
	// finished is set once err is final.
	finished bool
	err      error
}

// finish leaves in Old the tip that was last read.
func (u *update) finish(err error) {
	if u.current != nil {
		u.Old = u.current.Tip
	}
	u.current, u.finished, u.err = nil, true, err
}

// Push applies each command on its own, and returns a Result for each, in order.
func (s *Pusher) Push(ctx context.Context, req Request) []Result {
	p := s.begin(req)
	defer p.close()
	updates := make([]*update, len(req.Commands))
	for i, command := range req.Commands {
		updates[i] = &update{Update: command}
	}

	p.precheck(ctx, updates)
	if todo := unfinished(updates); len(todo) == 1 {
		p.apply(ctx, todo[0])
	} else if len(todo) > 1 {
		p.applyMany(ctx, updates)
	}

	results := make([]Result, len(updates))
	for i, u := range updates {
		results[i] = Result{Ref: u.Ref, Old: u.Old, New: u.New, Err: refuseInvalid(u.err)}
		countOutcome(results[i].Err)
	}
	if !slices.ContainsFunc(results, func(r Result) bool { return r.Err != nil }) {
		p.reportResent()
	}
	return results
}

// newReader returns a Reader that shares the push's one wait for the indexer.
func (p *push) newReader() *objectdb.Reader {
	reader := p.store.NewReader(p.Repo)
	reader.Awaited = &p.awaited
	return reader
}

// apply builds and commits one update. If the ref or what the change rests on moves meanwhile, it starts again
// from fresh records, which is also how a loser learns that it is stale.
func (p *push) apply(ctx context.Context, u *update) {
	defer func() { u.finish(u.err) }() // A panic sets the error and no more.
	defer panics.Catch(&u.err)
	if err := budget.Work(ctx, swapWorkBytes); err != nil {
		u.finish(err)
	} else if u.current == nil && !p.isSmallAndSingle() {
		p.readAndCompare(ctx, []*update{u})
	}
	for attempt, gone := 1, 0; !u.finished; attempt++ {
		reader := p.newReader()
		reading, endLease := reader.Persist(ctx, gone)
		err := p.buildAndCommit(reading, reader, u)
		endLease()
		if errors.Is(err, packstore.ErrGone) {
			gone++
		}
		bringsNoPack := p.isSmallAndSingle() && p.Pack == nil
		switch {
		case errors.Is(err, packstore.ErrGone), errors.Is(err, refdb.ErrOutdated):
			reader.Restart() // This node's copies of the records that the build read are out of date.
			p.outdated.Store(true)
		case errors.Is(err, refdb.ErrMoved), errors.Is(err, errAgain):
			// Nothing was written, and another attempt may do better.
		case errors.Is(err, line.ErrLost) && bringsNoPack && !p.salvaging:
			// A restore takes its tip from a pin, which may rest on a gap that salvages have left behind.
			p.salvaging = true
		default:
			u.finish(err)
			return
		}
		u.leader, u.retried = "", true
		p.readAndCompare(ctx, []*update{u})
		if !u.finished && attempt == maxAttempts {
			u.finish(err)
		}
	}
}

// presentPlaceOf returns the line on which an earlier ref of the push found or put a root, if that is still of use.
func (p *push) presentPlaceOf(ctx context.Context, id object.ID) (*line.Line, error) {
	placed := p.incoming.placeOf(id)
	if placed == nil || !p.outdated.Load() {
		return placed, nil
	}
	r, err := p.store.RefDB.Line(ctx, p.Repo.ID, placed.Name)
	if err == nil && r.Exists() {
		return r.Line, nil
	}
	if errors.Is(err, refdb.ErrNoLine) {
		err = nil
	}
	return nil, err
}

// buildAndCommit is one attempt at an update.
func (p *push) buildAndCommit(ctx context.Context, reader *objectdb.Reader, u *update) error {
	if u.leader != "" {
		return p.forward(ctx, u.leader, u)
	}
	var b build
	defer b.close()
	if err := p.build(ctx, reader, u, &b); err != nil {
		return err
	}
	return p.commit(ctx, u, &b)
}

// reportResent tells the caller, and the metrics, how much of an accepted pack was not needed.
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

// ScratchDir is that of the Config.
func (s *Pusher) ScratchDir() string { return s.config.ScratchDir }
