// Package offload lets a gateway that is fuller than its peers hand some requests to gateways with room. Clients are spread evenly,
// and machines are not equally fast, so the slowest would otherwise set everyone's tail: its shards wait for the same cores.
//
// Each node compares its own wait for a core with that of peers drawn at random, and only while it has one. So a cluster
// that is idle, or equally full, moves nothing. plan.go has the rule, and journal/offloading.md the reasons.
//
// This is advice. Only work that may be repeated is handed over, and the node does itself whatever a taker does not.
package offload

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodReading rpc.Method = "offload.reading"
	methodServe   rpc.Method = "offload.serve"

	round = 200 * time.Millisecond
	// drawnPerRound is how many peers a node that waits for its cores asks in each round, beside its takers.
	drawnPerRound = 3
	// A node that serves fewer than minRequests in a round would gain nothing by handing them over.
	minRequests = 20
	// maxWait is longer than any short request waits for its shards.
	maxWait = time.Minute
)

// ErrDeclined is a taker's answer to a request that it has left undone, or whose answer is not short.
var ErrDeclined = rpc.NewError("offload.declined", "that gateway did not take this request")

// Config is what an Offloader stands on.
type Config struct {
	Catalog cluster.Source
	Client  *rpc.Client
	Server  *rpc.Server
	// Self is the node's address, and Ready says whether it should be sent clients.
	Self  string
	Ready func() bool
	// Load returns the mean wait for a core since it was last called, and how many requests the node has let in.
	Load func() (coreWait time.Duration, requests int)
}

// Offloader is one node's part. One that is nil, or does not Run, hands over nothing.
type Offloader struct {
	Config
	// coreWait is the median of Load's last few.
	coreWait atomic.Int64
	takers   atomic.Pointer[[]string]
	// overfull is set while the node should give up a lead, and gaveUpLead once it has, until the next round.
	overfull, gaveUpLead atomic.Bool
	peers                cluster.Memo[[]string]
}

// TakerOf returns the address of the gateway that is to serve a connection's requests, or "" if this one is. A fetch is quickest
// where its listing was.
func (o *Offloader) TakerOf(remoteAddr string) string {
	if !o.Offloads() {
		return ""
	}
	takers, share := *o.takers.Load(), int(xxhash.Sum64String(remoteAddr)%shares)
	if share >= len(takers) || !o.Client.Healthy(takers[share]) {
		return ""
	}
	return takers[share]
}

// Offloads reports whether the node gives any work away, and so should be given no more.
func (o *Offloader) Offloads() bool {
	if o == nil {
		return false
	}
	takers := o.takers.Load()
	return takers != nil && len(*takers) > 0
}

// ClaimRelief reports whether the node should give up the lead of a shard. It says so to one caller, and then waits to see the effect.
func (o *Offloader) ClaimRelief() bool {
	return o.overfull.Load() && o.gaveUpLead.CompareAndSwap(false, true)
}

// Ask has a taker serve a request. It waits for one that is merely late, and not for one that is slow or silent.
func (o *Offloader) Ask(ctx context.Context, taker string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	ctx, stop := rpc.WhileHealthy(ctx, o.Client.Healthy, taker, timeouts.ForwardToSilent)
	defer stop()
	reply, err := o.Client.Call(ctx, taker, methodServe, request)
	if err != nil {
		returned.Inc()
	} else {
		served.Inc()
	}
	return reply, err
}

// Serve makes the node a taker.
func (o *Offloader) Serve(work rpc.Handler) {
	if o == nil {
		return
	}
	o.Server.HandleRecycling(methodServe, func(ctx context.Context, request []byte) ([]byte, error) {
		if !o.Ready() {
			return nil, ErrDeclined
		}
		return work(ctx, request)
	})
	o.Server.HandleInline(methodReading, func(context.Context, []byte) ([]byte, error) {
		if !o.Ready() {
			return nil, ErrDeclined
		}
		return message.Encode((&reading{wait: time.Duration(o.coreWait.Load()), offloads: o.Offloads()}).fields), nil
	})
}

func (r *reading) fields(c *message.Codec) {
	message.Int(c, 1, &r.wait)
	message.Bool(c, 2, &r.offloads)
}

// Run keeps the plan until ctx ends.
func (o *Offloader) Run(ctx context.Context) {
	var p plan
	waits := make(latest, ownOf)
	for wait.Beat(ctx, round) {
		coreWait, admitted := o.Load()
		own := waits.add(coreWait, ownOf)
		o.coreWait.Store(int64(own))
		coreWaitSeconds.Set(own.Seconds())
		if admitted < minRequests {
			own = 0
		}
		if own <= fullMargin && len(p.takers) == 0 {
			p = plan{}
			o.overfull.Store(false)
			continue
		}
		if o.gaveUpLead.Load() {
			o.overfull.Store(false)
			o.gaveUpLead.Store(false)
			p.noteRelief()
		}
		drawn, ofTakers := o.read(ctx, p.takers)
		o.overfull.Store(p.advance(own, drawn, ofTakers))
		o.takers.Store(new(slices.Clone(p.takers)))
		share.Set(float64(len(p.takers)) / shares)
	}
}

// read asks the takers, and some peers drawn at random. It leaves out those that are slow or silent.
func (o *Offloader) read(ctx context.Context, takers []string) (drawn, ofTakers []reading) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	peers, asked := o.peers.Of(o.Catalog.State(), o.gatewaysElsewhere), map[string]bool{}
	for _, addr := range takers {
		asked[addr] = false
	}
	for _, i := range rand.Perm(len(peers))[:min(len(peers), drawnPerRound)] {
		asked[peers[i]] = true
	}
	var mu sync.Mutex
	var calls panics.WaitGroup
	for addr, isDrawn := range asked {
		if !o.Client.Healthy(addr) {
			continue
		}
		calls.Go(func() {
			r := reading{addr: addr}
			reply, err := o.Client.Call(ctx, addr, methodReading, nil)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil || message.Decode(reply, r.fields) != nil:
			case isDrawn:
				drawn = append(drawn, r)
			default:
				ofTakers = append(ofTakers, r)
			}
		})
	}
	calls.Wait()
	return drawn, ofTakers
}

// gatewaysElsewhere leaves out those that share this machine's cores.
func (o *Offloader) gatewaysElsewhere(state *cluster.State) (addrs []string) {
	machine, _, _ := net.SplitHostPort(o.Self)
	for _, n := range state.Working(cluster.RoleGateway) {
		if host, _, _ := net.SplitHostPort(n.Addr); host != machine {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}
