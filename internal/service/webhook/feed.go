package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/refstore"
)

// Consumer names the consumer of the shards' feed whose Take is Enqueue.
const Consumer = "webhooks"

// eventMemoryBytes is what an event takes in a growing list, beside its encoding.
const eventMemoryBytes = 256

// Enqueue has the events of a batch put in the outboxes of the webhooks that want them. Each outbox has its own queue in the
// batch's backlog, so one whose shard is down holds up no other.
func Enqueue(ctx context.Context, db *refdb.DB, state *cluster.State, b refstore.Batch) error {
	due := map[outbox][]event{}
	for repo := range state.Repos.WithWebhooks() {
		// A repository that is only deleted may be brought back, so its events wait in the outbox.
		if repo.Is(cluster.Purging) || repo.Is(cluster.Restoring) {
			continue
		}
		events, err := eventsOf(repo.ID, b)
		if err != nil {
			return err
		}
		for _, hook := range repo.Webhooks {
			for _, e := range events {
				isForAll := e.name == eventGap && !hook.Off
				if isForAll || hook.Wants(e.name, e.ref, e.candidate) {
					box := outboxFor(db, repo.ID, hook.ID, e)
					due[box] = append(due[box], e)
				}
			}
		}
	}
	for box, events := range due {
		bytes := 0
		for _, e := range events {
			bytes += eventMemoryBytes + e.bytes()
		}
		if err := b.Backlog.Add(ctx, box, bytes, func(ctx context.Context) error { return box.append(ctx, events) }); err != nil {
			return err
		}
	}
	return nil
}

// eventsOf returns one repository's events, in the order of their swaps.
func eventsOf(repo cluster.RepoID, b refstore.Batch) (events []event, _ error) {
	if len(b.Missed) > 0 {
		events = append(events, gap("a shard has lost part of its history of updates, or has been recovered"))
	}
	changes := slices.DeleteFunc(slices.Clone(b.Changes), func(c refstore.Change) bool { return c.Key.Repo != repo })
	pins := map[string][]*refdb.Record{}
	for _, c := range changes {
		if c.Key.Kind != refstore.KindPin || c.Before.Version != refstore.Absent { // Upkeep writes old pins again.
			continue
		}
		pin, err := refdb.Decode(c.Entry)
		if err != nil {
			return nil, err
		}
		pins[pin.Ref()] = append(pins[pin.Ref()], pin)
	}
	for _, c := range changes {
		before, unreadBefore := refdb.Decode(c.Before)
		after, unreadAfter := refdb.Decode(c.Entry)
		happened, change, err := checks.Events(c)
		if err := cmp.Or(unreadBefore, unreadAfter, err); err != nil {
			return nil, err
		}
		made := queueEvents(happened, change, after.Time)
		if after.Key.Kind == refstore.KindRef && before.Tip != after.Tip {
			made = append(made, pushEvent(before, after, pins))
		}
		for i, e := range made {
			sum := sha256.Sum256(fmt.Appendln(nil, after.Key, before.Version, after.Version, e.new, i))
			copy(e.id[:], sum[:])
			events = append(events, e)
		}
	}
	return events, nil
}

// pushEvent finds in the pins of the same swap what the ref's record does not say: that it was forced, or how it was deleted.
// It uses up the pins of a deletion, which may be repeated within a batch.
func pushEvent(before, after *refdb.Record, pins map[string][]*refdb.Record) event {
	e := event{name: cluster.EventPush, ref: after.Key.Name, old: before.Tip, new: after.Tip, pusher: after.Pusher, options: after.Options, time: after.Time}
	if after.Exists() {
		e.detail = borrowedBy(after.Line)
		e.forced = slices.ContainsFunc(pins[e.ref], func(pin *refdb.Record) bool { return pin.Discarded && pin.Version == after.Version })
		return e
	}
	take := func(wanted func(*refdb.Record) bool) (pin *refdb.Record) {
		if i := slices.IndexFunc(pins[e.ref], wanted); i >= 0 {
			pin = pins[e.ref][i]
			pins[e.ref] = slices.Delete(pins[e.ref], i, i+1)
		}
		return pin
	}
	e.time = clock.Now()
	if pin := take(func(pin *refdb.Record) bool { return pin.Kind == refdb.FormerLine && pin.Line.ID == before.Line.ID }); pin != nil {
		e.options = pin.Options
	}
	if pin := take(logsDeletion); pin != nil {
		log := reflog.Carried(pin)
		e.pusher, e.time = log[len(log)-1].Pusher, pin.Time
	}
	return e
}

func logsDeletion(pin *refdb.Record) bool {
	log := reflog.Carried(pin)
	return pin.Kind == refdb.LogTail && len(log) > 0 && log[len(log)-1].New.IsZero()
}

// queueEvents tells of a candidate once, with the first of its changes.
func queueEvents(happened []checks.Event, c *checks.Change, at time.Time) (events []event) {
	for _, what := range happened {
		change := fields{"commit": c.Commit, "branch": c.Branch, "subject": c.Subject, "queued": c.Queued}
		e := event{name: cluster.EventQueue, ref: c.Branch + " " + c.Commit.String(), time: at, pusher: c.Pusher + ":" + c.User, options: c.Options}
		detail := fields{"action": what, "change": change}
		switch what {
		case checks.EventQueued:
			change["ref"] = c.Ref
		case checks.EventLanded:
			change["landed_as"] = c.Became
		case checks.EventDropped:
			change["reason"], change["message"] = c.Reason, c.Message
			if !c.ReplacedBy.IsZero() {
				change["replaced_by"] = c.ReplacedBy
			}
		case checks.EventCandidate:
			if c.Place > 0 {
				continue
			}
			group := fields{"head_sha": c.Candidate.Commit, "head_ref": c.Candidate.Ref, "base_sha": c.Candidate.Base, "base_ref": c.Branch}
			// It has no options, or a pusher could steer a required check.
			e.name, e.ref, e.options = cluster.EventMergeGroup, c.Branch+" "+c.Candidate.Commit.String(), ""
			e.candidate, detail = c.Candidate.Ref, fields{"action": "checks_requested", "merge_group": group}
		}
		e.detail = detail.encode()
		events = append(events, e)
	}
	return events
}

func gap(reason string) event {
	e := event{name: eventGap, time: clock.Now(), detail: fields{"reason": reason}.encode()}
	rand.Read(e.id[:])
	return e
}

// fields is a JSON object.
type fields map[string]any

func (f fields) encode() string {
	encoded, _ := json.Marshal(f) // Nothing of this package can fail to encode.
	return string(encoded)
}
