package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Callers' names (refstore.Names) only accumulate, so they need no order and no log. They need quorums that meet:
//
//	gateway --- remember x ---> leader --- store x ---> follower    "Synced. I am B, in term 5."
//	gateway --- recall -------> leader --- read ------> follower    "I have x. I am C, in term 5, and have caught up."
//
// The leader writes to a majority of its voters, and reads the union of a majority. Their terms confirm its claim, as for any
// read (barrier.go), so those are the group's real voters, and the slots are really its own.
//
// A member whose disk is new, or may be old, could be the one on which two majorities meet. So a read is exact only if half of the voters
// answer and have *caught up* since they started, or if all answer. To catch up is to copy one exact read of everything
// (names_upkeep.go), and the group takes on no new voter until the last has done so.
//
// The leader has a name in its own table before it makes its claim. So a copy that begins after a slot was frozen, or after a voter
// was added, either finds the name, or else the write finds that change.

const (
	// lateRest is how long the members that a write did not need wait for their copies, which so share calls.
	lateRest = 100 * time.Millisecond
	// maxWaitingWrites bounds the writes that wait, and writeRows closes a batch of them (I7).
	maxWaitingWrites, writeRows = 1 << 14, 4096
)

var errNoNameQuorum = fmt.Errorf("%w: it cannot reach a quorum", proto.ErrNotNow)

// nameWrite is a write on its way to a majority.
type nameWrite struct {
	*proto.NamesRequest
	// to, if it is set, is the one member that has yet to be sent it.
	to    string
	reply proto.NamesReply
	done  chan error
}

func (w *nameWrite) Weight() int { return len(w.Rows) }

func newNameBatcher(inFlight int, write func([]*nameWrite)) batch.Batcher[*nameWrite] {
	return batch.Batcher[*nameWrite]{
		MaxInFlight: inFlight, MaxWaiting: maxWaitingWrites, MaxWeight: writeRows, Start: batch.InBackground(write),
	}
}

func (r *replica) serveNames(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.NamesRequest
	var reply proto.NamesReply
	err := message.Decode(in, req.Fields)
	switch leader, known := r.etcd.AddrOf(r.etcd.LeaderID()); {
	case err != nil:
	case !req.Leftovers && r.recovering():
		err = errRecovering
	case r.leads() && len(req.Rows) > 0:
		reply, err = r.writeNames(ctx, &req)
	case r.leads():
		reply, err = r.readNames(ctx, &req)
	case known && !req.Forwarded: // The caller cannot reach the leader.
		req.Forwarded = true
		if reply, err = r.callForNames(ctx, leader, proto.MethodNames, &req); err != nil {
			err = fmt.Errorf("%w: its leader did not answer", proto.ErrNotNow)
		}
	default:
		err = fmt.Errorf("%w: it knows no leader", proto.ErrNotNow)
	}
	out.SetBody(reply.Fields)
	return err
}

func (r *replica) callForNames(ctx context.Context, addr string, m proto.Method, req *proto.NamesRequest) (reply proto.NamesReply, err error) {
	_, err = r.pool.Shard(r.id).Send(ctx, addr, req.Sized(m), message.Encode(req.Fields), reply.Fields)
	return reply, err
}

func (r *replica) serveMemberNames(_ context.Context, in []byte, out *proto.Response) error {
	var req proto.NamesRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	reply, err := r.ownNames(&req)
	out.SetBody(reply.Fields)
	return err
}

// ownNames is a member's part in a read or a write.
func (r *replica) ownNames(req *proto.NamesRequest) (reply proto.NamesReply, err error) {
	if len(req.Rows) > 0 {
		err = r.names.store(req.Rows)
	} else {
		reply, err = r.names.read(req)
	}
	reply.Term = r.CurrentTerm()
	return reply, err
}

// writeNames has a write share its syncs and its calls with those that come at about the same time.
func (r *replica) writeNames(ctx context.Context, req *proto.NamesRequest) (proto.NamesReply, error) {
	w := &nameWrite{NamesRequest: req, done: make(chan error, 1)}
	if !r.nameWrites.AddUnhurried(w, conn.Rest(len(r.pool.Catalog.State().Nodes))) {
		return proto.NamesReply{}, fmt.Errorf("%w: too many names wait to be written", proto.ErrNotNow)
	}
	select {
	case err := <-w.done:
		return w.reply, err
	case <-ctx.Done():
		return proto.NamesReply{}, ctx.Err()
	}
}

func (r *replica) commitNames(writes []*nameWrite) {
	ctx, cancel := timeouts.WithStretched(context.Background(), timeouts.Commit)
	defer cancel()
	err := r.replicateNames(ctx, writes)
	for _, w := range writes {
		w.done <- err
	}
}

func (r *replica) replicateNames(ctx context.Context, writes []*nameWrite) error {
	all := new(proto.NamesRequest)
	for _, w := range writes {
		held, isFull, err := r.names.write(w.Rows, w.Most)
		if err != nil {
			return err
		}
		if w.reply.Held = held; isFull {
			w.reply.Verdict = proto.NamesFull
		} else {
			all.Rows = append(all.Rows, w.Rows...)
		}
	}
	cl, table, _, err := r.claimSlots(ctx)
	if err != nil {
		return err
	}
	for _, w := range writes {
		noteMoved(&w.reply, table, w.Slots)
	}
	if len(all.Rows) == 0 {
		return nil
	}
	copies := writeQuorum(len(cl.Voters), len(r.pool.Catalog.State().Shards[r.id].Members))
	answers, unasked := r.askVoters(ctx, cl, all, func(answers []proto.NamesReply) bool { return len(answers) >= copies })
	for _, addr := range unasked {
		r.lateNames.AddUnhurried(&nameWrite{NamesRequest: all, to: addr}, lateRest)
	}
	if len(answers) < copies {
		return errNoNameQuorum
	}
	return nil
}

// writeQuorum is a majority of the voters. While several members are being replaced it is more, so that it stays a majority
// whichever of them are then removed.
func writeQuorum(voters, planned int) int { return max(voters/2+1, voters-max(planned-1, 2)/2) }

// sendLateNames gives every member a copy, so that a recovery from any one of them loses little. No answer depends on that.
// The copies go in order, so that a removal follows its name.
func (r *replica) sendLateNames(writes []*nameWrite) {
	rows := map[string][]proto.NameRow{}
	for _, w := range writes {
		rows[w.to] = append(rows[w.to], w.Rows...)
	}
	for addr := range rows {
		ctx, cancel := context.WithTimeout(context.Background(), timeouts.Quorum)
		_, _ = r.callForNames(ctx, addr, proto.MethodMemberNames, &proto.NamesRequest{Rows: rows[addr]})
		cancel()
	}
}

// claimSlots returns a leader's claim, and the table and migration that stand if that is confirmed.
func (r *replica) claimSlots(ctx context.Context) (cl proto.LeaderClaim, table *proto.Table, m *migration, err error) {
	if cl, err = r.claimLead(ctx); err != nil || !cl.Made() {
		return cl, nil, nil, cmp.Or(err, errNoNameQuorum)
	}
	err = r.withSnapshot(brief, 0, func(v snapshot) (err error) {
		table = v.table
		m, err = v.migration()
		return err
	})
	return cl, table, m, err
}

// noteMoved reports whether the shard lacks one of some slots, and says so in a reply.
func noteMoved(reply *proto.NamesReply, table *proto.Table, asked cluster.SlotSet) bool {
	if gone := asked.Without(table.Owned); gone != (cluster.SlotSet{}) {
		reply.Verdict, reply.Peer = proto.NamesMoved, table.Slots[slices.Collect(gone.All)[0]].Peer
	}
	return reply.Verdict == proto.NamesMoved
}

func (r *replica) readNames(ctx context.Context, req *proto.NamesRequest) (reply proto.NamesReply, _ error) {
	cl, table, m, err := r.claimSlots(ctx)
	if err != nil || !req.Leftovers && noteMoved(&reply, table, req.Slots) {
		return reply, err
	}
	var parts []proto.NamesReply
	if req.Leftovers {
		req.Slots = req.Slots.Without(table.With(proto.Elsewhere))
	} else if arrived := m.arrived(); arrived.And(req.Slots) != (cluster.SlotSet{}) { // Their names are still being copied.
		part, err := r.sourceNames(ctx, m, *req)
		if err != nil {
			return reply, fmt.Errorf("%w: the shard that had the slot did not answer", proto.ErrNotNow)
		}
		parts = append(parts, part)
	}
	answers, _ := r.askVoters(ctx, cl, req, func(answers []proto.NamesReply) bool { return isExact(cl, answers) })
	if !isMajority(cl, answers) {
		return reply, errNoNameQuorum
	}
	reply = unite(append(parts, answers...))
	if reply.Claim = cl; !isExact(cl, answers) {
		reply.Verdict = max(reply.Verdict, r.judgeAbsent(cl, answers))
	}
	return reply, nil
}

func isMajority(cl proto.LeaderClaim, answers []proto.NamesReply) bool {
	return len(answers) > len(cl.Voters)/2
}

func isExact(cl proto.LeaderClaim, answers []proto.NamesReply) bool {
	caughtUp := 0
	for _, a := range answers {
		if a.CaughtUp {
			caughtUp++
		}
	}
	meetsEveryWrite := 2*caughtUp >= len(cl.Voters) || len(answers) == len(cl.Voters)
	return meetsEveryWrite && isMajority(cl, answers)
}

// judgeAbsent says whether it is worth waiting for the voters that did not answer. It is not if all are silent, and being replaced.
func (r *replica) judgeAbsent(cl proto.LeaderClaim, answers []proto.NamesReply) proto.NamesVerdict {
	state := r.pool.Catalog.State()
	for _, voter := range cl.Voters {
		addr, _ := r.etcd.AddrOf(voter)
		answered := slices.ContainsFunc(answers, func(a proto.NamesReply) bool { return a.Term.Member == voter })
		stays := slices.ContainsFunc(state.Shards[r.id].Members, func(id cluster.NodeID) bool {
			return state.Nodes[id].Addr == addr && !state.Nodes[id].Dead
		})
		if mayAnswer := stays || r.pool.Calls.Alive(addr); mayAnswer && !answered {
			return proto.NamesUnsure
		}
	}
	return proto.NamesLost
}

// unite returns the names that any of some replies has, each with its latest stamp. A page ends where the shortest does.
func unite(parts []proto.NamesReply) (all proto.NamesReply) {
	for _, part := range parts {
		all.Rows, all.Crowded, all.Verdict = append(all.Rows, part.Rows...), all.Crowded || part.Crowded, max(all.Verdict, part.Verdict)
		if part.Next != "" && (all.Next == "" || part.Next < all.Next) {
			all.Next = part.Next
		}
	}
	all.Rows = slices.DeleteFunc(all.Rows, func(row proto.NameRow) bool { return all.Next != "" && row.Key >= all.Next })
	slices.SortFunc(all.Rows, func(a, b proto.NameRow) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(b.Stamp, a.Stamp))
	})
	all.Rows = slices.CompactFunc(all.Rows, func(a, b proto.NameRow) bool { return a.Key == b.Key })
	return all
}

// askVoters returns the answers of those that are in the leader's term, as soon as they are enough. It asks a bare majority, and
// the others only if those fail it or are late. It leaves out the dead.
func (r *replica) askVoters(
	ctx context.Context, cl proto.LeaderClaim, req *proto.NamesRequest, enough func([]proto.NamesReply) bool,
) (answers []proto.NamesReply, unasked []string) {
	var slow []string
	for _, id := range slices.Sorted(slices.Values(cl.Voters)) {
		switch addr, known := r.etcd.AddrOf(id); {
		case !known || id == cl.Leader.Member:
		case r.pool.Calls.Healthy(addr):
			unasked = append(unasked, addr)
		case r.pool.Calls.Alive(addr):
			slow = append(slow, addr)
		}
	}
	unasked = slices.Concat([]string{r.Addr()}, unasked, slow)
	replies, pending := make(chan proto.NamesReply, len(unasked)), 0
	ask := func(count int) {
		for ; count > 0 && len(unasked) > 0; count, pending, unasked = count-1, pending+1, unasked[1:] {
			go func(addr string) { replies <- r.askVoter(ctx, addr, req) }(unasked[0])
		}
	}
	began, late := time.Now(), time.NewTimer(r.nameTiming.HedgeAfter())
	defer late.Stop()
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Commit)
	defer cancel()
	for ask(len(cl.Voters)/2 + 1); pending > 0 && !enough(answers); {
		select {
		case reply := <-replies:
			inTerm := reply.Term.Term == cl.Leader.Term || reply.Term.Member == cl.Leader.Member
			if inTerm && slices.Contains(cl.Voters, reply.Term.Member) {
				answers = append(answers, reply)
			}
			if pending--; pending == 0 && !enough(answers) {
				ask(len(unasked))
			}
		case <-late.C:
			ask(len(unasked))
		case <-ctx.Done():
			return answers, unasked
		}
	}
	r.nameTiming.Observe(time.Since(began))
	return answers, unasked
}

// askVoter returns a reply with no term if the call fails.
func (r *replica) askVoter(ctx context.Context, addr string, req *proto.NamesRequest) (reply proto.NamesReply) {
	var err error
	if addr == r.Addr() {
		reply, err = r.ownNames(req)
	} else {
		reply, err = r.callForNames(ctx, addr, proto.MethodMemberNames, req)
	}
	if err != nil {
		return proto.NamesReply{}
	}
	return reply
}
