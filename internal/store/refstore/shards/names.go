package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// slotsWrittenAtOnce bounds the calls of one write of many users' names (I7).
	slotsWrittenAtOnce = 64
	// A node keeps so many names for their home slots, and each batch of them for so long (I7).
	maxHandoffs, maxHandoffWait = 1 << 16, time.Hour
)

var errNamesUnsure = fmt.Errorf("%w: too few of its members have caught up with callers' names", refstore.ErrUnavailable)

// Remember implements refstore.Names.
func (c *Client) Remember(ctx context.Context, who refstore.Caller, refs []string, most int) (int, error) {
	if len(refs) == 0 {
		return 0, nil
	}
	reply, slot, err := c.askFirstUp(ctx, who, func(slot cluster.Slot) (req proto.NamesRequest) {
		set := proto.SetKey(who, slot)
		for _, ref := range slices.Backward(refs) {
			req.Rows = append(req.Rows, proto.NameRow{Key: set + ref})
		}
		req.Most = most
		return req
	})
	if err == nil && slot != who.Slots()[0] {
		now := clock.Now().UnixMicro()
		for i, ref := range refs {
			c.handoffs.Add(handoff{Caller: who, Ref: ref, Stamp: now - int64(i)})
		}
	}
	return reply.Held, err
}

// handoff is a name that is safe in another slot, and waits for its home slot to be back. Partial reads look only there.
type handoff refstore.Name

func (handoff) Weight() int { return 1 }

func (c *Client) handOff(waiting []handoff) {
	names := make([]refstore.Name, len(waiting))
	for i, h := range waiting {
		names[i] = refstore.Name(h)
	}
	for until := time.Now().Add(maxHandoffWait); c.LoadNames(context.Background(), names) != nil && time.Now().Before(until); {
		time.Sleep(timeouts.Stall)
	}
}

// askFirstUp asks for a user's home slot, and for each of the others in turn while the shards of those before are down.
func (c *Client) askFirstUp(
	ctx context.Context, who refstore.Caller, request func(cluster.Slot) proto.NamesRequest,
) (reply proto.NamesReply, slot cluster.Slot, err error) {
	all, owners := who.Slots(), &c.currentRoutes().owners
	for slots := all[:]; ; {
		slot = slots[0]
		slots = slices.DeleteFunc(slots, func(other cluster.Slot) bool { return owners[other] == owners[slot] })
		req := request(slot)
		req.Slots.Add(slot)
		if len(slots) == 0 {
			reply, err = c.askForNames(ctx, &req)
			return reply, slot, err
		}
		up, stop := c.whileUp(ctx, slot)
		reply, err = c.askForNames(up, &req)
		stop()
		if !errors.Is(err, refstore.ErrUnavailable) || ctx.Err() != nil {
			return reply, slot, err
		}
		if at := slices.IndexFunc(slots, func(slot cluster.Slot) bool { return !c.Down(owners[slot]) }); at > 0 {
			slots[0], slots[at] = slots[at], slots[0]
		}
	}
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
func (c *Client) Recall(ctx context.Context, q refstore.NameQuery) (found refstore.Recalled, err error) {
	replies := make([]proto.NamesReply, 1)
	if slots := q.Slots(); q.Partial {
		replies[0], _, err = c.askFirstUp(ctx, q.Caller, func(cluster.Slot) proto.NamesRequest { return proto.NamesRequest{NameQuery: q} })
	} else if replies, err = c.recallFrom(ctx, q, slots[:], true); errors.Is(err, errMoved) {
		replies, err = c.recallFrom(ctx, q, slots[:], false)
	}
	for _, reply := range replies {
		found.Crowded = found.Crowded || reply.Crowded
		for _, row := range reply.Rows {
			found.Names = append(found.Names, row.Name())
		}
	}
	slices.SortFunc(found.Names, refstore.LatestName)
	return found, err
}

// recallFrom reads some slots, with a call for each, or for each shard if they are to go together.
func (c *Client) recallFrom(ctx context.Context, q refstore.NameQuery, slots []cluster.Slot, together bool) ([]proto.NamesReply, error) {
	var requests []proto.NamesRequest
	places, owners := map[cluster.ShardID]int{}, &c.currentRoutes().owners
	for _, slot := range slots {
		if _, isAsked := places[owners[slot]]; !isAsked || !together {
			places[owners[slot]], requests = len(requests), append(requests, proto.NamesRequest{NameQuery: q})
		}
		requests[places[owners[slot]]].Slots.Add(slot)
	}
	var asking errgroup.Group
	replies := make([]proto.NamesReply, len(requests))
	for i := range requests {
		asking.Go(func() (err error) { replies[i], err = c.askForNames(ctx, &requests[i]); return err })
	}
	return replies, asking.Wait()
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
		req := &proto.NamesRequest{Rows: rows[slot]}
		req.Slots.Add(slot)
		writing.Go(func() error { _, err := c.askForNames(ctx, req); return err })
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
		page, err := c.askForNames(ctx, &req)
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

// askForNames follows a slot that has moved, and waits for an exact answer unless the query is Partial. It fails with errMoved if the request
// is for several slots, which no longer lie together.
func (c *Client) askForNames(ctx context.Context, req *proto.NamesRequest) (proto.NamesReply, error) {
	slot := slices.Collect(req.Slots.All)[0]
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
		case reply.Verdict == proto.NamesExact || req.Partial:
			return reply, nil
		}
		if !wait.For(ctx, rest) {
			return proto.NamesReply{}, outOfTime
		}
	}
}
