package maintain

import (
	"context"
	"encoding/json"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// fitness is a worker's answer to a ping. To answer takes no disk and no call of its own, and its duties take both.
type fitness struct {
	// Troubled means that its node knows that it is of no use.
	Troubled bool `json:",omitempty"`
	// Unreached are the shards of whose members it can call no majority, and wholeCluster if there are any.
	Unreached []cluster.ShardID `json:",omitempty"`
}

// grade is how fit a worker is for one shard's duties. A fault that all workers share thus moves no duty.
type grade int

const (
	fit grade = iota
	cutOff
	troubled
	silent
)

// gradeFor takes nil for a worker that did not answer.
func (f *fitness) gradeFor(shard cluster.ShardID) grade {
	switch {
	case f == nil:
		return silent
	case f.Troubled:
		return troubled
	case slices.Contains(f.Unreached, shard):
		return cutOff
	}
	return fit
}

func (w *Worker) isTroubled() bool { return w.Trouble != nil && w.Trouble() != "" }

func (w *Worker) fitness() *fitness {
	state, f := w.Catalog.State(), &fitness{Troubled: w.isTroubled()}
	isSilent := func(id cluster.NodeID) bool { return !w.Calls.AliveWithin(state.Nodes[id].Addr, timeouts.Probe) }
	for _, shard := range shardsOf(state) {
		members := state.Shards[shard].Members
		if reached := slices.DeleteFunc(slices.Clone(members), isSilent); len(reached) <= len(members)/2 {
			f.Unreached = append(f.Unreached, shard)
		}
	}
	if f.Unreached != nil {
		f.Unreached = append(f.Unreached, wholeCluster)
	}
	return f
}

// answerPings has server give this worker's fitness, until ctx ends.
func (w *Worker) answerPings(ctx context.Context, server *rpc.Server) {
	server.Handle(methodPing, func(context.Context, []byte) ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return json.Marshal(w.fitness())
	})
}

// askFitness returns nil if there is no answer.
func (w *Worker) askFitness(ctx context.Context, n cluster.Node) *fitness {
	ctx, cancel := context.WithTimeout(ctx, electionEvery)
	defer cancel()
	var f fitness
	body, err := w.Calls.Call(ctx, n.Addr, methodPing, nil)
	if err == nil {
		err = json.Unmarshal(body, &f)
	}
	if err != nil {
		return nil
	}
	return &f
}
