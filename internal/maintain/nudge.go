package maintain

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	methodNudge rpc.Method = "maintain.nudge"

	nudgeSenders = 4
	nudgeTimeout = time.Second
)

// CompactionRequester tells workers which lines have packs to merge, so that they need not search for them. A
// nudge is a hint: if it is lost, the line's next push sends another.
type CompactionRequester struct {
	calls   *rpc.Client
	catalog cluster.Catalog
	unsent  *queue
	staff   cluster.Memo[staff]
}

// NewCompactionRequester returns a CompactionRequester that sends nothing until Run.
func NewCompactionRequester(calls *rpc.Client, catalog cluster.Catalog) *CompactionRequester {
	return &CompactionRequester{calls: calls, catalog: catalog, unsent: newQueue("nudge")}
}

// RequestCompaction never blocks.
func (n *CompactionRequester) RequestCompaction(repo cluster.RepoID, name line.Name) {
	n.unsent.add(lineKey{repo, name})
}

// Run sends nudges until ctx ends.
func (n *CompactionRequester) Run(ctx context.Context) {
	n.unsent.serve(ctx, nudgeSenders, func(key lineKey) bool {
		ctx, cancel := context.WithTimeout(ctx, nudgeTimeout)
		defer cancel()
		n.staff.Of(n.catalog.State(), staffOf).nudge(ctx, n.calls, key)
		return false
	})
}

// staff is whom there is to nudge, in one State.
type staff struct {
	workers []cluster.Node
	crews   *cluster.AffinityGroups
}

func staffOf(state *cluster.State) staff { return staff{workersOf(state), state.AffinityGroups()} }

// nudge reports whether a worker took the line. A line always goes to the same one, so that two seldom
// make the same merge. That is its ref's home if possible, which has its packs.
func (s staff) nudge(ctx context.Context, calls *rpc.Client, key lineKey) bool {
	req := message.Encode(key.fields)
	workers := lineUp(s.workers, uint64(key.slot()))
	if home, ok := s.crews.Owner(key.slot(), key.Ref); ok && home.Roles.Has(cluster.RoleWorker) {
		workers = slices.Insert(workers, 0, home)
	}
	for _, worker := range workers {
		if calls.Alive(worker.Addr) {
			if _, err := calls.Call(ctx, worker.Addr, methodNudge, req); err == nil {
				return true
			}
		}
	}
	return false
}

func (key *lineKey) fields(c *message.Codec) {
	message.Int(c, 1, &key.repo)
	message.Fixed(c, 2, key.ID[:])
	message.Text(c, 3, &key.Ref)
}

func (key lineKey) slot() cluster.Slot { return refstore.Key{Repo: key.repo, Name: key.Ref}.Slot() }

func (w *Worker) nudged(_ context.Context, req []byte) ([]byte, error) {
	var key lineKey
	if err := message.Decode(req, key.fields); err != nil {
		return nil, err
	}
	w.tails.add(key)
	return nil, nil
}
