package nodes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
)

// A small pack is kept by the members of its ref's shard. So it need not be sent at all: it can be sideloaded with the swap that
// names it, and the shard's log then brings it to each member's Disk. The rule on quorums and zones stays with the writer, which
// sideloads a pack only if every quorum of the members would make it durable (I2).

const (
	// maxSideloadedBytes keeps a pack from delaying the swaps behind it for long.
	maxSideloadedBytes = 256 << 10
	// No node answers for a sideloaded pack, so the writer asks each every askRoomEvery whether it is full.
	askRoomEvery = 500 * time.Millisecond
)

// Sideload is for packstore.Sideload.
func (w *writer) Sideload() (packstore.Location, []byte) {
	if w.err != nil || w.size > maxSideloadedBytes {
		return packstore.Location{}, nil
	}
	members := w.client.membersFor(w.name)
	if members == nil {
		return packstore.Location{}, nil
	}
	at := packstore.Location{Name: w.name, Size: w.size, Nodes: ids(members)}
	return w.client.nameShard(at), packstore.AppendChecksummed(nil, w.name, 0, w.chunk.Bytes())
}

// nameShard has a pack that was written to just the members of its shard say so, unless the mover may take it elsewhere.
func (c *Client) nameShard(at packstore.Location) packstore.Location {
	members := c.keepersFor(at.Name)
	isLeftOut := func(n cluster.Node) bool { return !slices.Contains(at.Nodes, n.ID) }
	onMembers := len(members) == len(at.Nodes) && !slices.ContainsFunc(members, isLeftOut)
	if onMembers && !Movable(at) {
		at.Nodes = []cluster.NodeID{packstore.TheShard}
	}
	return at
}

func (c *Client) keepersFor(name packstore.Name) []cluster.Node {
	state := c.catalog.State()
	if name.Epoch > state.Epoch { // A member may have begun to move or to leave, and its check would not wait for this pack.
		return nil
	}
	return c.keepers.Of(state, keepersOf)[state.Owners[name.Slot]]
}

// membersFor returns the members of a pack's shard, if they are all fit to hold it.
func (c *Client) membersFor(name packstore.Name) []cluster.Node {
	members := c.keepersFor(name)
	for _, n := range members {
		c.askRoom(n)
		if c.unable(n) { // A slow one delays no quorum that it would not delay anyway.
			return nil
		}
	}
	return members
}

// keepersOf returns the members of each shard whose swaps may sideload packs.
func keepersOf(state *cluster.State) map[cluster.ShardID][]cluster.Node {
	takers, keepers := map[cluster.NodeID]cluster.Node{}, map[cluster.ShardID][]cluster.Node{}
	for _, n := range state.PackNodes() {
		if !n.Roles.Has(cluster.RoleRefs) {
			return nil // It would get no work.
		}
		takers[n.ID] = n
	}
	minZones := state.MinZones()
	for id, shard := range state.Shards {
		var members []cluster.Node
		for _, member := range shard.Members {
			if n, ok := takers[member]; ok {
				members = append(members, n)
			}
		}
		whole := len(members) == len(shard.Members) && len(members) == state.Replicas
		if whole && cluster.CountZones(narrowestQuorum(members)) >= minZones {
			keepers[id] = members
		}
	}
	return keepers
}

// narrowestQuorum returns the majority of some nodes that is in the fewest zones.
func narrowestQuorum(nodes []cluster.Node) []cluster.Node {
	crowded := slices.SortedFunc(slices.Values(nodes), func(a, b cluster.Node) int {
		return cmp.Or(countIn(b.Zone, nodes)-countIn(a.Zone, nodes), cmp.Compare(a.Zone, b.Zone))
	})
	return crowded[:len(nodes)/2+1]
}

func (c *Client) askRoom(n cluster.Node) {
	load := c.load(n.ID)
	if n.ID == c.self && c.own.disk != nil {
		if c.own.disk.full.Load() {
			load.noteFull()
		}
		return
	}
	last := load.askedAt.Load()
	due := last == nil || time.Since(*last) > askRoomEvery
	if due && load.askedAt.CompareAndSwap(last, new(time.Now())) {
		c.calls.Start(n.Addr, methodRoom, nil, func(_ []byte, err error) { _ = c.learn(context.Background(), n, err) })
	}
}

// Keep implements etcdgroup.Sideloads. It draws on the reserve of a disk that is full, as the shard cannot go on without it.
func (d *Disk) Keep(sideloads []etcdgroup.Sideload) error {
	byName := func(a, b etcdgroup.Sideload) int { return cmp.Compare(a.Name, b.Name) }
	sideloads = slices.SortedFunc(slices.Values(sideloads), byName) // So no two calls wait for each other's locks.
	var absent []segments.Record
	for _, blob := range slices.CompactFunc(sideloads, func(a, b etcdgroup.Sideload) bool { return a.Name == b.Name }) {
		r := segments.Record{Name: SideloadedName(blob.Name), Size: packstore.ContentSize(int64(len(blob.Data))), Checksummed: blob.Data}
		d.lockToPut(r.Name)
		defer d.putting.Unlock(r.Name)
		if held, ok := d.findToKeep(r.Name); !ok {
			r.New = true
			absent = append(absent, r)
			_ = d.roomForSmall(r.Size) // It has the disk measured in time.
		} else if held.Damaged {
			if err := d.replace(r.Name, r.Size, r.Checksummed); err != nil {
				return err
			}
		}
	}
	if len(absent) == 0 {
		return nil
	}
	return d.appendRecords(absent)
}

// findToKeep is find, but waits out a deletion that began before the sideload was held.
func (d *Disk) findToKeep(name packstore.Name) (Copy, bool) {
	if _, ok := d.find(name); !ok {
		return Copy{}, false
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.find(name)
}

func (d *Disk) heldSideloads() (func(packstore.Name) bool, error) {
	if d.Held == nil {
		return func(packstore.Name) bool { return false }, nil
	}
	isHeld, err := d.Held()
	return func(name packstore.Name) bool {
		key := name.Key()
		return isHeld(string(key[:]))
	}, err
}

// Load implements etcdgroup.Sideloads.
func (d *Disk) Load(name string) ([]byte, error) {
	var checksummed []byte
	wasComplete := d.indexIsComplete()
	held, err := d.stat(SideloadedName(name))
	if err == nil {
		checksummed, err = d.read(nil, held, 0, chunkBlocks)
	}
	switch isAbsent := errors.Is(err, packstore.ErrGone); {
	case isAbsent && wasComplete && d.indexIsComplete():
		return nil, nil
	case isAbsent || isDamage(err):
		return nil, etcdgroup.ErrSideloadLost
	}
	return checksummed, err
}

// SideloadedName is that of the pack which a sideload holds.
func SideloadedName(name string) packstore.Name {
	return packstore.NameOfKey([packstore.NameBytes]byte([]byte(name)))
}
