package index

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// syncEvery bounds how long a hint stays only in memory.
	syncEvery = 250 * time.Millisecond
	// pageBytes is about the most of a shelf that travels in one call.
	pageBytes = 128 << 10
)

// Server keeps a pack node's share of the hints. It has three degrees of being up to date. Readers count
// on a shelf that is current; the node is ready once it is whole; and another node may lose its disk, or
// this one leave, once it is settled.
type Server struct {
	sets  *sets
	peers *Client
	// current marks the shelves that this node owns and has caught up on.
	current [partitions]atomic.Bool
	// whole is set once it has heard from all their other owners, and fetched is when it last got a page.
	whole   atomic.Bool
	fetched atomic.Pointer[time.Time]
	// settled is the last placement under which it had nothing left to fetch or to hand on.
	settled atomic.Pointer[placement]
	// missed is set when this node is known to lack some hints, and damaged if it once had them.
	missed, damaged atomic.Bool
	// demoted is when a client last said that it may pass this node over.
	demoted moment
	// strays is set when this node may hold hints that belong elsewhere.
	strays atomic.Bool
	// late counts the puts of durable strays during a redundancy check, and handed those that were handed on.
	// Their writers may not have known of the change of topology, and so have put them all in one zone.
	late, handed atomic.Int64

	stop   context.CancelFunc
	chores sync.WaitGroup
}

// Serve answers calls about the hints in db, which must have been opened with Merger. Through peers
// it fetches the hints that it lacks, and hands on those that belong elsewhere.
func Serve(calls *rpc.Server, db *pebble.DB, peers *Client) *Server {
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{sets: newSets(db), peers: peers, stop: stop}
	s.fetched.Store(new(time.Now()))
	calls.Handle(methodPut, s.put)
	calls.Handle(methodDemote, func(context.Context, []byte) ([]byte, error) {
		s.demoted.set(time.Now())
		return nil, nil
	})
	calls.Handle(methodGet, s.get)
	calls.Handle(methodDigests, s.digests)
	calls.Handle(methodPage, s.page)
	s.chores.Go(func() { s.keepCurrent(ctx) })
	s.chores.Go(func() { s.keepSweeping(ctx) })
	s.chores.Go(func() {
		for wait.For(ctx, syncEvery) {
			if !s.sets.unsynced.Swap(false) {
				continue
			}
			if err := s.sets.sync(); err != nil {
				slog.Warn("cannot sync hints", "error", err)
			}
		}
	})
	return s
}

// Close stops the Server's background work. It must come before its Pebble is closed.
func (s *Server) Close() {
	s.stop()
	s.chores.Wait()
}

func (s *Server) put(_ context.Context, body []byte) ([]byte, error) {
	var req putRequest
	if err := decodeEntries(body, req.fields, &req.entries); err != nil {
		return nil, err
	}
	if req.catchUp {
		s.missed.Store(true)
	}
	err := s.sets.add(req.entries, req.sync)
	// The placement is read last, so that a hint which arrives as its shelf leaves is handed on.
	p := s.peers.placer.current()
	if slices.ContainsFunc(req.entries, func(e encodedSet) bool { return !p.owns(s.peers.self, partitionOf(e.key)) }) {
		s.strays.Store(true)
		if req.sync && !s.peers.placer.catalog.State().Redundancy.Done() {
			s.late.Add(1)
		}
	}
	reply := putReply{demoted: s.demoted.within(demotionLife)}
	return message.Append(nil, reply.fields), err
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
		if on := partitionOf(key); i == 0 { // The other keys are on the same shelf.
			reply.current = s.current[on].Load() && !s.missed.Load() && s.peers.placer.current().owns(s.peers.self, on) &&
				!(kindOf(key).volatile() && s.demoted.within(demotionLife))
		}
		head, err := s.sets.appendHead(nil, key, min(int(min(req.limit, MaxMembers)), kindOf(key).maxMembers()))
		if err != nil {
			return nil, err
		}
		reply.sets = append(reply.sets, head)
	}
	return message.Encode(reply.fields), nil
}

func (s *Server) digests(_ context.Context, body []byte) (_ []byte, err error) {
	var asked partitionList
	if message.Decode(body, asked.fields) != nil || slices.ContainsFunc(asked, func(i partition) bool { return i >= partitions }) {
		return nil, message.ErrMalformed
	}
	var reply digestList
	reply, err = s.sets.digests(asked)
	return message.Encode(reply.fields), err
}

func (s *Server) page(_ context.Context, body []byte) ([]byte, error) {
	var req pageRequest
	err := message.Decode(body, req.fields)
	if err != nil || len(req.after) < len(partition(0).firstKey()) || req.after[0] != keyPrefix || partitionOf(req.after) >= partitions {
		return nil, message.ErrMalformed
	}
	p, err := s.readPage(req.after)
	return message.Encode(p.fields), err
}

func (s *Server) readPage(after []byte) (p page, err error) {
	size := 0
	err = s.sets.scan(after, func(e encodedSet) bool {
		p.entries = append(p.entries, encodedSet{slices.Clone(e.key), slices.Clone(e.hints)})
		size += len(e.key) + len(e.hints)
		p.more = size >= pageBytes
		return !p.more
	})
	return p, err
}
