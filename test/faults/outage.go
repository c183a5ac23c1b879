package faults

import (
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// probeRefs is enough for every shard of a small cluster to have several.
const probeRefs = 48

// outages takes a majority from each shard in turn. No client can tell which shard has a ref, but just
// one does, so just one of the outages may stop it. The catalog group goes down with any shard that shares
// its nodes, and may stop nothing more. No node may be replaced meanwhile, so ReplaceAfter must be long.
func (r *run) outages() error {
	probes, err := r.load.NewProbes(r.ctx, fmt.Sprint("outages", r.played), probeRefs)
	if err != nil {
		return r.broke("progress", err)
	}
	status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
	if err != nil {
		return err
	}
	shards := slices.DeleteFunc(status.Groups, func(g rig.Group) bool { return g.Name == "catalog" })
	stoppedBy := map[string][]string{} // by ref
	for _, shard := range shards {
		// A pack that is short of a copy might have none outside the victims.
		if err := r.mend(); err != nil {
			return err
		}
		victims, err := r.majorityOf(shard, shards)
		if err != nil {
			return err
		}
		stop := []func([]*rig.Node) (func() error, error){r.kill, r.pause}[r.random.IntN(2)]
		end, _ := stop(victims) // neither fails
		err = r.span(record.Fault{Name: "outage of " + shard.Name}, victims, func() error {
			for ref, worked := range probes.Try(r.ctx, urls(r.others(victims))) {
				names := stoppedBy[ref]
				if !worked {
					names = append(names, shard.Name)
				}
				stoppedBy[ref] = names
			}
			return r.ctx.Err()
		})
		if err := errors.Join(err, end(), r.recover()); err != nil {
			return err
		}
	}
	for ref, names := range stoppedBy {
		if len(names) != 1 {
			r.log.Violation("contained", "%s has one shard, but was stopped by the outages of %v", ref, names)
		}
	}
	return nil
}

// among returns those of some nodes that are members of a group.
func among(g rig.Group, nodes []*rig.Node) []*rig.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *rig.Node) bool {
		return !slices.Contains(g.Members, rig.Member{Node: n.Name})
	})
}

// majorityOf draws a bare majority of a shard's members, which must be a majority of no other shard.
func (r *run) majorityOf(shard rig.Group, shards []rig.Group) ([]*rig.Node, error) {
	victims, majority := among(shard, r.cluster.Nodes), r.Cluster.Replicas/2+1
	r.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	victims = victims[:majority]
	for _, other := range shards {
		if other.Name != shard.Name && len(among(other, victims)) >= majority {
			return nil, fmt.Errorf("%s and %s share too many nodes to be stopped apart", shard.Name, other.Name)
		}
	}
	return victims, nil
}
