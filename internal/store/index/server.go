package index

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// syncEvery bounds how long an entry stays only in memory.
	syncEvery = 250 * time.Millisecond
	// pageBytes is about the most that travels in one call.
	pageBytes = 128 << 10
)

// Server keeps a pack node's share of the index. A node may start with an old or empty disk, so it must not take
// what it has for all there is (I8). Anti-entropy takes it through four states:
//
//	synced   Of one partition: the nodes that it has yet to compare that with make no quorum, so they cannot
//	         be hiding an entry. Only a synced answer counts towards a reader's quorum.
//	ready    Every partition that it owns is synced, and it has heard from all their other owners.
//	         The node may report that it has started.
//	safe     It has nothing left to fetch from anyone, and holds no misplaced entry that its owners may not have fetched.
//	         Once all nodes are safe, one of them may lose its disk.
//	drained  It has also moved the misplaced entries that it held to their owners, and so may leave.
type Server struct {
	table *table
	inbox inbox
	peers *Client
	// synced marks the partitions that this node owns and has synced.
	synced   [partitions]atomic.Bool
	suspects suspects
	// inheriting marks those that it has come to own, and has yet to sync.
	inheriting [partitions]atomic.Bool
	// ready is set once it has heard from all their other owners, and fetched is when it last got a page.
	ready   atomic.Bool
	fetched atomic.Pointer[time.Time]
	// filled is the last placement under which it had nothing left to fetch, and drained the last with nothing to move either.
	filled, drained atomic.Pointer[placement]
	// missed is set when this node is known to lack some entries, and damaged if it once had them.
	missed, damaged atomic.Bool
	// misplaced marks the partitions of others on which this node has taken entries.
	misplaced [partitions]atomic.Bool
	// late counts the durable puts of misplaced entries during a redundancy check, and lateMoved those since moved.
	// Their writers may not have known of the change of topology, and so have put them all in one zone.
	late, lateMoved atomic.Int64

	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// Serve answers calls about the entries in db, which must have been opened with Merger. Through peers
// it fetches the entries that it lacks, and moves misplaced ones to their owners. A newcomer has never run before.
func Serve(calls *rpc.Server, db *pebble.DB, peers *Client, newcomer bool) *Server {
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{table: newTable(db), peers: peers, stop: stop}
	s.fetched.Store(new(time.Now()))
	if newcomer {
		s.inheritFrom(new(placement))
	} else if !s.hasTrustedDisk() {
		s.suspectSelf()
	}
	s.inbox.filling = make(chan struct{}, 1)
	calls.HandleSomeInline(methodPut, suitsInbox, s.put)
	calls.Handle(methodGet, s.get)
	calls.Handle(methodDigests, s.digests)
	calls.Handle(methodSummary, s.summary)
	calls.Handle(methodPage, s.page)
	s.tasks.Go(func() { s.runAntiEntropy(ctx, usualPacing()) })
	s.tasks.Go(func() { s.runExpiry(ctx) })
	s.tasks.Go(func() { s.runInbox(ctx) })
	s.tasks.Go(func() {
		for wait.Beat(ctx, syncEvery) {
			unsynced := s.table.unsynced.Swap(false)
			if !unsynced {
				continue
			}
			background.Note(ctx, "sync_index", s.table.sync())
		}
	})
	return s
}

// Close stops the Server's background work. It must come before its Pebble is closed.
func (s *Server) Close() {
	s.stop()
	s.tasks.Wait()
}

func (s *Server) put(_ context.Context, body []byte) ([]byte, error) {
	var req putRequest
	if err := decodeSets(body, req.fields, &req.sets); err != nil {
		return nil, err
	}
	if req.resync {
		s.missed.Store(true)
	}
	if suitsInbox(body) {
		return nil, s.inbox.add(req.sets, len(body))
	}
	return s.take(req)
}

// take stores some entries, and returns the reply to their call.
func (s *Server) take(req putRequest) ([]byte, error) {
	err := s.store(req)
	// The placement is read last, so that an entry which arrives as its partition leaves is moved to its owners.
	p := s.peers.placer.current()
	misplaced := false
	for _, e := range req.sets {
		if on := partitionOf(e.key); !p.owns(s.peers.self, on) {
			s.misplaced[on].Store(true)
			misplaced = true
		}
	}
	mayBeLate := req.sync && !s.peers.placer.catalog.State().Redundancy.Done()
	if misplaced && mayBeLate {
		s.late.Add(1)
	}
	var disputed partitionList
	for _, claimed := range req.rosters {
		if claimed.on >= partitions || claimed.roster != p.roster(claimed.on) {
			disputed = append(disputed, claimed.on)
		}
	}
	if disputed == nil {
		return nil, err
	}
	return message.Encode(disputed.fields), err
}

func (s *Server) store(req putRequest) error {
	if !req.whole {
		return s.table.add(req.sets, req.sync)
	}
	if _, err := s.table.addNews(req.sets); err != nil {
		return err
	}
	return s.table.sync() // What it had already may not have been synced either.
}

func (s *Server) get(_ context.Context, body []byte) ([]byte, error) {
	var req getRequest
	if message.Decode(body, req.fields) != nil {
		return nil, message.ErrMalformed
	}
	var reply getReply
	for i, key := range req.keys {
		if !validKey(key) {
			return nil, message.ErrMalformed
		}
		if i == 0 { // The other keys are on the same partition.
			on, p := partitionOf(key), s.peers.placer.current()
			s.emptyInboxFor(on)
			isTheirOwner := p.owns(s.peers.self, on) && p.roster(on) == req.roster
			reply.synced = isTheirOwner && s.synced[on].Load() && !s.missed.Load()
		}
		head, err := s.table.appendHead(nil, key, min(int(min(req.limit, MaxMembers)), kindOf(key).maxMembers()))
		if err != nil {
			return nil, err
		}
		reply.sets = append(reply.sets, head)
	}
	return message.Encode(reply.fields), nil
}

func (s *Server) digests(_ context.Context, body []byte) (_ []byte, err error) {
	var asked partitionList
	if message.Decode(body, asked.fields) != nil || !asked.valid() {
		return nil, message.ErrMalformed
	}
	s.emptyInboxFor(asked...)
	// It says where it is suspect first, since it opens a gap before it clears itself.
	reply := digestReply{suspect: slices.DeleteFunc(slices.Clone(asked), func(i partition) bool { return !s.isSuspect(i) })}
	reply.inheriting = slices.DeleteFunc(slices.Clone(asked), func(i partition) bool { return !s.inheriting[i].Load() })
	// The roster comes before the digests too. Any write that those miss is then judged by this roster, or a later one.
	reply.roster = s.peers.placer.current().roster(asked...)
	reply.digests, err = s.table.digests(asked)
	return message.Encode(reply.fields), err
}

func (s *Server) summary(_ context.Context, body []byte) ([]byte, error) {
	var asked partitionList
	if message.Decode(body, asked.fields) != nil || !asked.valid() {
		return nil, message.ErrMalformed
	}
	return s.table.summarize(asked)
}

func (s *Server) page(_ context.Context, body []byte) ([]byte, error) {
	var req pageRequest
	err := message.Decode(body, req.fields)
	if err != nil || len(req.after) < len(partition(0).firstKey()) || req.after[0] != keyPrefix ||
		partitionOf(req.after) >= partitions || !req.then.valid() {
		return nil, message.ErrMalformed
	}
	p, err := s.readPage(req, pageBytes)
	return message.Encode(p.fields), err
}

// readPage ends a page with the set that takes it to so many bytes.
func (s *Server) readPage(req pageRequest, bytes int) (p page, _ error) {
	s.table.beginBulk()
	defer s.table.endBulk()
	known := listedIn(req.except)
	for after := req.after; ; p.further++ {
		err := s.table.scan(after, func(e encodedSet) bool {
			otherKind := req.only != 0 && kindOf(e.key) != req.only
			if otherKind || known(e) {
				return true
			}
			p.sets = append(p.sets, encodedSet{slices.Clone(e.key), slices.Clone(e.entries)})
			bytes -= len(e.key) + len(e.entries)
			p.more = bytes <= 0
			return !p.more
		})
		if err != nil || p.more || int(p.further) == len(req.then) {
			return p, err
		}
		after = req.then[p.further].firstKey()
	}
}
