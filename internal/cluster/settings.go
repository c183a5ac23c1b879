package cluster

import "time"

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
