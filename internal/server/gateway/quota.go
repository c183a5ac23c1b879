package gateway

import (
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
)

// refUpdateBytes is about what the update of one ref leaves in its shard and its log. One that fails may still
// leave a hint.
const refUpdateBytes = 1 << 10

// charge counts a change to so many refs against its credential's quota, or refuses it. Each ref counts as a push. An
// upload is counted as it arrives.
func (ch *change) charge(account *quota.Account, refs int64) error {
	if account == nil {
		return nil
	}
	sent, room := int64(len(ch.pack)), int64(len(ch.pack))
	if slices.ContainsFunc(ch.updates, func(u protocol.Update) bool { return !u.New.IsZero() }) {
		room = max(room, 1) // Only deletions go on once the bytes are spent.
	}
	if err := account.Check(quota.Bytes, room); err != nil {
		return err
	}
	if err := account.Take(quota.Pushes, 1); err != nil {
		return err
	}
	if err := account.Take(quota.Bytes, sent); err != nil {
		return err
	}
	account.Overdraw(quota.Pushes, refs-1)
	bytes := &byteQuota{account: account, upload: ch.upload, prepaid: sent}
	ch.quota = bytes
	if ch.upload != nil {
		ch.upload = bytes
	}
	return nil
}

// payForCopies counts a part of a large copy. It must fit the credential's quota as an upload must, since it could
// overdraw that by too much.
func (ch *change) payForCopies(account *quota.Account, bytes int64) error {
	if err := account.Check(quota.Copies, bytes); err != nil {
		return err
	}
	if limited, ok := ch.quota.(*byteQuota); ok {
		if err := limited.prepay(bytes); err != nil {
			return err
		}
	}
	return account.Take(quota.Copies, bytes)
}

// chargeRefs counts what a change's refs will store, or refuses it. Its deletions and one other ref need no room, and are
// counted by settle, which also gives back what was taken for refs that were not created.
func (ch *change) chargeRefs(account *quota.Account) (settle func(applied []push.Result), _ error) {
	var kept, creations int64
	for _, u := range ch.updates {
		if u.New.IsZero() {
			continue
		}
		kept++
		if u.Old.IsZero() {
			creations++
		}
	}
	if err := account.Take(quota.Refs, creations); err != nil {
		return nil, err
	}
	prepaid := max(kept-1, 0) * refUpdateBytes
	if err := account.Take(quota.Bytes, prepaid); err != nil {
		_ = account.Take(quota.Refs, -creations) // To give back cannot fail.
		return nil, err
	}
	return func(applied []push.Result) {
		_ = account.Take(quota.Refs, created(applied)-creations)
		account.Overdraw(quota.Bytes, int64(len(applied))*refUpdateBytes-prepaid)
	}, nil
}

// created counts the refs that a change did create.
func created(results []push.Result) (count int64) {
	for _, result := range results {
		isCreation := result.Old.IsZero() && !result.New.IsZero()
		if result.Err == nil && isCreation {
			count++
		}
	}
	return count
}

// byteQuota charges one push for what it sends or what it stores, whichever is more.
type byteQuota struct {
	account *quota.Account
	upload  io.Reader

	mu sync.Mutex
	// prepaid is what has been sent, less what has been stored.
	prepaid int64
}

func (q *byteQuota) Read(p []byte) (int, error) {
	n, err := q.upload.Read(p)
	if exceeded := q.prepay(int64(n)); exceeded != nil {
		return 0, exceeded
	}
	return n, err
}

func (q *byteQuota) prepay(bytes int64) error {
	if err := q.account.Take(quota.Bytes, bytes); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.prepaid += bytes
	return nil
}

func (q *byteQuota) MayStore() error { return q.account.Check(quota.Bytes, 1) }

func (q *byteQuota) Stored(bytes int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.account.Overdraw(quota.Bytes, bytes-q.prepaid)
	q.prepaid = max(0, q.prepaid-bytes)
}
