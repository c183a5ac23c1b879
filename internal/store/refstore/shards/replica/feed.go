package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wire"
)

// A shard's leader feeds each refstore.Consumer from its own copy of the log. Looking costs no message, and no swap knows of it.
// The cursor is a key of the shard, so it is replicated with the changes that it counts, and a recovery takes back both together.

const (
	// feedInterval is how often a consumer is fed unasked, and its cursor saved.
	feedInterval = time.Second
	// A cursor that has passed nothing of interest is saved only once it has gone idleRevisions further.
	idleRevisions = LogWindow
	// History is kept for a consumer until the shard has one part in historyShare of the size at which it is full.
	historyShare = 3
)

// cursor is how far a consumer has got in a shard.
type cursor struct {
	// rev is the last revision that it has passed.
	rev int64
	// whole are the slots of which it has missed no change here, or has been told so. That stays on record for a
	// slot that has left, whose next owner will ask.
	whole cluster.SlotSet
	// untold is set until the consumer has been told that it has missed changes of the other slots.
	untold bool
}

func (c *cursor) missAll() { c.whole, c.untold = cluster.SlotSet{}, true }

// cursor returns a consumer's saved cursor, and the revision that saved it.
func (v snapshot) cursor(consumer string) (c cursor, written int64, _ error) {
	stored, written, err := v.control(proto.CursorKey(consumer))
	if written == 0 || err != nil {
		return cursor{rev: 1, whole: cluster.AllSlots()}, 0, err
	}
	in := wire.NewReader(stored)
	c.rev, c.untold = in.Int(), in.Text() != ""
	var whole cluster.SlotBits
	in.Fixed(whole[:])
	c.whole = whole.Set()
	return c, written, in.Done()
}

func (c cursor) put(consumer string) etcdgroup.Op {
	var w wire.Writer
	w.Int(c.rev)
	untold := ""
	if c.untold {
		untold = "k" // Any text will do.
	}
	w.Text(untold)
	whole := c.whole.Bits()
	w.Fixed(whole[:])
	return put(proto.CursorKey(consumer), proto.AddChecksum(proto.CursorKey(consumer), w))
}

// feed is what a replica keeps for one consumer, whether it leads or not.
type feed struct {
	refstore.Consumer
	wake     chan struct{}
	progress atomic.Pointer[progress]
	// working is set while the consumer has a batch or a backlog, unless that has failed.
	working atomic.Bool
}

// progress is a cursor that may not have been saved yet. outdated is closed when there is another.
type progress struct {
	cursor
	outdated chan struct{}
}

func newFeeds(consumers []refstore.Consumer) map[string]*feed {
	feeds := map[string]*feed{}
	for _, c := range consumers {
		feeds[c.Name] = &feed{Consumer: c, wake: make(chan struct{}, 1)}
		feeds[c.Name].progress.Store(&progress{outdated: make(chan struct{})})
	}
	return feeds
}

// feeder feeds a consumer for one leader's term.
type feeder struct {
	*replica
	feed *feed
	// at is how far the log has been read, and is zero until the saved cursor has been. settled is how far the consumer's
	// work is done, and owed has the places between the two.
	at, settled cursor
	owed        []owedPlace
	backlog     *refstore.Backlog
	// savedRev is the saved cursor's rev, and written the revision that saved it.
	savedRev, written int64
	// unsaved says that the consumer has taken something since, and refused that it did not take the last batch.
	unsaved, refused bool
}

// runFeed is safe if an old leader is doing the same. The consumer then gets some changes twice.
func (r *replica) runFeed(termCtx context.Context, feed *feed) {
	f := &feeder{replica: r, feed: feed, backlog: refstore.NewBacklog()}
	termCtx, cancel := context.WithCancel(termCtx)
	termCtx = background.Duty(termCtx)
	defer feed.working.Store(false)
	defer f.backlog.Wait()
	defer cancel()
	ticks := time.NewTicker(feedInterval)
	for termCtx.Err() == nil && r.leads() {
		var err error
		select {
		case <-feed.wake:
			err = f.pass(termCtx)
		case <-ticks.C:
			err = errors.Join(f.pass(termCtx), f.save())
		case <-f.backlog.Changed:
			f.settle()
			continue
		case <-termCtx.Done():
		}
		_, _, failure := f.backlog.Progress()
		err = errors.Join(err, failure)
		if !errors.Is(r.explain(err), proto.ErrNotNow) {
			background.NoteOf(termCtx, feed.Name, fmt.Sprint("shard ", r.id), err)
		}
	}
}

func (f *feed) wakeUp() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// An owedPlace is settled once so many of the backlog's jobs are done. took says that the consumer took something on the way there.
type owedPlace struct {
	cursor
	jobs int
	took bool
}

// advance moves the place at which the log is read.
func (f *feeder) advance(to cursor, took bool) {
	jobs, _, _ := f.backlog.Progress()
	if last := len(f.owed) - 1; last >= 0 && f.owed[last].jobs == jobs {
		took, f.owed = took || f.owed[last].took, f.owed[:last]
	}
	f.at, f.owed = to, append(f.owed, owedPlace{to, jobs, took})
	f.settle()
}

// settle moves the cursor past the work that is done.
func (f *feeder) settle() {
	added, done, failure := f.backlog.Progress()
	for ; len(f.owed) > 0 && f.owed[0].jobs <= done; f.owed = f.owed[1:] {
		f.unsaved = f.unsaved || f.owed[0].took
		f.settled = f.owed[0].cursor
	}
	f.publish(f.settled)
	f.feed.working.Store(done < added && failure == nil)
}

// publish moves the cursor, and tells those who wait for it.
func (f *feeder) publish(to cursor) {
	f.settled = to
	close(f.feed.progress.Swap(&progress{to, make(chan struct{})}).outdated)
}

func (f *feeder) load(v snapshot) error {
	saved, written, err := v.cursor(f.feed.Name)
	if err == nil {
		f.savedRev, f.written, f.unsaved = saved.rev, written, false
		f.at, f.owed = saved, nil
		f.publish(saved)
	}
	return err
}

func (f *feeder) save() error {
	if !f.unsaved && f.settled.rev < f.savedRev+idleRevisions {
		return nil
	}
	written, err := f.write([]etcdgroup.Condition{unchanged(proto.CursorKey(f.feed.Name), f.written)}, f.settled.put(f.feed.Name))
	if errors.Is(err, errOvertaken) {
		return f.withSnapshot(brief, 0, f.load)
	}
	if err == nil {
		f.savedRev, f.written, f.unsaved = f.settled.rev, written, false
	}
	return err
}

// spareCursors lowers the revision of a compaction to any saved cursor just before it, whose consumer may only have been idle.
// While the shard has room to spare, it lowers it to that of any consumer, however far behind.
func (r *replica) spareCursors(rev int64) (spared int64, _ error) {
	spared = rev
	used, _ := r.etcd.Size()
	err := r.withSnapshot(brief, 0, func(v snapshot) error {
		for name := range r.feeds {
			saved, _, err := v.cursor(name)
			if err != nil {
				return err
			}
			isAwaited := used < r.fullBytes.Load()/historyShare
			if isAwaited || saved.rev >= rev-2*idleRevisions {
				spared = min(spared, saved.rev)
			}
		}
		return nil
	})
	return spared, err
}

func (r *replica) feedOf(in []byte) (*feed, proto.FeedRequest, error) {
	var req proto.FeedRequest
	err := message.Decode(in, req.Fields)
	if err == nil && r.feeds[req.Consumer] == nil {
		err = fmt.Errorf("this node has no consumer %q", req.Consumer)
	}
	return r.feeds[req.Consumer], req, err
}

// serveAwaitFeed waits a while for a consumer, and answers with the slots that it has whole. If it has not got so far,
// the page is Behind: Rev is then what was waited for, and Next stands for the cursor,
// unless the consumer is at work.
func (r *replica) serveAwaitFeed(ctx context.Context, in []byte, out *proto.Response) error {
	feed, req, err := r.feedOf(in)
	if err != nil {
		return err
	}
	if !r.leads() && !req.Forwarded {
		return r.awaitAtLeader(ctx, req, out)
	}
	var now proto.Page
	err = r.withSnapshot(brief, 0, func(v snapshot) (err error) {
		if req.AsOf != 0 && req.AsOf < v.rev {
			v = v.at(req.AsOf)
			if v.table, err = r.tableAt(v); err != nil {
				return err
			}
		}
		now.Rev, now.Slots = v.rev, v.table.Owned
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proto.WatchPoll)
	defer cancel()
	feed.wakeUp()
	var reply proto.Page
	for reply.Rev == 0 {
		p := feed.progress.Load()
		switch {
		case req.Rev != 0 && p.rev >= min(req.Rev, now.Rev): // A recovery may have taken back the revision.
			reply = proto.Page{Rev: p.rev, Slots: p.whole}
		case req.Rev == 0 && p.rev >= now.Rev && !p.untold:
			reply = proto.Page{Rev: p.rev, Slots: now.Slots.And(p.whole)}
		case ctx.Err() != nil && feed.working.Load():
			reply = proto.Page{Rev: now.Rev, Behind: true}
		case ctx.Err() != nil:
			reply = proto.Page{Rev: now.Rev, Behind: true, Next: fmt.Append(nil, p.rev)}
		default:
			select {
			case <-p.outdated:
			case <-ctx.Done():
			}
		}
	}
	out.SetBody(reply.Fields)
	return nil
}

// awaitAtLeader is for a caller that cannot reach the leader, which alone runs the consumers.
func (r *replica) awaitAtLeader(ctx context.Context, req proto.FeedRequest, out *proto.Response) error {
	termCtx := r.termCtx.Load()
	leader, known := r.pool.Catalog.State().Nodes[r.member.Leader()]
	if !known || termCtx == nil {
		return fmt.Errorf("%w: it knows of no leader", proto.ErrNotNow)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopWatching := context.AfterFunc(*termCtx, cancel)
	defer stopWatching()
	req.Forwarded = true
	var reply proto.Page
	if _, err := r.pool.Shard(r.id).Send(ctx, leader.Addr, proto.MethodAwaitFeed, message.Encode(req.Fields), reply.Fields); err != nil {
		if errors.Is(err, proto.ErrCompacted) {
			return proto.ErrCompacted
		}
		// The reason is quoted and not wrapped, for it is not about this member.
		return fmt.Errorf("%w: its leader did not answer: %s", proto.ErrNotNow, err.Error())
	}
	out.SetBody(reply.Fields)
	return nil
}
