// Package quota limits a credential's pushes a second, and its bytes and new refs a day. The limit on bytes also
// binds, separately, the names that its fetches leave. Though no quota is set, every credential's large copies are
// limited, and so are a reader's names.
//
// Each limit is a leaky bucket. A gateway decides from its own copy of the bucket. Once a second it tells one gateway,
// the tally, what it has added, and learns the level for the whole cluster. So a credential can pass a limit by what each
// gateway admits in a second, and must then wait for that excess to drain. But one push can be a whole day's bytes or refs,
// so the tally itself decides on those, unless the amount is small and the gateway's copy is fresh (ask.go). It also hears at once
// of what is given back.
//
// The tally keeps copies of its counts on the gateways that would succeed it, and each of those saves them to its disk
// (saved.go). A gateway that cannot reach the tally enforces the limits alone.
package quota

import (
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

// Resource is something that a quota limits.
type Resource int

// The resources.
const (
	Pushes Resource = iota
	Bytes
	Refs
	// Notes are the bytes of new names and notes, under keys that a client can invent.
	Notes
	// Copies are the bytes that pushes have the server copy from one line to another, beyond their own budgets.
	Copies
	resources
)

const day = 24 * time.Hour

// CopyBytesPerHour is as much as one push may send.
const CopyBytesPerHour = 16 << 30

// ReaderBytesPerDay limits a credential that may only read, unless its quota has a limit on bytes. It allows for
// about a thousand new entries a second. A writer has no such default, since its pushes could store more.
const ReaderBytesPerDay = 10_000_000_000

// limitOf returns how much of a resource a bucket holds, and how much drains from it in a second.
func limitOf(q cluster.Quota, r Resource) (capacity, rate float64) {
	switch r {
	case Pushes:
		// A report adds a second's pushes at once, so the bucket has room for as many again.
		return max(1, 2*q.PushesPerSecond), q.PushesPerSecond
	case Bytes, Notes:
		return float64(q.BytesPerDay), float64(q.BytesPerDay) / day.Seconds()
	case Copies:
		return CopyBytesPerHour, CopyBytesPerHour / time.Hour.Seconds()
	default:
		return float64(q.RefsPerDay), float64(q.RefsPerDay) / day.Seconds()
	}
}

// Exceeded is the error for a request that a quota refuses.
type Exceeded struct {
	quota    cluster.Quota
	resource Resource
	// RetryAfter is when the request would be admitted, or zero if it is too large ever to be.
	RetryAfter time.Duration
}

func (e *Exceeded) Error() string {
	limit := [...]string{
		Pushes: strconv.FormatFloat(e.quota.PushesPerSecond, 'f', -1, 64) + " pushes a second",
		Bytes:  humanize.Bytes(uint64(e.quota.BytesPerDay)) + " a day",
		Refs:   fmt.Sprint(e.quota.RefsPerDay, " new refs a day"),
		Notes:  humanize.Bytes(uint64(e.quota.BytesPerDay)) + " a day in what the server must remember of its users",
		Copies: humanize.IBytes(CopyBytesPerHour) + " an hour, for what its pushes store and do not send",
	}[e.resource]
	if e.RetryAfter == 0 {
		return "this push alone is over your credential's limit of " + limit + "; split it, or ask an administrator for more"
	}
	return fmt.Sprintf("your credential has reached its limit of %s; try again in %v", limit, e.RetryAfter)
}

// buckets are those of one credential.
type buckets struct {
	Quota  cluster.Quota
	Levels [resources]float64
	// Unreported is the part of each level that the tally has not been told of.
	Unreported [resources]float64
	// Reports counts those that a tally has added since it began the count that Origin names. Of two copies with one
	// origin, the one with more is the later. A gateway has those of the count that it last heard, if that has all it has told.
	Origin, Reports int64 `json:",omitempty"`

	// changed is when a report or a later copy last came to a tally, or the tally's word to a gateway.
	drained, changed time.Time
}

func (b *buckets) drain() {
	now := time.Now()
	for r := range resources {
		_, rate := limitOf(b.Quota, r)
		b.Levels[r] = max(0, b.Levels[r]-rate*now.Sub(b.drained).Seconds())
	}
	b.drained = now
}

func (b *buckets) add(r Resource, amount int64) {
	b.Levels[r] = max(0, b.Levels[r]+float64(amount))
	b.Unreported[r] += float64(amount)
}

// table holds buckets by the ID of their credential.
type table struct {
	mu      sync.Mutex
	buckets map[string]*buckets
}

// current returns a credential's buckets as they are now, to a caller who has the lock.
func (t *table) current(id string, quota cluster.Quota) *buckets {
	b := t.buckets[id]
	if b == nil {
		if t.buckets == nil {
			t.buckets = map[string]*buckets{}
		}
		b = &buckets{drained: time.Now()}
		t.buckets[id] = b
	}
	b.Quota = quota
	b.drain()
	return b
}

// Account is one request's way to its credential's buckets. A nil Account has no limits.
type Account struct {
	meter *Meter
	id    string
	quota cluster.Quota
}

// Account returns nil for a caller whom no quota limits, as is true of every administrator.
func (m *Meter) Account(who auth.Identity) *Account {
	quota, limited := m.catalog.State().QuotaFor(who.Name)
	if who.Access == auth.Read && quota.BytesPerDay == 0 {
		quota.BytesPerDay, limited = ReaderBytesPerDay, true
	}
	exempt := who.Access == auth.Admin || who.ForAdmin
	if !limited || exempt {
		return nil
	}
	return &Account{m, who.ID, quota}
}

// CopyAccount is Account for Copies, which are limited for every caller.
func (m *Meter) CopyAccount(who auth.Identity) *Account {
	if limited := m.Account(who); limited != nil {
		return limited
	}
	return &Account{meter: m, id: who.ID}
}

// Check returns an *Exceeded unless there is room for an amount now.
func (a *Account) Check(r Resource, amount int64) error { return a.use(r, amount, 0) }

// Take is Check, and counts the amount if there is room. A negative one gives back what was taken.
func (a *Account) Take(r Resource, amount int64) error {
	if amount < 0 && a.Limits(r) {
		amount += a.cancelUnreported(r, -amount)
	}
	return a.use(r, amount, amount)
}

// cancelUnreported gives back as much of an amount as the tally has not been told of, and returns that.
func (a *Account) cancelUnreported(r Resource, amount int64) int64 {
	a.meter.own.mu.Lock()
	defer a.meter.own.mu.Unlock()
	b := a.meter.own.current(a.id, a.quota)
	cancelled := min(amount, max(0, int64(b.Unreported[r])))
	b.add(r, -cancelled)
	return cancelled
}

// Overdraw counts an amount whether or not there is room. It is for what cannot be known or split beforehand. The
// credential's next requests wait for the excess to drain.
func (a *Account) Overdraw(r Resource, amount int64) {
	if amount <= 0 || !a.Limits(r) {
		return
	}
	a.meter.own.mu.Lock()
	defer a.meter.own.mu.Unlock()
	a.meter.own.current(a.id, a.quota).add(r, amount)
}

// TakeNote counts a note that a fetch cannot do without. It may overdraw, so that no fetch is refused for good.
func (a *Account) TakeNote(bytes int64) error { return a.use(Notes, 1, bytes) }

// TakeHint counts a note that only saves work. Those leave half of the bucket to the others.
func (a *Account) TakeHint(bytes int64) error {
	if a == nil {
		return nil
	}
	return a.use(Notes, a.quota.BytesPerDay/2+bytes, bytes)
}

// TakeSpare counts a note that may not be new, so that no one need find out. Those leave three quarters of the bucket.
func (a *Account) TakeSpare(bytes int64) error {
	return a.use(Notes, a.quota.BytesPerDay/4*3+bytes, bytes)
}

// Limits reports whether the credential has a limit on a resource.
func (a *Account) Limits(r Resource) bool {
	if a == nil {
		return false
	}
	_, rate := limitOf(a.quota, r)
	return rate > 0
}

// use counts what is taken, if there is room for an amount.
func (a *Account) use(r Resource, amount, taken int64) error {
	if amount == 0 || !a.Limits(r) {
		return nil
	}
	if capacity, _ := limitOf(a.quota, r); float64(amount) > capacity {
		return &Exceeded{a.quota, r, 0}
	}
	if decided, err := a.askTally(r, amount, taken); decided {
		return err
	}
	a.meter.own.mu.Lock()
	defer a.meter.own.mu.Unlock()
	b := a.meter.own.current(a.id, a.quota)
	err := checkRoom(a.quota, r, b.Levels[r], amount)
	if err == nil {
		b.add(r, taken)
	}
	return err
}

// checkRoom returns an *Exceeded unless a bucket at some level has room for an amount.
func checkRoom(q cluster.Quota, r Resource, level float64, amount int64) error {
	capacity, rate := limitOf(q, r)
	if excess := level + float64(amount) - capacity; amount > 0 && excess > 0 {
		return &Exceeded{q, r, time.Duration(math.Ceil(excess/rate)) * time.Second}
	}
	return nil
}
