package maintain

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	methodCompact rpc.Method = "maintain.compact"

	requestSenders = 4
	requestTimeout = time.Second
)

// CompactionRequester tells workers which lines have packs to compact, so that they need not search for them. A
// request may be lost: the line's next push sends another.
type CompactionRequester struct {
	calls     *rpc.Client
	catalog   cluster.Catalog
	unsent    *queue
	workerSet cluster.Memo[workerSet]
}

// NewCompactionRequester returns a CompactionRequester that sends nothing until Run.
func NewCompactionRequester(calls *rpc.Client, catalog cluster.Catalog) *CompactionRequester {
	return &CompactionRequester{calls: calls, catalog: catalog, unsent: newQueue("compaction_request")}
}

// RequestCompaction never blocks.
func (r *CompactionRequester) RequestCompaction(repo cluster.RepoID, name line.Name) {
	r.unsent.add(lineKey{repo, name})
}

// Run sends requests until ctx ends.
func (r *CompactionRequester) Run(ctx context.Context) {
	r.unsent.serve(ctx, requestSenders, func(key lineKey) bool {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		r.workerSet.Of(r.catalog.State(), workerSetOf).requestCompaction(ctx, r.calls, compactionRequest{lineKey: key})
		return false
	})
}

// compactors ranks the workers for a line, always in the same way, so that two seldom make the same compaction. Trunk's
// rewrites are long, so the leader of its shard, for which every request waits, comes last.
func (s workerSet) compactors(key lineKey) []cluster.Node {
	shard, repo := s.state.Owners[key.slot()], s.state.RepoByID(key.repo)
	ranked, isTrunk := s.nearest(shard, uint64(key.slot())), repo != nil && repo.Trunk == key.Ref
	leaderIsFirst := len(ranked) > 0 && ranked[0].Addr == s.leaders[shard]
	if isTrunk && leaderIsFirst {
		return append(ranked[1:], ranked[0])
	}
	return ranked
}

// requestCompaction reports whether a worker took the line.
func (s workerSet) requestCompaction(ctx context.Context, calls *rpc.Client, request compactionRequest) bool {
	req := message.Encode(request.fields)
	for _, worker := range s.compactors(request.lineKey) {
		if calls.Alive(worker.Addr) {
			if _, err := calls.Call(ctx, worker.Addr, methodCompact, req); err == nil {
				return true
			}
		}
	}
	return false
}

type compactionRequest struct {
	lineKey
	// queue is the one of rewriteQueues that should look at the line. A scan asks again for each line of a backlog,
	// and a queue that has the line already need not read its record.
	queue uint64
}

func (r *compactionRequest) fields(c *message.Codec) {
	message.Int(c, 1, &r.repo)
	message.Fixed(c, 2, r.ID[:])
	message.Text(c, 3, &r.Ref)
	message.Int(c, 4, &r.queue)
}

func (key lineKey) slot() cluster.Slot { return refstore.Key{Repo: key.repo, Name: key.Ref}.Slot() }

func (w *Worker) compactionRequested(_ context.Context, req []byte) ([]byte, error) {
	var request compactionRequest
	if err := message.Decode(req, request.fields); err != nil {
		return nil, err
	}
	if w.isTroubled() {
		return nil, errors.New("this worker cannot work just now")
	}
	queues := w.rewriteQueues()
	queues[request.queue%uint64(len(queues))].add(request.lineKey) // Any queue hands a line on to the right one.
	return nil, nil
}
