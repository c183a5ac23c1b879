package node

import (
	"cmp"
	"errors"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
)

var errNoPackStore = errors.New("this node has no pack store open")

// sideloads lends the node's pack store to its shards, which start before that is open.
type sideloads struct {
	// opened is closed once disk is set, or is known to be nil for good, and abandoned as the node stops.
	opened, abandoned chan struct{}
	disk              *nodes.Disk
	cache             *packstore.Cache
	// wiped is set for as long as the folder has the wipedMark.
	wiped atomic.Bool
}

func newSideloads() *sideloads {
	return &sideloads{opened: make(chan struct{}), abandoned: make(chan struct{})}
}

func (s *sideloads) open(disk *nodes.Disk, cache *packstore.Cache, wiped bool) {
	s.disk, s.cache = disk, cache
	s.wiped.Store(wiped)
	close(s.opened)
}

func (s *sideloads) abandon() {
	select {
	case <-s.opened:
	default:
		close(s.abandoned)
	}
}

func (s *sideloads) await() (*nodes.Disk, error) {
	select {
	case <-s.opened:
		return s.disk, nil
	case <-s.abandoned:
		return nil, errNoPackStore
	}
}

// Keep implements etcdgroup.Sideloads.
func (s *sideloads) Keep(packs []etcdgroup.Sideload) error {
	disk, _ := s.await()
	if disk == nil {
		return errNoPackStore
	}
	for _, pack := range packs {
		s.cache.OfferIndex(nodes.SideloadedName(pack.Name), pack.Data)
	}
	return disk.Keep(packs)
}

// Load implements etcdgroup.Sideloads. A node that has joined with no pack store never had one.
func (s *sideloads) Load(name string) ([]byte, error) {
	disk, err := s.await()
	if disk == nil {
		return nil, err
	}
	data, err := disk.Load(name)
	if data == nil && s.wiped.Load() {
		return nil, cmp.Or(err, etcdgroup.ErrSideloadLost)
	}
	return data, err
}
