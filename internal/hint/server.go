package hint

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wait"
	"coppice.dev/coppice/internal/wire"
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
	current [shelves]atomic.Bool
	// whole is set once it has heard from all their other owners, and fetched is when it last got a page.
	whole   atomic.Bool
	fetched atomic.Pointer[time.Time]
	// settled is the last placement under which it had nothing left to fetch or to hand on.
	settled atomic.Pointer[placement]
	// missed is set when this node is known to lack some hints, and damaged if it once had them.
	missed, damaged atomic.Bool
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

func (s *Server) put(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	if r.Bool() {
		s.missed.Store(true)
	}
	sync := r.Bool()
	entries, err := decodeEntries(r.Rest())
	if err != nil {
		return nil, err
	}
	err = s.sets.add(entries, sync)
	// The placement is read last, so that a hint which arrives as its shelf leaves is handed on.
	p := s.peers.placer.current()
	if slices.ContainsFunc(entries, func(e entry) bool { return !p.owns(s.peers.self, shelfOf(e.key)) }) {
		s.strays.Store(true)
		if sync && !s.peers.placer.catalog.State().Redundancy.Done() {
			s.late.Add(1)
		}
	}
	return nil, err
}

func (s *Server) get(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	limit := int(min(r.Uint(), MaxMembers))
	var reply wire.Writer
	for r.More() {
		key := r.Bytes()
		if !validKey(key) {
			return nil, wire.ErrMalformed
		}
		if on := shelfOf(key); reply == nil { // The other keys are on the same shelf.
			reply.Bool(s.current[on].Load() && !s.missed.Load() && s.peers.placer.current().owns(s.peers.self, on))
		}
		head, err := s.sets.appendHead(nil, key, min(limit, kindOf(key).maxMembers()))
		if err != nil {
			return nil, err
		}
		reply.Bytes(head)
	}
	return reply, r.Done()
}

func (s *Server) digests(_ context.Context, req []byte) ([]byte, error) {
	digests, err := s.sets.digests(readShelves(req))
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.BigEndian, digests)
}

func (s *Server) page(_ context.Context, after []byte) ([]byte, error) {
	if len(after) < len(shelf(0).firstKey()) || after[0] != keyPrefix || shelfOf(after) >= shelves {
		return nil, wire.ErrMalformed
	}
	var page wire.Writer
	err := s.sets.scan(after, func(e entry) bool {
		page = e.appendTo(page)
		return len(page) < pageBytes
	})
	return page, err
}
