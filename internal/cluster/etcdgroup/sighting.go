package etcdgroup

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Sighting is a place that some node has seen a group reach. No member can tell that its own disk is old, but a witness may.
type Sighting struct {
	RecoveryEpoch uint64
	// Revision is etcd's, or zero if only the epoch is known.
	Revision int64
}

// Compare says which sighting is of the later place.
func (s Sighting) Compare(other Sighting) int {
	return cmp.Or(cmp.Compare(s.RecoveryEpoch, other.RecoveryEpoch), cmp.Compare(s.Revision, other.Revision))
}

// Sightings is the last place at which a node has seen each shard. It is stored, so that a power cut leaves witnesses.
type Sightings map[Group]Sighting

// ReadSightings returns none if the file is missing or damaged.
func ReadSightings(path string) Sightings {
	stored, _ := readChecked[Sightings](path)
	return stored
}

// Write replaces the file in one step.
func (s Sightings) Write(path string) error { return writeChecked(path, s) }

// Lack reports whether the voters within reach are sure to lack something that was seen. False proves nothing.
func (s Reports) Lack(ctx context.Context, client *rpc.Client, g Group, seen Sighting) bool {
	if seen.Revision == 0 || seen.RecoveryEpoch != s.membership().RecoveryEpoch {
		return s.predate(seen.RecoveryEpoch)
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.LastChance)
	defer cancel()
	return !slices.ContainsFunc(s.withLogs(), func(voter MemberInfo) bool {
		most, err := ask[int64](ctx, client, voter.Addr, g, methodMostRevision, struct{}{})
		return err != nil || most >= seen.Revision
	})
}

// mostRevision bounds the revision to which the member's log leads. An entry raises that by one at most.
func (m *Member) mostRevision(context.Context, struct{}) (int64, error) {
	e := m.engine.Load()
	if e == nil {
		disk := m.report()
		if disk.empty() || disk.revision == 0 {
			return 0, errNotRunning
		}
		return disk.revision + unapplied(disk.Applied, disk.Last), nil
	}
	release, ok := e.public.KeepOpen()
	if !ok {
		return 0, errNotRunning
	}
	defer release()
	applied := e.AppliedIndex() // first, so that the revision is no older
	return e.KV().Rev() + unapplied(applied, e.lastEntry()), nil
}

func unapplied(applied uint64, last entryID) int64 { return int64(max(last.Index, applied) - applied) }
