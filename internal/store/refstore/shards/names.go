package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// slotsWrittenAtOnce bounds the calls of one write of many users' names (I7).
const slotsWrittenAtOnce = 64

var errNamesUnsure = fmt.Errorf("%w: too few of its members have caught up with callers' names", refstore.ErrUnavailable)

// Remember implements refstore.Names. It turns to the second slot as soon as the first one's shard is down.
func (c *Client) Remember(ctx context.Context, who refstore.Caller, refs []string, most int) (int, error) {
	if len(refs) == 0 {
		return 0, nil
	}
	write := func(ctx context.Context, slot cluster.Slot) (int, error) {
		set, req := proto.SetKey(who, slot), proto.NamesRequest{Most: most}
		for _, ref := range slices.Backward(refs) {
			req.Rows = append(req.Rows, proto.NameRow{Key: set + ref})
		}
		reply, err := c.askForNames(ctx, slot, &req, false)
		return reply.Held, err
	}
	slots := who.Slots()
	if c.shardOf(slots[0]) == c.shardOf(slots[1]) {
		return write(ctx, slots[0])
	}
	up, stop := c.whileUp(ctx, slots[0])
	defer stop()
	if held, err := write(up, slots[0]); !errors.Is(err, refstore.ErrUnavailable) || ctx.Err() != nil {
		return held, err
	}
	return write(ctx, slots[1])
}

// whileUp returns a context that ends once the shard of a slot is down.
func (c *Client) whileUp(ctx context.Context, slot cluster.Slot) (context.Context, context.CancelFunc) {
	up, cancel := context.WithCancel(ctx)
	isDown := func() bool { return c.shardOf(slot).Unreachable() }
	if isDown() {
		cancel()
	}
	watch := time.AfterFunc(timeouts.Stall, func() {
		for !isDown() && wait.For(up, timeouts.Stall) {
		}
		cancel()
	})
	return up, func() { watch.Stop(); cancel() }
}

// Recall implements refstore.Names.
func (c *Client) Recall(ctx context.Context, q refstore.NameQuery) (refstore.Recalled, error) {
	read := func(slot cluster.Slot) (proto.NamesReply, error) {
		req := &proto.NamesRequest{Set: proto.SetKey(q.Caller, slot), Own: q.Own, Others: q.Others}
		if !q.Partial {
			return c.askForNames(ctx, slot, req, false)
		}
		up, stop := c.whileUp(ctx, slot)
		defer stop()
		reply, _ := c.askForNames(up, slot, req, true)
		return reply, ctx.Err()
	}
	slots := q.Slots()
	reading := batch.Go(func() (proto.NamesReply, error) { return read(slots[1]) })
	first, err := read(slots[0])
	if err != nil {
		return refstore.Recalled{}, err
	}
	second, err := reading.Wait(ctx)
	found := refstore.Recalled{Crowded: first.Crowded || second.Crowded}
	for _, row := range slices.Concat(first.Rows, second.Rows) {
		found.Names = append(found.Names, row.Name())
	}
	slices.SortFunc(found.Names, refstore.LatestName)
	return found, err
}

// Forget implements refstore.Names.
func (c *Client) Forget(ctx context.Context, names []refstore.Name) error {
	rows := map[cluster.Slot][]proto.NameRow{}
	for _, n := range names {
		rows[n.Slot] = append(rows[n.Slot], proto.NameRow{Key: proto.SetKey(n.Caller, n.Slot) + n.Ref, Stamp: n.Stamp, Removed: true})
	}
	return c.writeRows(ctx, rows)
}

// LoadNames implements refstore.Names.
func (c *Client) LoadNames(ctx context.Context, names []refstore.Name) error {
	rows := map[cluster.Slot][]proto.NameRow{}
	for _, n := range names {
		slot := n.Slots()[0]
		rows[slot] = append(rows[slot], proto.NameRow{Key: proto.SetKey(n.Caller, slot) + n.Ref, Stamp: max(n.Stamp, 1)})
	}
	return c.writeRows(ctx, rows)
}

func (c *Client) writeRows(ctx context.Context, rows map[cluster.Slot][]proto.NameRow) error {
	var writing errgroup.Group
	writing.SetLimit(slotsWrittenAtOnce)
	for slot := range rows {
		writing.Go(func() error {
			_, err := c.askForNames(ctx, slot, &proto.NamesRequest{Rows: rows[slot]}, false)
			return err
		})
	}
	return writing.Wait()
}

// NamesAfter implements refstore.Names. It goes in order of slot, and asks for each run of slots that one shard owns.
func (c *Client) NamesAfter(ctx context.Context, last refstore.Name) (names []refstore.Name, _ error) {
	req := proto.NamesRequest{Prefix: proto.RepoNames(last.Repo), From: proto.SetKey(last.Caller, last.Slot) + last.Ref + "\x00"}
	for first, run := last.Slot, cluster.Slot(cluster.Slots); len(names) == 0 && first < cluster.Slots; {
		owners, end := &c.currentRoutes().owners, first
		for req.Slots = (cluster.SlotSet{}); end < min(first+run, cluster.Slots) && owners[end] == owners[first]; end++ {
			req.Slots.Add(end)
		}
		page, err := c.askForNames(ctx, first, &req, false)
		if errors.Is(err, errMoved) {
			run = 1
			continue
		} else if err != nil {
			return nil, err
		}
		for _, row := range page.Rows {
			names = append(names, row.Name())
		}
		if page.Next != "" && proto.SlotOfName(page.Next) < end {
			first, req.From = proto.SlotOfName(page.Next), page.Next
		} else {
			first, req.From = end, proto.SetKey(refstore.Caller{Repo: last.Repo}, end)
		}
	}
	return names, nil
}

// askForNames follows a slot that has moved, and waits for an exact answer unless any will do. It fails with errMoved if the request
// is for several slots, which no longer lie together.
func (c *Client) askForNames(ctx context.Context, slot cluster.Slot, req *proto.NamesRequest, anyWillDo bool) (proto.NamesReply, error) {
	ctx, cancel := timeouts.WithLimit(ctx, timeouts.ShardCall, func() time.Duration { return c.shardOf(slot).Patience() })
	defer cancel()
	body := message.Encode(req.Fields)
	for try := 1; ; try++ {
		var reply proto.NamesReply
		if err := c.shardOf(slot).Call(ctx, req.Sized(proto.MethodNames), body, reply.Fields); err != nil {
			return proto.NamesReply{}, err
		}
		rest, outOfTime := timeouts.Stall, errNamesUnsure
		switch {
		case reply.Verdict == proto.NamesMoved && req.Slots.Len() > 1:
			return reply, errMoved
		case reply.Verdict == proto.NamesMoved:
			c.redirect(slot, reply.Peer)
			rest, outOfTime = backoff(try), errBetweenOwners
		case reply.Verdict == proto.NamesFull:
			return reply, refstore.ErrNamesFull
		case reply.Verdict == proto.NamesExact || anyWillDo:
			return reply, nil
		}
		if !wait.For(ctx, rest) {
			return proto.NamesReply{}, outOfTime
		}
	}
}
