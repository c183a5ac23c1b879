package mergequeue

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
)

// quotaForAll is a catalog that gives every credential so many bytes a day.
type quotaForAll int64

func (q quotaForAll) State() *cluster.State {
	return &cluster.State{Quotas: []cluster.Quota{{Credentials: "*", BytesPerDay: int64(q)}}}
}

func TestEveryCandidateOfACheckedChangeCountsAgainstAQuota(t *testing.T) {
	const limit = 20_000
	s, meter := newCheckedSite(t), quota.NewMeter(quotaForAll(limit))
	first := s.change(s.propose(files{"b": "b"}))
	s.propose(files{"c": "c"})
	s.propose(files{"d": "d"})
	s.lander.config.Quotas = meter // Their first candidates have been made.
	s.test()
	s.settle()
	account := meter.Account(auth.Identity{ID: first.Credential.ID, Name: first.Pusher})
	if account.Check(quota.Bytes, limit) == nil {
		t.Error("a batch of them cost nothing")
	}
}
