package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/background"
)

// StoreReport is what one node knows of the bucket, of lost packs and of its background work.
type StoreReport struct {
	// BucketProblem is why the node cannot move packs to the bucket.
	BucketProblem string `json:",omitempty"`
	// LostPacks counts those of the shards that the node looks after.
	LostPacks int `json:",omitempty"`
	// LostIn are some of their repositories.
	LostIn []cluster.RepoID `json:",omitempty"`
	// BytesToMove is what those shards would move to even out the disks.
	BytesToMove int64 `json:",omitempty"`
	// CopiesBehind means that it has yet to renew the standby copies after a move or a recovery.
	CopiesBehind bool `json:",omitempty"`
	// Reindexing counts its members of shards whose tables are not complete.
	Reindexing int `json:",omitempty"`
	// FullShards are those that it leads, and that refuse new refs.
	FullShards []cluster.ShardID `json:",omitempty"`
	// Forfeits is the undo that the node has given up, as the cluster's maintenance owner.
	Forfeits []cluster.Forfeit `json:",omitempty"`
	// Failing is the background work that keeps failing there.
	Failing []background.Failure `json:",omitempty"`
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
	var troubled, full []string
	var lostIn []cluster.RepoID
	for i, pong := range pongs {
		if pong == nil {
			continue
		}
		s.LostPacks += pong.Store.LostPacks
		lostIn = append(lostIn, pong.Store.LostIn...)
		s.Reindexing += pong.Store.Reindexing
		for _, id := range pong.Store.FullShards {
			full = append(full, etcdgroup.Name(id))
		}
		s.Forfeits = append(s.Forfeits, pong.Store.Forfeits...)
		s.Nodes[i].Failing = pong.Store.Failing
		if problem := pong.Store.BucketProblem; problem != "" {
			problems[nodes[i].Name], troubled = problem, append(troubled, nodes[i].Name)
		}
	}
	if state.Bucket != "" {
		s.Bucket = &BucketStatus{Address: state.Bucket, Problems: problems}
	}
	if len(troubled) > 0 {
		s.notePrivately(Degraded, "Nothing is written to the bucket by %s, so new packs stay on the nodes. %s says: %s.",
			list(troubled, "or"), troubled[0], problems[troubled[0]])
	}
	if s.LostPacks > 0 {
		s.note(Degraded, "%d packs are lost, and pushes that rest on them are refused. `coppice fsck REPO` looks again "+
			"and names the refs, and `coppice mend REPO PATH` puts them back from a backup or a clone.", s.LostPacks)
		s.nameDamagedRepos(state, lostIn)
		if slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Leaving }) {
			s.note(Degraded, "A node's removal waits until the lost packs that it had are mended or given up.")
		}
	}
	if slices.Sort(full); len(full) > 0 {
		s.note(Degraded, "New refs are refused by %s, for want of room, and near the quota all but deletions are. Add nodes with the "+
			"refs role, or delete refs. `coppice names list` shows whose names take room.", list(slices.Compact(full), "and"))
	}
	if s.Reindexing > 0 {
		s.note(Repairing, "%d members of shards are building their tables of commits. Nothing is at risk, but until that ends "+
			"a request for a commit by its id may have to wait, or be sent again.", s.Reindexing)
	}
	s.adviseOnForfeits(state.Grace)
	s.adviseOnFailingWork()
}

// nameDamagedRepos gives the hidden ones their own advice, since fsck and mend cannot reach those.
func (s *Status) nameDamagedRepos(state *cluster.State, ids []cluster.RepoID) {
	var served []string
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		switch repo := state.RepoByID(id); {
		case repo.Served():
			served = append(served, repo.Name)
		case repo.Is(cluster.Restoring) && state.RepoNamed(repo.Hidden.Name) != nil: // To delete the name would delete that one.
			s.notePrivately(Degraded, "An unfinished restore has lost packs, and another repository has taken its name, %s. To give "+
				"the restore up, rename that repository, delete the name, and rename it back.", repo.Hidden.Name)
		case repo.Is(cluster.Restoring):
			s.notePrivately(Degraded, "The unfinished restore of %s has lost packs. Run that restore again, or give it up with "+
				"`coppice repo delete %[1]s`.", repo.Hidden.Name)
		case repo.Is(cluster.Deleted) && state.LastHidden(repo.Hidden.Name, cluster.Deleted).ID != id:
			s.notePrivately(Degraded, "A deleted repository %s has lost packs, and a later one of that name has been deleted too. "+
				"Wait until it is purged.", repo.Hidden.Name)
		case repo.Is(cluster.Deleted) && state.RepoNamed(repo.Hidden.Name) != nil:
			s.notePrivately(Degraded, "The deleted repository %s has lost packs, and another has taken its name. Wait until it is "+
				"purged, or rename the other, run `coppice repo undelete %[1]s` and mend it.", repo.Hidden.Name)
		case repo.Is(cluster.Deleted):
			s.notePrivately(Degraded, "The deleted repository %s has lost packs. Wait until it is purged, or run "+
				"`coppice repo undelete %[1]s` and mend it.", repo.Hidden.Name)
		case repo.Is(cluster.Purging):
			s.notePrivately(Degraded, "The former repository %s has lost packs, and is being purged.", repo.Hidden.Name)
		}
	}
	if len(served) > 0 {
		s.notePrivately(Degraded, "Packs are missing from %s. If fsck passes there, only refs that were lately deleted or forced "+
			"had them, and they are given up after the grace period of %v.", list(served, "and"), state.Grace)
	}
}

func (s *Status) adviseOnForfeits(grace time.Duration) {
	var whose []string
	for _, f := range s.Forfeits {
		whose = append(whose, fmt.Sprintf("%s (up to %s UTC)", f.Credentials, f.UpTo.Format(time.DateTime)))
	}
	if len(whose) > 0 {
		s.notePrivately(Healthy, "The disks lack room for %v of garbage, so some force-pushes and deletions can no longer be undone: "+
			"those of refs pushed by %s. To keep more, add disk space or give the credential a quota.", grace, list(whose, "and"))
	}
}

// adviseOnFailingWork names each task once, with one of its failures. Health is about what may be lost now, and stays as it is.
func (s *Status) adviseOnFailingWork() {
	nodes, example := map[string][]string{}, map[string]background.Failure{}
	for _, node := range s.Nodes {
		for _, f := range node.Failing {
			nodes[f.Task], example[f.Task] = append(nodes[f.Task], node.Name), cmp.Or(example[f.Task], f)
		}
	}
	for _, task := range slices.Sorted(maps.Keys(nodes)) {
		f := example[task]
		if f.Subject != "" {
			f.Error = f.Subject + ": " + f.Error
		}
		s.notePrivately(Healthy, "The background task %s keeps failing on %s. On %s it has failed %d times in %v, last with: %s.",
			task, list(slices.Compact(nodes[task]), "and"), nodes[task][0], f.Count, f.Last.Sub(f.First).Round(time.Second), f.Error)
	}
}
