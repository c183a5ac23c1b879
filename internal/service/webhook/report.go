package webhook

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	maxFailures = 20
	// chunkHeadBytes has room for a record's head, and the count and first time of its events.
	chunkHeadBytes = refdb.HeadBytes + 32
)

// Account is what has become of a webhook's events.
type Account struct {
	Delivered int `json:"delivered"`
	// Dropped counts those that the receiver refused, or that found no room.
	Dropped int `json:"dropped"`
	// Failures are the last few, the latest first.
	Failures []Failure `json:"failures,omitempty"`
}

// Failure is the last attempt at one delivery that did not succeed.
type Failure struct {
	Time     time.Time `json:"time"`
	Delivery string    `json:"delivery"`
	Event    string    `json:"event"`
	Ref      string    `json:"ref"`
	Error    string    `json:"error"`
	// Dropped says that there will be no other attempt.
	Dropped bool `json:"dropped"`
}

func (a *Account) add(more Account) {
	a.Delivered, a.Dropped = a.Delivered+more.Delivered, a.Dropped+more.Dropped
	all, seen := slices.Concat(more.Failures, a.Failures), map[string]bool{}
	slices.SortStableFunc(all, func(a, b Failure) int { return b.Time.Compare(a.Time) })
	a.Failures = nil
	for _, f := range all {
		if !seen[f.Delivery] && len(a.Failures) < maxFailures {
			a.Failures = append(a.Failures, f)
		}
		seen[f.Delivery] = true
	}
}

func decodeAccount(r *refdb.Record) (a Account, err error) {
	if len(r.Body) > 0 {
		err = json.Unmarshal(r.Body, &a)
	}
	return a, err
}

// Report is how a webhook stands.
type Report struct {
	Account
	// Waiting counts the events that have yet to be delivered, and Oldest is the time of the first.
	Waiting int       `json:"waiting"`
	Oldest  time.Time `json:"oldest,omitzero"`
}

// ReportOn reads all a webhook's outboxes.
func ReportOn(ctx context.Context, db *refdb.DB, repo cluster.RepoID, hook string) (r Report, _ error) {
	for number := range uint32(outboxesPerWebhook) {
		box := numberedOutbox(db, repo, hook, number)
		keys := box.chunks()
		keys.HeadBytes = chunkHeadBytes
		for chunk, err := range db.Notes(ctx, keys) {
			if err != nil {
				return r, err
			}
			in := wire.NewReader(chunk.Body)
			r.Waiting += int(in.Uint())
			if first := time.UnixMilli(in.Int()).UTC(); r.Oldest.IsZero() || first.Before(r.Oldest) {
				r.Oldest = first
			}
		}
		records, err := db.ReadNotes(ctx, box.accountKey())
		if err != nil {
			return r, err
		}
		account, err := decodeAccount(records[0])
		if err != nil {
			return r, err
		}
		r.add(account)
	}
	return r, nil
}
