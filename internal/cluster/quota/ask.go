package quota

import (
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	// Between two reports, all gateways together admit alone at most one part in looseParts of a day's limit.
	looseParts = 16
	// A gateway's copy of a bucket is fresh for freshFor after the tally's word.
	freshFor = 3 * time.Second
	// A tally that has not answered in askTimeout is not asked again for silentFor.
	askTimeout, silentFor = time.Second, 3 * time.Second
)

// question asks the tally to count what is Taken, if there is room for an Amount. Own is the gateway's copy of the buckets.
type question struct {
	ID            string
	Own           buckets
	Resource      Resource
	Amount, Taken int64
}

// verdict has the Level by which the tally decided, and its buckets afterwards.
type verdict struct {
	Level float64
	Total buckets
}

// askTally is use, but reports that it has not decided if the gateway is to do so alone.
func (a *Account) askTally(r Resource, amount, taken int64) (decided bool, _ error) {
	m, ask := a.meter, a.meter.ask.Load()
	isDaily := r == Bytes || r == Refs
	if ask == nil || !isDaily {
		return false, nil
	}
	own, due := a.needsTally(r, amount)
	if !due {
		return false, nil
	}
	answer, failure := (*ask)(question{a.id, own, r, amount, taken})
	m.own.mu.Lock()
	defer m.own.mu.Unlock()
	b := m.own.current(a.id, a.quota)
	if failure == nil {
		b.learn(answer.Total)
		return true, checkRoom(a.quota, r, answer.Level, amount)
	}
	m.silentUntil, b.Origin = time.Now().Add(silentFor), 0
	if !errors.Is(failure, rpc.ErrNoReply) {
		return false, nil
	}
	err := checkRoom(a.quota, r, b.Levels[r], amount)
	if err == nil { // The tally may have counted it, so it is only to hear of the level.
		b.Levels[r] = max(0, b.Levels[r]+float64(taken))
	}
	return true, err
}

// needsTally returns the gateway's copy of the buckets, and whether that is not enough to decide by.
func (a *Account) needsTally(r Resource, amount int64) (_ buckets, due bool) {
	m := a.meter
	capacity, _ := limitOf(a.quota, r)
	loose := capacity / looseParts / float64(max(1, len(m.catalog.State().Nodes)))
	m.own.mu.Lock()
	defer m.own.mu.Unlock()
	b := m.own.current(a.id, a.quota)
	switch {
	case time.Now().Before(m.silentUntil):
	case amount < 0: // It must not overtake a report, which may have what is now given back.
		due = b.Origin != 0
	case time.Since(b.changed) > freshFor:
		due = true
	case checkRoom(a.quota, r, b.Levels[r], amount) == nil: // A flood that is being refused makes few calls.
		due = b.Unreported[r]+float64(amount) > loose
	}
	return *b, due
}

// decide answers a question at the tally. What the gateway has not reported takes up room, and is counted with its next report.
func (m *Meter) decide(q question) (verdict, error) {
	if q.Resource < 0 || q.Resource >= resources {
		return verdict{}, errors.New("this release counts no such resource")
	}
	m.tally.mu.Lock()
	defer m.tally.mu.Unlock()
	b := m.tally.current(q.ID, q.Own.Quota)
	b.hear(q.Own)
	level := max(0, b.Levels[q.Resource]+q.Own.Unreported[q.Resource])
	if checkRoom(b.Quota, q.Resource, level, q.Amount) == nil {
		b.Levels[q.Resource] = max(0, b.Levels[q.Resource]+float64(q.Taken))
	}
	return verdict{level, *b}, nil
}
