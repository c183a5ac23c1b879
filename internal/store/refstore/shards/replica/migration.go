package replica

import (
	"encoding/json"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// phase is the next step of a migration.
type phase string

const (
	// phaseClear deletes whatever the destination holds of the slots.
	phaseClear phase = "clear"
	// phaseCopy copies them as they were at one revision of the source.
	phaseCopy phase = "copy"
	// phaseFollow replays the source's later swaps, until few are left.
	phaseFollow phase = "follow"
	// phaseFlip freezes the slots at the source, replays the rest, and takes them over. Only during
	// this step does anyone wait.
	phaseFlip phase = "flip"
	// phaseRelease removes the migration. The write that begins it marks the slots' arrival in the log.
	phaseRelease phase = "release"
)

// migration is a transfer of slots, and its progress. It is a live migration: copy, replay, and then a short pause.
//
//	phase     source's rows     destination's rows
//	clear     Owned             Arriving     delete leftovers of the slots
//	copy      Owned             Arriving     copy them as of one revision
//	follow    Owned             Arriving     replay later swaps from the source's log
//	flip      Frozen            Owned        freeze, replay the rest, take over
//	release   Frozen, Stale     Owned        the source purges, once every member here has the slots
//
// The destination stores the migration, and its leader carries it out. Every write of a migration is conditional on
// the migration as its writer last saw it, and rewrites it. So a new leader goes on from where the last one
// stopped, and if two members carry out one migration, one of them fails at its next write.
type migration struct {
	proto.Transfer
	Phase phase
	// Rev is the source's revision that the copy reflects, and Next the key that the copy has got to.
	Rev  int64
	Next []byte

	// stored is the revision at which the destination stored it.
	stored int64
}

func decodeMigration(stored []byte) (*migration, error) {
	body, err := proto.VerifyChecksum(proto.MigrationKey, stored)
	if err != nil {
		return nil, err
	}
	m := new(migration)
	return m, json.Unmarshal(body, m)
}

func (m *migration) put() etcdgroup.Op {
	body, _ := json.Marshal(m) // numbers and bytes cannot fail to encode
	return put(proto.MigrationKey, proto.AddChecksum(proto.MigrationKey, body))
}
