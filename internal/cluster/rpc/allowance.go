package rpc

import (
	"sync"
	"time"
)

// A second attempt helps when one peer is late, and only adds to the load when all are. A node cannot tell which it is. So all its
// second attempts share one retry budget, as gRPC's do: each success earns a tenth of one, and each second earns one.
const (
	attemptsAtOnce      = 30
	successesPerAttempt = 10
	attemptEvery        = time.Second
)

// Allowance is a node's budget for the calls that it makes because others are late. To go round a peer that is silent, or that has
// failed, draws on none of it. The zero Allowance is full.
type Allowance struct {
	mu     sync.Mutex
	fullAt time.Time
}

// Spend reports whether so many further calls may be made, and counts them if so.
func (a *Allowance) Spend(calls int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	owed := max(a.fullAt.Sub(now), 0) + time.Duration(calls)*attemptEvery
	if owed > attemptsAtOnce*attemptEvery {
		attemptsForgone.Inc()
		return false
	}
	a.fullAt = now.Add(owed)
	return true
}

// Earn counts a call that was answered.
func (a *Allowance) Earn() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fullAt = a.fullAt.Add(-attemptEvery / successesPerAttempt)
}
