package cluster

import "slices"

// Checkpoint is a moment of a backup, which the catalog is told of afterwards. Disks that are put back to an earlier state forget
// it. So while it is remembered, nothing that the backup had read by then has been undone.
type Checkpoint struct {
	Backup string `json:"backup"`
	Number int    `json:"number"`
}

// Checkpoints has at most one for each backup, the latest first.
type Checkpoints []Checkpoint

// maxCheckpoints bounds Checkpoints (I7).
const maxCheckpoints = 64

// Of returns the number of a backup's checkpoint, or zero.
func (all Checkpoints) Of(backup string) int {
	if i := slices.IndexFunc(all, func(c Checkpoint) bool { return c.Backup == backup }); i >= 0 {
		return all[i].Number
	}
	return 0
}

// With returns the checkpoints with one more, and without those of some backups.
func (all Checkpoints) With(next Checkpoint, without []string) Checkpoints {
	next.Number = max(next.Number, all.Of(next.Backup))
	others := slices.DeleteFunc(slices.Clone(all), func(c Checkpoint) bool {
		return c.Backup == next.Backup || slices.Contains(without, c.Backup)
	})
	return append(Checkpoints{next}, others[:min(len(others), maxCheckpoints-1)]...)
}
