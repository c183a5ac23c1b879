package catalog

import (
	"coppice.dev/coppice/internal/cluster"
)

// StoreReport is what one node knows of the bucket and of lost packs.
type StoreReport struct {
	// BucketProblem is why the node cannot move packs to the bucket.
	BucketProblem string `json:",omitempty"`
	// LostPacks counts those of the shards that the node looks after.
	LostPacks int `json:",omitempty"`
}

// BucketStatus is the cluster's bucket.
type BucketStatus struct {
	Address string `json:"address"`
	// Problems maps each node that cannot move packs to the bucket to the reason.
	Problems map[string]string `json:"problems,omitempty"`
}

// addStores sums up the nodes' reports.
func (s *Status) addStores(state *cluster.State, nodes []cluster.Node, pongs []*pong) {
	problems := map[string]string{}
	var troubled []string
	for i, pong := range pongs {
		if pong == nil {
			continue
		}
		s.LostPacks += pong.Store.LostPacks
		if problem := pong.Store.BucketProblem; problem != "" {
			problems[nodes[i].Name], troubled = problem, append(troubled, nodes[i].Name)
		}
	}
	if state.Bucket != "" {
		s.Bucket = &BucketStatus{Address: state.Bucket, Problems: problems}
	}
	if len(troubled) > 0 {
		s.note(Degraded, "Nothing is written to the bucket by %s, so new packs stay on the nodes. %s says: %s.",
			list(troubled, "or"), troubled[0], problems[troubled[0]])
	}
	if s.LostPacks > 0 {
		s.note(Degraded, "%d packs are lost, and pushes that rest on them are refused. `coppice fsck REPO` looks again "+
			"and names the refs, and `coppice mend REPO PATH` rebuilds the packs from a clone.", s.LostPacks)
	}
}
