package shards

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

// cursor is the next place to read in each shard's log. A shard that it lacks is read from its birth.
type cursor map[cluster.ShardID]place

// place is a mark in the log of one era. A recovery may lose the end of a log, and gives its marks out again.
type place struct {
	era  uint64
	mark mark
}

func (c cursor) encode() refstore.Cursor {
	w := wire.Writer{format}
	w.Len(len(c))
	for _, id := range slices.Sorted(maps.Keys(c)) {
		w.Uint(uint64(id))
		w.Uint(c[id].era)
		w.Uint(uint64(c[id].mark))
	}
	return refstore.Cursor(base64.RawURLEncoding.EncodeToString(w))
}

func decodeCursor(text refstore.Cursor) (cursor, error) {
	b, err := base64.RawURLEncoding.DecodeString(string(text))
	r, c := wire.NewReader(b), cursor{}
	if err != nil || r.Byte() != format {
		return nil, refstore.ErrBadCursor
	}
	for range r.Len() {
		c[cluster.ShardID(r.Uint())] = place{r.Uint(), max(mark(r.Uint()), markAt(1, 0))}
	}
	if r.Done() != nil {
		return nil, refstore.ErrBadCursor
	}
	return c, nil
}

// watch is one call of Watch. It has one poll under way at each shard, and makes the next only when
// the consumer has taken the last, so a slow consumer holds one reply per shard (I7).
type watch struct {
	client  *Client
	keys    refstore.Range
	cursor  cursor
	polling map[cluster.ShardID]bool
	polled  chan polled
	// answered are the shards that have borne out the cursor. Their feeds may serve it from then on.
	answered map[cluster.ShardID]bool
	// held are replies that wait for another shard's earlier changes to the same slots.
	held []polled
}

type polled struct {
	shard cluster.ShardID
	reply *watchReply
	err   error
}

// Watch implements refstore.Watcher. It waits for a shard that is down, and goes on with the others.
func (c *Client) Watch(ctx context.Context, r refstore.Range, from refstore.Cursor) iter.Seq2[refstore.Change, error] {
	return func(yield func(refstore.Change, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		w := &watch{
			client: c, keys: r, polling: map[cluster.ShardID]bool{}, polled: make(chan polled),
			answered: map[cluster.ShardID]bool{},
		}
		err := w.begin(ctx, from)
		if err == nil {
			err = w.run(ctx, from != "", func(c refstore.Change) bool { return yield(c, nil) })
		}
		if err != nil {
			yield(refstore.Change{}, err)
		}
	}
}

func (w *watch) begin(ctx context.Context, from refstore.Cursor) (err error) {
	if from != "" {
		w.cursor, err = decodeCursor(from)
		return err
	}
	w.cursor = cursor{}
	shards := w.client.catalog.State().Shards
	for id := range shards {
		go w.poll(ctx, id, place{}, false)
	}
	for range shards {
		select {
		case p := <-w.polled:
			if p.err != nil {
				return p.err
			}
			w.cursor[p.shard], w.answered[p.shard] = place{p.reply.era, p.reply.next}, true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// poll returns the changes to a range from a mark on, or with none the mark of the present.
func (s *shard) poll(ctx context.Context, r refstore.Range, from mark) (*watchReply, error) {
	req, reply := watchRequest{spanOf(r), from, r.HeadBytes}, new(watchReply)
	if err := s.call(ctx, methodWatch, message.Encode(req.fields), reply.fields); err != nil {
		return nil, err
	}
	for i := range reply.events {
		reply.events[i].before.Key = reply.events[i].after.Key
	}
	return reply, nil
}

func (w *watch) poll(ctx context.Context, id cluster.ShardID, from place, mayShare bool) {
	s, p := w.client.shard(id), polled{shard: id}
	if mayShare {
		p.reply = s.feed(w.keys).poll(ctx, w.keys, from)
	}
	if p.reply == nil {
		p.reply, p.err = s.poll(ctx, w.keys, from.mark)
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
		for id := range w.client.catalog.State().Shards {
			if !w.polling[id] {
				w.polling[id] = true
				go w.poll(ctx, id, place{w.cursor[id].era, max(w.cursor[id].mark, markAt(1, 0))}, w.answered[id])
			}
		}
		select {
		case p := <-w.polled:
			switch {
			case errors.Is(p.err, errCompacted):
				return fmt.Errorf("%w: shards keep their changes for %v", refstore.ErrTooOld, History)
			case errors.Is(p.err, refstore.ErrUnavailable) && ctx.Err() == nil:
				w.polling[p.shard] = false
			case p.err != nil:
				return errors.Join(ctx.Err(), p.err)
			case p.reply.era != w.cursor[p.shard].era:
				return fmt.Errorf("%w: shard %d has been recovered since", refstore.ErrTooOld, p.shard)
			default:
				w.held, w.answered[p.shard] = append(w.held, p), true
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if resumed && first && !yield(opening) {
			return nil
		}
		if more, err := w.deliver(yield); !more {
			return err
		}
	}
}

// deliver yields the held replies whose turn has come, and reports whether the watch goes on.
func (w *watch) deliver(yield func(refstore.Change) bool) (bool, error) {
	for i := 0; i < len(w.held); i++ {
		id, reply := w.held[i].shard, w.held[i].reply
		if w.cursor[reply.source].mark < reply.sourceMark {
			if _, exists := w.client.catalog.State().Shards[reply.source]; !exists && !w.polling[reply.source] {
				return false, fmt.Errorf("%w: shard %d has been retired since", refstore.ErrTooOld, reply.source)
			}
			continue
		}
		for _, e := range reply.events {
			w.cursor[id] = place{reply.era, e.next}
			if !yield(refstore.Change{Entry: e.after, Before: e.before, Cursor: w.cursor.encode()}) {
				return false, nil
			}
		}
		advanced := w.cursor[id].mark != reply.next && len(reply.events) == 0
		w.cursor[id], w.polling[id] = place{reply.era, reply.next}, false
		if advanced && !yield(refstore.Change{Cursor: w.cursor.encode()}) {
			return false, nil
		}
		// This may have let through a reply that was passed over.
		w.held, i = slices.Delete(w.held, i, i+1), -1
	}
	return true, nil
}
