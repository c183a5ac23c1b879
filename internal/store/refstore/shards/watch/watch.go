package watch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/wait"
)

// A watch asks the shards for their marks up to maxOpeningRounds times (I7). While slots have no owner it pauses between
// rounds, by openingPause longer each time.
const (
	maxOpeningRounds = 32
	openingPause     = 20 * time.Millisecond
)

// Watcher is a refstore.Watcher for all the watches of one node.
type Watcher struct {
	pool *conn.Pool

	// seed gives this node an order of its own among the relays.
	seed       uint64
	relays     cluster.Memo[[]cluster.Node]
	relayCalls batch.Batcher[*relayedPoll]

	mu    sync.Mutex
	muxes map[muxKey]*mux
}

// NewWatcher returns a watcher of the shards in a pool.
func NewWatcher(pool *conn.Pool) *Watcher {
	w := &Watcher{pool: pool, seed: rand.Uint64(), muxes: map[muxKey]*mux{}}
	w.relayCalls = batch.Batcher[*relayedPoll]{
		MaxInFlight: 1, MaxWaiting: conn.MaxReaders, MaxWeight: conn.MaxReaders, Start: batch.InBackground(w.askRelay),
	}
	return w
}

// watch is one call of Watch. It has one poll under way at each shard, and makes the next only when
// the consumer has taken the last, so a slow consumer holds one reply per shard (I7).
type watch struct {
	*Watcher
	keys    refstore.Range
	cursor  cursor
	polling map[cluster.ShardID]bool
	polled  chan polled
	// answered are the shards that have borne out the cursor. Their multiplexers may serve it from then on.
	answered map[cluster.ShardID]bool
	// held are replies that wait for another shard's earlier changes to the same slots.
	held []polled
}

type polled struct {
	shard cluster.ShardID
	reply *proto.WatchReply
	err   error
}

// Watch implements refstore.Watcher. It waits for a shard that is down, and goes on with the others.
func (w *Watcher) Watch(ctx context.Context, r refstore.Range, from refstore.Cursor) iter.Seq2[refstore.Change, error] {
	return func(yield func(refstore.Change, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		call := &watch{
			Watcher: w, keys: r, polling: map[cluster.ShardID]bool{}, polled: make(chan polled),
			answered: map[cluster.ShardID]bool{},
		}
		err := call.begin(ctx, from)
		if err == nil {
			err = call.run(ctx, from != "", func(c refstore.Change) bool { return yield(c, nil) })
		}
		if err != nil {
			yield(refstore.Change{}, err)
		}
	}
}

// begin finds the cursor. Each shard gives the mark of a present of its own. If a slot's source were marked before a move
// and its destination after, the changes between would be skipped. So it asks until two rounds show that no slot moved.
func (w *watch) begin(ctx context.Context, from refstore.Cursor) (err error) {
	if from != "" {
		w.cursor, err = decodeCursor(from)
		return err
	}
	var last map[cluster.ShardID]proto.Holding
	for tries := range maxOpeningRounds {
		state := w.pool.Catalog.State()
		now, err := w.markPresent(ctx, state)
		if err != nil {
			return err
		}
		switch {
		case !isWhole(now, state):
			wait.For(ctx, time.Duration(tries+1)*openingPause)
		case maps.Equal(now, last):
			return nil
		}
		last = now
	}
	return fmt.Errorf("%w: slots are moving between shards", refstore.ErrUnavailable)
}

// isWhole reports whether every slot has an owner, and the node has heard of every shard that ever had one. A shard with no
// place in the cursor is read from the start of its log.
func isWhole(holdings map[cluster.ShardID]proto.Holding, state *cluster.State) bool {
	slots := 0
	for _, holding := range holdings {
		if holding.NewestPeer > state.LastShard {
			return false
		}
		slots += holding.Slots
	}
	return slots == cluster.Slots
}

// markPresent puts the cursor at the end of each shard's log, and returns what they hold there.
func (w *watch) markPresent(ctx context.Context, state *cluster.State) (map[cluster.ShardID]proto.Holding, error) {
	holdings := map[cluster.ShardID]proto.Holding{}
	w.cursor = cursor{}
	shards := state.ShardsInUse()
	for _, id := range shards {
		go w.poll(ctx, id, place{}, false)
	}
	for range shards {
		select {
		case p := <-w.polled:
			if p.err != nil {
				return nil, p.err
			}
			w.cursor[p.shard], w.answered[p.shard] = placeIn(p.reply, p.reply.Next), true
			holdings[p.shard] = p.reply.Holding
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return holdings, nil
}

// pollShard returns the changes to a range from a mark on, or with none the mark of the present.
func pollShard(ctx context.Context, s *conn.Shard, r refstore.Range, from place) (*proto.WatchReply, error) {
	req := proto.WatchRequest{Span: proto.SpanOf(r), From: from.mark, HeadBytes: r.HeadBytes, Writer: from.writer}
	reply := new(proto.WatchReply)
	if err := s.Call(ctx, proto.MethodWatch, message.Encode(req.Fields), reply.Fields); err != nil {
		return nil, err
	}
	for i := range reply.Events {
		reply.Events[i].Before.Key = reply.Events[i].After.Key
	}
	return reply, nil
}

func (w *watch) poll(ctx context.Context, id cluster.ShardID, from place, mayShare bool) {
	s, p := w.pool.Shard(id), polled{shard: id}
	if mayShare {
		p.reply = w.muxFor(w.muxKey(id, w.keys)).poll(ctx, w.keys, from)
	}
	if p.reply == nil {
		p.reply, p.err = pollShard(ctx, s, w.keys, from)
	}
	select {
	case w.polled <- p:
	case <-ctx.Done():
	}
}

// run says that a resumed watch is in place only once a poll is over, so that a cursor which is too
// old is as a rule refused at the outset.
func (w *watch) run(ctx context.Context, resumed bool, yield func(refstore.Change) bool) error {
	opening := refstore.Change{Cursor: w.cursor.encode()}
	if !resumed && !yield(opening) {
		return nil
	}
	for first := true; ; first = false {
		for id := range w.pool.Catalog.State().Shards {
			if !w.polling[id] {
				w.polling[id] = true
				from := w.cursor[id]
				from.mark = max(from.mark, proto.MarkAt(1, 0))
				go w.poll(ctx, id, from, w.answered[id])
			}
		}
		select {
		case p := <-w.polled:
			switch {
			case errors.Is(p.err, proto.ErrCompacted):
				return fmt.Errorf("%w: shards keep their changes for %v, and not across a restore", refstore.ErrTooOld, proto.History)
			case errors.Is(p.err, refstore.ErrUnavailable) && ctx.Err() == nil:
				w.polling[p.shard] = false
			case p.err != nil:
				return errors.Join(ctx.Err(), p.err)
			case p.reply.RecoveryEpoch != w.cursor[p.shard].recoveryEpoch:
				return fmt.Errorf("%w: shard %d has been recovered since", refstore.ErrTooOld, p.shard)
			default:
				w.held, w.answered[p.shard] = append(w.held, p), true
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		opens := resumed && first
		if opens && !yield(opening) {
			return nil
		}
		if more, err := w.deliver(yield); !more {
			return err
		}
	}
}

// deliver yields the held replies that no longer wait for another shard, and reports whether the watch goes on.
func (w *watch) deliver(yield func(refstore.Change) bool) (bool, error) {
	for i := 0; i < len(w.held); i++ {
		id, reply := w.held[i].shard, w.held[i].reply
		if w.cursor[reply.Source].mark < reply.SourceMark {
			if _, exists := w.pool.Catalog.State().Shards[reply.Source]; !exists && !w.polling[reply.Source] {
				return false, fmt.Errorf("%w: shard %d has been retired since", refstore.ErrTooOld, reply.Source)
			}
			continue
		}
		for _, e := range reply.Events {
			w.cursor[id] = placeIn(reply, e.Next)
			if !yield(refstore.Change{Entry: e.After, Before: e.Before, Cursor: w.cursor.encode()}) {
				return false, nil
			}
		}
		advanced := w.cursor[id].mark != reply.Next && len(reply.Events) == 0
		w.cursor[id], w.polling[id] = placeIn(reply, reply.Next), false
		if advanced && !yield(refstore.Change{Cursor: w.cursor.encode()}) {
			return false, nil
		}
		// This may have let through a reply that was passed over.
		w.held, i = slices.Delete(w.held, i, i+1), -1
	}
	return true, nil
}
