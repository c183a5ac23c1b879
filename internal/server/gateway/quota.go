package gateway

import (
	"io"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/service/push"
)

// charge counts a change against its credential's quota, or refuses it. An upload is counted as it arrives.
func (ch *change) charge(account *quota.Account) error {
	if account == nil {
		return nil
	}
	if err := account.Check(quota.Bytes, int64(len(ch.pack))); err != nil {
		return err
	}
	if err := account.Take(quota.Pushes, 1); err != nil {
		return err
	}
	if ch.upload != nil {
		ch.upload = &chargedReader{r: ch.upload, account: account}
	}
	return account.Take(quota.Bytes, int64(len(ch.pack)))
}

// creations counts the refs that a change may create.
func (ch *change) creations() (count int64) {
	for _, u := range ch.updates {
		if u.Old.IsZero() && !u.New.IsZero() {
			count++
		}
	}
	return count
}

// created counts the refs that a change did create.
func created(results []push.Result) (count int64) {
	for _, result := range results {
		if result.Err == nil && result.Old.IsZero() && !result.New.IsZero() {
			count++
		}
	}
	return count
}

type chargedReader struct {
	r       io.Reader
	account *quota.Account
}

func (c *chargedReader) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	if exceeded := c.account.Take(quota.Bytes, int64(n)); exceeded != nil {
		return 0, exceeded
	}
	return n, err
}
