package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// enrolment is a node's wish to be in the catalog, as it now describes itself.
type enrolment struct {
	Self cluster.Node
	// CachedID is who the node was when it last ran, or zero, and CachedCheck the last redundancy check that it knew of then.
	CachedID    cluster.NodeID
	CachedCheck int64
	// AllowOneReplica is the node's flag. The cluster keeps it.
	AllowOneReplica bool `json:",omitempty"`
	// LastShard is the highest of which the node has data. The catalog has given that id out, unless it was put back from an earlier day.
	LastShard cluster.ShardID `json:",omitempty"`
}

// enrol tries the enrolment on this node's own copy first, which must be current. That explains a refusal, and most restarts change nothing.
func (a *Agent) enrol(ctx context.Context) error {
	lastShard, err := a.cfg.Host.LastShard()
	if err != nil {
		return err
	}
	e := enrolment{a.cfg.Self, a.cachedID, a.cachedCheck, a.cfg.AllowOneReplica, lastShard}
	for {
		_, listed := a.Self()
		if rows, err := editRows(a.State(), e.apply); err != nil || len(rows) == 0 {
			return err
		}
		if !listed {
			a.newcomer.Store(true)
		}
		if _, err := a.amend(ctx, amendment{Enrol: &e}); !errors.Is(err, errNotAmended) {
			return err
		}
		if err := a.Sync(ctx); err != nil {
			return err
		}
	}
}

// apply changes nothing if it fails.
func (e enrolment) apply(s *cluster.State) error {
	self := e.Self
	if isRemoved(s, self) {
		return ErrRemoved
	}
	for _, node := range s.Nodes {
		switch {
		case node.Name == self.Name && node.Addr == self.Addr:
			if node.Roles.Has(cluster.RolePacks) && !self.Roles.Has(cluster.RolePacks) {
				return fmt.Errorf("%s holds packs, so it cannot give up that role: start it with the role, run "+
					"`coppice node remove %[1]s`, and once it has left, `coppice node admit %[1]s`", node.Name)
			}
			self.ID, self.Leaving = node.ID, node.Leaving
		case node.Name == self.Name || node.Addr == self.Addr:
			return fmt.Errorf("the cluster has a node named %s at %s, and a node keeps both for life: "+
				"if this is that node, set name and advertise to them; if it is another, give it its own; "+
				"if it replaces that one, %s", node.Name, node.Addr, adviseOnReplacing(s, node))
		}
	}
	if e.CachedID != 0 && self.ID != e.CachedID {
		return ErrStaleID
	}
	if err := e.checkReplicas(s, s.Nodes[self.ID]); err != nil {
		return err
	}
	s.AllowOneReplica = s.Replicas == 1 && (s.AllowOneReplica || e.AllowOneReplica)
	if self.ID == 0 {
		s.LastNode++
		self.ID = s.LastNode
	}
	s.Nodes[self.ID] = self
	if e.LastShard > s.LastShard { // Or a shard of that other history would be taken for a new one. Other nodes may have later ones.
		s.LastShard = e.LastShard + cluster.ShardID(resumeLeap.nodesAndShards)
	}
	endReservation(s, self.ID)
	if e.CachedID != 0 && e.CachedCheck != s.Redundancy.Since {
		s.BeginRedundancyCheck() // Its copy was old, and it may have placed packs by that.
	}
	return nil
}

func isRemoved(s *cluster.State, node cluster.Node) bool {
	return slices.Contains(s.Removed, cluster.Tombstone{Name: node.Name, Addr: node.Addr})
}
