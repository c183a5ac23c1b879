// Package activity says what the cluster is doing right now, for someone who is watching. Nodes are
// asked only when someone does, and count by ref and by credential only for a short while after being asked, so
// it costs a request one atomic load the rest of the time.
package activity

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	methodSample rpc.Method = "activity.sample"

	askWithin   = 750 * time.Millisecond
	maxAsking   = 64
	hotRefCount = 10
)

// Report is the work of the last second or so. Rates are per second, and waits are in milliseconds.
type Report struct {
	// Gateways is how many answered, and Silent how many gateways or workers did not.
	Gateways int `json:"gateways"`
	Silent   int `json:"silent"`

	Pushes  float64 `json:"pushes"`
	Refused float64 `json:"refused"`
	Fetches float64 `json:"fetches"`
	PushP50 float64 `json:"push_p50"`
	PushP99 float64 `json:"push_p99"`

	Landings float64 `json:"landings"`
	// Queued is the number of changes in merge queues.
	Queued float64 `json:"queued"`

	HotRefs  []HotRef     `json:"hot_refs"`
	Slowest  []Credential `json:"slowest"`
	Heaviest []Credential `json:"heaviest"`
}

// HotRef is a ref that is much pushed to.
type HotRef struct {
	Repo     string  `json:"repo"`
	Ref      string  `json:"ref"`
	Attempts float64 `json:"attempts"`
	Moves    float64 `json:"moves"`
}

// Monitor measures one node, and asks the others.
type Monitor struct {
	catalog cluster.Source
	client  *rpc.Client
	meter   meter
}

// New returns a Monitor, which answers other nodes on server.
func New(catalog cluster.Source, client *rpc.Client, server *rpc.Server, violations *rules.Log) *Monitor {
	m := &Monitor{catalog: catalog, client: client}
	rpc.HandleJSON(server, methodSample, func(context.Context, struct{}) (sample, error) { return m.meter.sample() })
	rpc.HandleJSON(server, methodViolations, func(_ context.Context, repo cluster.RepoID) ([]rules.Violation, error) {
		return violations.Latest(repo), nil
	})
	return m
}

// Report asks what the nodes are doing.
func (m *Monitor) Report(ctx context.Context) Report {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	total := sample{Waits: map[string]float64{}}
	total.Silent = askAll(ctx, m, methodSample, struct{}{}, func(roles cluster.Roles, s sample) {
		if roles.Has(cluster.RoleGateway) {
			total.Gateways++
		}
		total.add(s, 1)
	})
	total.PushP50, total.PushP99 = total.quantile(0.5), total.quantile(0.99)
	total.HotRefs = hottest(total.HotRefs, hotRefCount)
	total.Slowest, total.Heaviest = first(total.Credentials, hotRefCount, bySlowness), first(total.Credentials, hotRefCount, byWeight)
	return total.Report
}

// askAll calls every gateway, and every worker, since those run the queues of checked branches. It shows take one answer
// at a time, and returns how many nodes gave none.
func askAll[Answer any](ctx context.Context, m *Monitor, method rpc.Method, question any, take func(cluster.Roles, Answer)) (silent int) {
	var mu sync.Mutex
	var asking panics.Group
	asking.SetLimit(maxAsking)
	for _, node := range m.catalog.State().Nodes {
		if node.Roles&(cluster.RoleGateway|cluster.RoleWorker) == 0 || node.Dead {
			continue
		}
		asking.Go(func() error {
			answer, err := rpc.CallJSON[Answer](ctx, m.client, node.Addr, method, question)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent++
			} else {
				take(node.Roles, answer)
			}
			return nil
		})
	}
	_ = asking.Wait() // those that failed are counted
	return silent
}

// hottest adds up the entries for each ref, and returns the n with most attempts.
func hottest(refs []HotRef, n int) []HotRef {
	sums := map[[2]string]HotRef{}
	for _, r := range refs {
		sum := sums[[2]string{r.Repo, r.Ref}]
		sums[[2]string{r.Repo, r.Ref}] = HotRef{r.Repo, r.Ref, sum.Attempts + r.Attempts, sum.Moves + r.Moves}
	}
	refs = slices.AppendSeq([]HotRef{}, maps.Values(sums))
	slices.SortFunc(refs, func(a, b HotRef) int { return cmp.Or(cmp.Compare(b.Attempts, a.Attempts), cmp.Compare(a.Ref, b.Ref)) })
	return refs[:min(n, len(refs))]
}
