package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A node whose copy is behind the shards' policy watermark can serve no one. So its copy must not depend on any one link:
// a call that does not reach the leader is sent again through other nodes. The leader applies a proposal once, however it comes.

const (
	methodRelay rpc.Method = "catalog.relay"
	// maxRelays is how many other nodes one call tries (I7).
	maxRelays = 2
)

var errNoRelay = rpc.NewError("catalog.no_relay", "no other node could call the leader")

// leaderCall is a call to the catalog group's leader. Idle means that it is a long poll.
type leaderCall struct {
	Leader string
	Method rpc.Method
	Body   json.RawMessage
	Idle   bool `json:",omitempty"`
}

func (c leaderCall) send(ctx context.Context, client *rpc.Client, through string) ([]byte, error) {
	call := client.CallBulk
	if c.Idle {
		call = client.CallIdle
	} else if c.Method != methodFollow {
		call = client.Call
	}
	if through == c.Leader {
		return call(ctx, c.Leader, c.Method, c.Body)
	}
	return call(ctx, through, methodRelay, encode(c))
}

// call is hedge within the time that suits the method.
func (f *follower) call(ctx context.Context, c leaderCall, reply any) error {
	timeout, patience := timeouts.CatalogCall, timeouts.Failover
	if c.Idle {
		timeout, patience = timeout+pollPeriod, patience+pollPeriod
	} else if c.Method == methodAmend {
		timeout, patience = timeout+maxSpacing, patience+maxSpacing
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return f.hedge(ctx, c, patience, reply)
}

// hedge returns the leader's answer, by whichever way that comes first.
func (f *follower) hedge(ctx context.Context, c leaderCall, patience time.Duration, reply any) error {
	type outcome struct {
		body    []byte
		refusal error
	}
	ways := f.waysTo(c.Leader)
	got, err := rpc.Hedge(ctx, &rpc.Timing{Patience: patience}, len(ways), func(ctx context.Context, i int) (outcome, error) {
		body, err := c.send(ctx, f.client, ways[i])
		if isLeaders(err) {
			return outcome{refusal: err}, nil
		}
		return outcome{body: body}, err
	})
	if err := cmp.Or(err, got.refusal); err != nil {
		return err
	}
	return json.Unmarshal(got.body, reply)
}

// waysTo returns the addresses through which to call the leader. Its own is the first, unless it has been silent.
func (f *follower) waysTo(leader string) []string {
	var relays []string
	nodes := slices.Collect(maps.Values(f.replica.State().Nodes))
	for _, i := range rand.Perm(len(nodes)) {
		addr := nodes[i].Addr
		isThird := addr != leader && addr != f.addr
		if isThird && f.client.Alive(addr) {
			relays = append(relays, addr)
		}
		if len(relays) == maxRelays {
			break
		}
	}
	if f.client.Alive(leader) {
		return slices.Insert(relays, 0, leader)
	}
	return append(relays, leader)
}

// relay passes on another node's call, and returns the leader's reply as it is.
func (f *follower) relay(ctx context.Context, request []byte) ([]byte, error) {
	var c leaderCall
	if err := json.Unmarshal(request, &c); err != nil {
		return nil, errors.Join(errNoRelay, err)
	}
	if !slices.Contains([]rpc.Method{methodFollow, methodCommit, methodAmend}, c.Method) {
		return nil, errNoRelay
	}
	body, err := c.send(ctx, f.client, c.Leader)
	if err != nil && !isLeaders(err) {
		return nil, errors.Join(errNoRelay, err)
	}
	return body, err
}

// isLeaders reports whether an error is the leader's own answer.
func isLeaders(err error) bool {
	_, answered := errors.AsType[*rpc.HandlerError](err)
	return answered && !errors.Is(err, errNoRelay)
}
