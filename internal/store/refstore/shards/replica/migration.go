package replica

import (
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// phase is the next step of a move.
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
	// phaseRelease has only to remove the move. Its write marks the slots' arrival in the log.
	phaseRelease phase = "release"
)

// migration is a transfer and its progress. The destination stores it, and its leader carries it out.
// Every write of a move requires the move as its writer last saw it, and rewrites it. So a new leader
// goes on from where the last one stopped, and of two movers one loses at its next write.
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

func (m *migration) put() *pb.RequestOp {
	body, _ := json.Marshal(m) // numbers and bytes cannot fail to encode
	return put(proto.MigrationKey, proto.AddChecksum(proto.MigrationKey, body))
}
