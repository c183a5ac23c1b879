package mergequeue

import (
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
)

// bill shares out what a batch stores beyond what its changes brought, in proportion to what each one's merges made.
// The queue's own node charges it, since a sender need not wait for the answer. It is the push.Quota of the batch.
type bill struct {
	items                             []billItem
	sentBytes, madeBytes, storedBytes int64
}

type billItem struct {
	payer     auth.Identity
	madeBytes int64
}

func (b *bill) add(w *waiter, madeBytes int) {
	changedNothing := madeBytes == 0 && w.result.Old == w.result.New
	if w.result.Err != nil || changedNothing {
		return
	}
	b.sentBytes += int64(len(w.pack))
	b.madeBytes += int64(madeBytes)
	if w.limited && madeBytes > 0 {
		b.items = append(b.items, billItem{auth.Identity{ID: w.caller.Credential, Name: w.pusher}, int64(madeBytes)})
	}
}

// addWaiting is add for a checked change that gets a further candidate.
func (b *bill) addWaiting(e *entry, madeBytes int) {
	b.sentBytes += int64(e.Bytes)
	b.madeBytes += int64(madeBytes)
	if madeBytes > 0 {
		b.items = append(b.items, billItem{auth.Identity{ID: e.Credential.ID, Name: e.Pusher}, int64(madeBytes)})
	}
}

// MayStore refuses nothing: each change was admitted by its own gateway.
func (b *bill) MayStore() error { return nil }

// Stored keeps the size of the last attempt's pack, as no record names the others.
func (b *bill) Stored(bytes int64) { b.storedBytes = bytes }

func (b *bill) charge(quotas *quota.Meter) {
	if quotas == nil {
		return
	}
	for _, item := range b.items {
		quotas.Account(item.payer).Overdraw(quota.Bytes, (b.storedBytes-b.sentBytes)*item.madeBytes/b.madeBytes)
	}
}
