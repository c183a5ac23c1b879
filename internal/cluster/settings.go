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
	// Grace is how long superseded packs stay readable.
	Grace time.Duration
	// ReplaceAfter is how long a node may be silent before it is Dead.
	ReplaceAfter time.Duration
	// TrustDisks is the operator's word that no disk is ever rolled back, which waives I8 for intact ones.
	TrustDisks bool
	// Bucket is the address of the bucket for bulk history, or empty if there is none.
	Bucket string
}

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
