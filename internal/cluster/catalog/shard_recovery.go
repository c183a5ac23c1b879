package catalog

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// NoteRecovery begins the epoch that follows a shard's recovery, and returns a State that records it. The recovery may bring
// back records whose packs only its survivor has, so it begins a redundancy check too.
func (c *Catalog) NoteRecovery(ctx context.Context, id cluster.ShardID, recoveryEpoch uint64) (*cluster.State, error) {
	epoch, err := c.AdvanceEpoch(ctx)
	if err == nil {
		err = c.Update(ctx, func(s *cluster.State) error {
			s.Recovered, s.NamesLost = max(s.Recovered, epoch), clock.Now()
			s.BeginRedundancyCheck()
			s.Rows.Void()
			if shard, ok := s.Shards[id]; ok {
				shard.RecoveryEpoch = recoveryEpoch
				s.Shards[id] = shard
			}
			return nil
		})
	}
	if err == nil {
		err = c.Sync(ctx)
	}
	return c.State(), err
}

// NoteLoss records how many slots a recovered shard has found lost, and reports whether it may serve without them.
func (c *Catalog) NoteLoss(ctx context.Context, id cluster.ShardID, found cluster.SlotLoss) (bool, error) {
	if found.Slots == 0 {
		found = cluster.SlotLoss{}
	}
	noted := func(s *cluster.State) bool {
		loss := s.Shards[id].Loss
		return loss.RecoveryEpoch == found.RecoveryEpoch && loss.Slots == found.Slots
	}
	if state := c.State(); noted(state) {
		return !state.Shards[id].Loss.Pending(), nil
	}
	err := c.Update(ctx, func(s *cluster.State) error {
		if shard, ok := s.Shards[id]; ok && !noted(s) {
			shard.Loss = found
			s.Shards[id] = shard
		}
		return nil
	})
	return err == nil && !found.Pending(), err
}

// GiveUpSlots lets a recovered shard serve though some slots are lost, and returns how many those are.
func (c *Catalog) GiveUpSlots(ctx context.Context, group string) (slots int, err error) {
	err = c.Update(ctx, func(s *cluster.State) error {
		for id, shard := range s.Shards {
			if etcdgroup.Name(id) == group && shard.Loss.Slots > 0 {
				shard.Loss.GivenUp = true
				s.Shards[id], slots = shard, shard.Loss.Slots
				return nil
			}
		}
		return refusef("no shard named %.100q has lost any slots; see `coppice status`", group)
	})
	return slots, err
}
