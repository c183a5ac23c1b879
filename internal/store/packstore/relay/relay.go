// Package relay is a cooperative cache for the packs of trunks.
//
// Every gateway reads every new pack of trunk, and only a few nodes hold it. So the gateways of a large cluster form cells,
// as many as the square root of their number. Each block is hashed to one gateway of a cell, which reads it for the others
// through its own cache. The holders then serve a block once to each cell: 15 times among 225 gateways.
//
// A relay only ever saves work. If it fails or is late, the reader asks the holders.
package relay

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"math"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	methodRead rpc.Method = "packs.relay"
	// maxBlocks is the longest read that is relayed. A longer one is a clone's, which few other gateways are making.
	maxBlocks = 7
)

// minGateways is the size of cluster from which a relay is worth its round trip.
var minGateways = limit.Of(48, 9)

// Store goes between a node's packstore.Cache and the store that holds the packs.
type Store struct {
	packstore.Store
	Calls   *rpc.Client
	Catalog cluster.Source
	Self    cluster.NodeID

	cell cluster.Memo[[]cluster.Node]
}

// forPeer is set in the context of a read that is being relayed, so that none is relayed twice.
type forPeer struct{}

// Serve has this node read for others, through the cache that is in front of its Store.
func Serve(server *rpc.Server, cache packstore.Store) {
	server.Handle(methodRead, func(ctx context.Context, encoded []byte) ([]byte, error) {
		var r request
		if err := message.Decode(encoded, r.fields); err != nil {
			return nil, err
		}
		blocks, err := cache.ReadBlocks(context.WithValue(ctx, forPeer{}, true), r.at, r.first, min(r.count, maxBlocks))
		return packstore.AppendChecksummed(nil, r.at.Name, r.first, bytes.Join(blocks, nil)), err
	})
}

// ReadBlocks implements packstore.Store.
func (s *Store) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	r := request{at, first, count}
	if addr := s.relayFor(r); addr != "" && ctx.Value(forPeer{}) == nil {
		if blocks, err := s.ask(ctx, addr, r); err == nil && len(blocks) == count {
			return blocks, nil
		}
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

// Sequential implements packstore.Caching.
func (s *Store) Sequential() packstore.Store { return s.Store }

// Uncached implements packstore.Caching.
func (s *Store) Uncached() packstore.Store { return s.Store }

func (s *Store) ask(ctx context.Context, addr string, r request) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Forward)
	defer cancel()
	ctx, stop := rpc.WhileHealthy(ctx, s.Calls.Alive, addr, timeouts.ForwardToSilent)
	defer stop()
	checksummed, err := s.Calls.Call(ctx, addr, methodRead, message.Encode(r.fields))
	if err != nil {
		return nil, err
	}
	return packstore.VerifyBlocks(r.at.Name, r.first, checksummed)
}

// relayFor returns an address, or "" if this node should make a read itself.
func (s *Store) relayFor(r request) string {
	state := s.Catalog.State()
	cell := s.cell.Of(state, s.cellIn)
	onFewOthers := len(r.at.Nodes) > 0 && !slices.Contains(r.at.Resolve(state).Nodes, s.Self)
	if len(cell) == 0 || !onFewOthers || !r.isCommon(state) {
		return ""
	}
	relay := cell[(uint64(crc32.ChecksumIEEE(r.at.Name.Nonce[:]))+uint64(r.first))%uint64(len(cell))]
	if relay.ID == s.Self || !s.Calls.Healthy(relay.Addr) {
		return ""
	}
	return relay.Addr
}

// cellIn returns this node's cell, if it has one. Cells keep within zones as far as they can.
func (s *Store) cellIn(state *cluster.State) []cluster.Node {
	gateways := state.Working(cluster.RoleGateway)
	if len(gateways) < minGateways {
		return nil
	}
	slices.SortStableFunc(gateways, func(a, b cluster.Node) int { return cmp.Compare(a.Zone, b.Zone) })
	for cell := range slices.Chunk(gateways, int(math.Ceil(math.Sqrt(float64(len(gateways)))))) {
		if slices.Contains(cell, state.Nodes[s.Self]) {
			return cell
		}
	}
	return nil
}

type request struct {
	at    packstore.Location
	first int64
	count int
}

// isCommon reports whether other gateways are likely to want the same blocks.
func (r *request) isCommon(state *cluster.State) bool {
	repo := state.RepoByID(r.at.Name.Repo)
	return repo != nil && r.count <= maxBlocks && r.at.Name.Slot == refstore.Key{Repo: repo.ID, Name: repo.Trunk}.Slot()
}

func (r *request) fields(c *message.Codec) {
	key := r.at.Name.Key()
	message.Fixed(c, 1, key[:])
	r.at.Name = packstore.NameOfKey(key)
	message.Int(c, 2, &r.at.Size)
	message.List(c, 3, &r.at.Nodes, func(id *cluster.NodeID, c *message.Codec) { message.Int(c, 1, id) })
	message.Int(c, 4, &r.first)
	message.Int(c, 5, &r.count)
}
