package cluster

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

// Settings is what an operator chooses for the whole cluster. Each field has a row in the table in
// catalog/settings.go, which names it and checks its values. A setting may change at any moment, so
// read it from the latest State and do not keep it.
type Settings struct {
	// Grace is how long superseded packs stay readable, while the disks have room for them.
	Grace time.Duration
	// ReplaceAfter is how long a node may be silent before it is Dead.
	ReplaceAfter time.Duration
	// TrustDisks is the operator's word that no disk is ever rolled back, which waives I8 for intact ones.
	TrustDisks bool
	// Bucket is the address of the bucket for bulk history, or empty if there is none.
	Bucket string
}

// maxReadGrace is long beside the time from a listing to its fetch. Disks must hold this much garbage.
const maxReadGrace = 2 * time.Minute

// ReadGrace is how long superseded packs stay readable however full the disks are. A slower reader takes a lease.
func (s Settings) ReadGrace() time.Duration { return min(s.Grace, maxReadGrace) }

// graceCheckEvery is how soon a loop that rests sees a change of the grace period.
const graceCheckEvery = time.Second

// Rest is wait.For, for a time that was worked out from a grace period. It ends early if the cluster's is another.
func Rest(ctx context.Context, catalog Source, grace, d time.Duration) bool {
	for end := time.Now().Add(d); wait.For(ctx, min(time.Until(end), graceCheckEvery)); {
		if time.Until(end) <= 0 || catalog.State().Grace != grace {
			return true
		}
	}
	return false
}
