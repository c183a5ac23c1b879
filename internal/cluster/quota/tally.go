package quota

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodReport rpc.Method = "quota.report"
	methodCopy   rpc.Method = "quota.copy"
	methodUse    rpc.Method = "quota.use"

	reportInterval = time.Second
	// The tally is the first of tallyCandidates gateways that seems to be up.
	tallyCandidates = 3
	// maxReported bounds the credentials in one report. The others wait for the next.
	maxReported = 16 << 10
	// keepDrained lets the copies of a bucket hear that it was emptied by what was given back.
	keepDrained = time.Minute
)

// Meter is one gateway's part in enforcing quotas. It is safe for concurrent use.
type Meter struct {
	catalog cluster.Source
	// run tells this process from the next one on its node.
	run string
	// own decides this gateway's pushes, and tally adds up what gateways have reported here.
	own, tally table
	// ask calls the tally, once the Meter is Run.
	ask atomic.Pointer[func(question) (verdict, error)]
	// silentUntil is when the tally is next worth asking. The lock of own guards it.
	silentUntil time.Time
}

// report holds buckets by the ID of their credential.
type report map[string]buckets

// NewMeter returns a Meter that counts alone until it is Run.
func NewMeter(catalog cluster.Source) *Meter { return &Meter{catalog: catalog, run: rand.Text()} }

// Serve lets this node be the tally.
func (m *Meter) Serve(server *rpc.Server) {
	rpc.HandleJSON(server, methodReport, func(_ context.Context, r report) (report, error) { return m.add(r), nil })
	rpc.HandleJSON(server, methodUse, func(_ context.Context, q question) (verdict, error) { return m.decide(q) })
	rpc.HandleJSON(server, methodCopy, func(_ context.Context, r report) (string, error) { return m.keep(r), nil })
}

// Run reports to the tally until ctx ends. It makes no call while nothing is counted here.
func (m *Meter) Run(ctx context.Context, client *rpc.Client) {
	ask := func(q question) (verdict, error) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		return rpc.CallJSON[verdict](ctx, client, m.tallyAddr(client), methodUse, q)
	}
	m.ask.Store(&ask)
	var copying sync.WaitGroup
	defer copying.Wait()
	for rank := range tallyCandidates {
		copying.Go(func() { m.copyToCandidate(ctx, client, rank) })
	}
	for wait.For(ctx, reportInterval) {
		m.exchange(func(r report) report {
			ctx, cancel := context.WithTimeout(ctx, reportInterval)
			defer cancel()
			// If the call fails, the next report carries these levels, and the tally takes the higher.
			levels, _ := rpc.CallJSON[report](ctx, client, m.tallyAddr(client), methodReport, r)
			return levels
		})
	}
}

func (m *Meter) candidates() []cluster.Node {
	var gateways []cluster.Node
	for _, node := range m.catalog.State().Nodes {
		if node.Roles.Has(cluster.RoleGateway) && !node.Dead {
			gateways = append(gateways, node)
		}
	}
	return cluster.Rendezvous(gateways, 0, tallyCandidates)
}

func (m *Meter) tallyAddr(client *rpc.Client) (addr string) {
	for _, node := range m.candidates() {
		if addr = node.Addr; client.Alive(addr) {
			break
		}
	}
	return addr
}

// exchange sends what is unreported, and takes on the levels that come back.
func (m *Meter) exchange(send func(report) report) {
	m.tally.collect()
	unreported := m.own.collect()
	if len(unreported) == 0 {
		return
	}
	levels := send(unreported)
	m.own.mu.Lock()
	defer m.own.mu.Unlock()
	for id, total := range levels {
		m.own.current(id, total.Quota).learn(total)
	}
}

// learn has a gateway's buckets follow the tally's.
func (b *buckets) learn(total buckets) {
	for r := range resources {
		b.Levels[r] = max(0, total.Levels[r]+b.Unreported[r])
	}
	b.Origin, b.Reports, b.changed = total.Origin, total.Reports, time.Now()
}

// hear notes at the tally that a gateway has called. If that may know of more than the tally does, the higher level counts.
// Otherwise it must not, since it may include what has since been given back.
func (b *buckets) hear(theirs buckets) {
	if mayKnowMore := theirs.Origin == 0 || theirs.Origin != b.Origin || theirs.Reports > b.Reports; mayKnowMore {
		for r := range resources {
			b.Levels[r] = max(b.Levels[r], theirs.Levels[r]-theirs.Unreported[r])
		}
	}
	if b.Origin == 0 {
		b.Origin = time.Now().UnixNano()
	}
	b.Reports, b.changed = b.Reports+1, time.Now()
}

// collect returns the buckets that have something to report, and forgets those that have drained.
func (t *table) collect() report {
	t.mu.Lock()
	defer t.mu.Unlock()
	var none [resources]float64
	unreported := report{}
	for id, b := range t.buckets {
		b.drain()
		if b.Unreported != none && len(unreported) < maxReported {
			unreported[id] = *b
			b.Unreported, b.Origin = none, 0
		} else if b.Unreported == none && b.Levels == none && time.Since(b.changed) > keepDrained {
			delete(t.buckets, id)
		}
	}
	return unreported
}

// add counts a gateway's report at the tally, and returns the levels for the whole cluster.
func (m *Meter) add(reported report) report {
	m.tally.mu.Lock()
	defer m.tally.mu.Unlock()
	levels := make(report, len(reported))
	for id, theirs := range reported {
		b := m.tally.current(id, theirs.Quota)
		b.hear(theirs)
		for r := range resources {
			b.Levels[r] = max(0, b.Levels[r]+theirs.Unreported[r])
		}
		levels[id] = *b
	}
	return levels
}
