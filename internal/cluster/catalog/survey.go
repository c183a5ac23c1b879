package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A copy of the catalog holds only what was committed. So while the catalog group has no leader, the latest copy on
// any node is the best account of the cluster, and may be far better than the disk of the member that is left.
// A survey finds that copy.
//
// The nodes that have it may all have joined while the surveying node was down. So each node that has no leader to
// follow keeps introducing itself to others, and they pass on the addresses that their own copies lack.

const (
	methodIntroduce rpc.Method = "catalog.introduce"
	methodCopy      rpc.Method = "catalog.copy"
)

// introduction is a node's answer to another that has given its address.
type introduction struct {
	Cluster string
	Head    head
	// Strangers have introduced themselves, and are not in the node's copy.
	Strangers []string `json:",omitempty"`

	silent bool
}

// copyRequest asks for one batch of the rows of a node's copy, which must still be at Head.
type copyRequest struct {
	Head  head
	Batch int
}

func (a *Agent) meet(_ context.Context, addr string) (introduction, error) {
	state := a.State()
	a.meeting.Lock()
	defer a.meeting.Unlock()
	a.strangers[addr] = true
	for _, node := range state.Nodes {
		delete(a.strangers, node.Addr)
	}
	return introduction{Cluster: state.ID, Head: a.position(), Strangers: slices.Collect(maps.Keys(a.strangers))}, nil
}

// introduceTo returns the answer of each node, which is empty and silent if there was none in time.
func (a *Agent) introduceTo(ctx context.Context, addrs []string, patience time.Duration) []introduction {
	answers := make([]introduction, len(addrs))
	forEach(addrs, func(i int, addr string) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		got, err := rpc.CallJSON[introduction](ctx, a.cfg.Client, addr, methodIntroduce, a.cfg.Self.Addr)
		got.silent = err != nil
		answers[i] = got
	})
	return answers
}

func (a *Agent) introduceWhileLeaderless(ctx context.Context) {
	for wait.For(ctx, timeouts.Probe/2) {
		if state := a.State(); state.ID != "" && !a.follower.following.Load() {
			addrs, nodes := slices.Concat(state.CatalogMembers, a.cfg.Peers), slices.Collect(maps.Values(state.Nodes))
			for range min(othersAsked, len(nodes)) {
				addrs = append(addrs, nodes[rand.N(len(nodes))].Addr)
			}
			a.catchUpFrom(ctx, distinct(addrs))
		}
	}
}

// catchUpFrom introduces this node to others, and takes any later copy of its own history. Otherwise a node that missed the
// catalog group's last changes would refuse every request until the group was back.
func (a *Agent) catchUpFrom(ctx context.Context, addrs []string) {
	for i, got := range a.introduceTo(ctx, addrs, timeouts.Probe) {
		own := a.position()
		sameHistory := got.Cluster == a.State().ID && got.Head.Leaps == own.Leaps
		if !sameHistory || !got.Head.isLaterThan(own) {
			continue
		}
		if later, err := a.takeCopy(ctx, addrs[i], got.Head); err == nil && !a.follower.following.Load() {
			_, _ = a.follower.apply(own, later.whole()) // The next round tries again.
		}
	}
}

// awaitIntroductions gives every running node the time to introduce itself to this one, which may have just started.
func awaitIntroductions(ctx context.Context) { wait.For(ctx, 2*timeouts.Probe) }

// latestCopy is this node's copy while that follows a leader, and otherwise the best that a survey finds.
func (a *Agent) latestCopy(ctx context.Context) *replica {
	if a.follower.following.Load() {
		return a.replica
	}
	latest, _, _ := a.survey(ctx, a.replica, timeouts.Probe)
	return latest
}

// survey returns the latest copy that descends from best, of those on the nodes that answer in time, and the head of each
// such node's copy, which is zero if it has none.
func (a *Agent) survey(ctx context.Context, best *replica, patience time.Duration) (*replica, map[string]head, error) {
	asked, heads := map[string]bool{}, map[string]head{}
	for heardOf := []string{a.cfg.Self.Addr}; ; {
		for _, node := range best.State().Nodes {
			heardOf = append(heardOf, node.Addr)
		}
		var addrs []string
		for _, addr := range heardOf {
			if !asked[addr] {
				asked[addr], addrs = true, append(addrs, addr)
			}
		}
		if len(addrs) == 0 {
			return best, heads, ctx.Err()
		}
		holder, latest := "", best.position()
		for i, got := range a.introduceTo(ctx, addrs, patience) {
			heardOf = append(heardOf, got.Strangers...)
			if isForeign := got.Cluster != "" && got.Cluster != best.State().ID; got.silent || isForeign {
				continue
			}
			heads[addrs[i]] = got.Head
			if got.Head.isLaterThan(latest) {
				holder, latest = addrs[i], got.Head
			}
		}
		if holder != "" {
			later, err := a.takeCopy(ctx, holder, latest)
			if err != nil {
				return best, heads, fmt.Errorf("taking the later copy of the catalog that %s has: %w", holder, err)
			}
			best = later
		}
	}
}

func (a *Agent) takeCopy(ctx context.Context, addr string, at head) (*replica, error) {
	whole := change{head: at, Whole: true}
	for batch := 0; ; batch++ {
		call, cancel := context.WithTimeout(ctx, timeouts.CatalogCall)
		body, err := a.cfg.Client.CallBulk(call, addr, methodCopy, encode(copyRequest{at, batch}))
		cancel()
		var got change
		if err == nil {
			err = json.Unmarshal(body, &got)
		}
		if err != nil {
			return nil, err
		}
		if len(got.Rows) == 0 {
			return replicaOf(whole)
		}
		whole.Rows = append(whole.Rows, got.Rows...)
	}
}

// giveCopy answers with no rows after the last batch.
func (a *Agent) giveCopy(_ context.Context, request copyRequest) (change, error) {
	whole := a.whole()
	if whole.head != request.Head {
		return change{}, errors.New("it has changed meanwhile")
	}
	slices.SortFunc(whole.Rows, func(a, b row) int { return strings.Compare(a.Key, b.Key) })
	if all := batches(whole.Rows); request.Batch < len(all) {
		return change{Rows: all[request.Batch]}, nil
	}
	return change{}, nil
}

func replicaOf(whole change) (*replica, error) {
	m := newReplica()
	_, err := m.apply(head{}, whole)
	return m, err
}
