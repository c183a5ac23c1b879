package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// A fast-forward is not always new work: it may undo a rewind. So neither an import nor a mirror winds a branch forward over a commit
// that someone has dropped from it here, or if nothing shows that no one has.

// byAMove matches the pusher of an import or a mirror.
var byAMove = regexp.MustCompile(`:(import|mirror)(-[0-9a-f]{8})?$`)

// IsAMove reports whether a pusher has a name that imports and mirrors have by default.
func IsAMove(pusher string) bool { return byAMove.MatchString(pusher) }

// A Trail is what people have done to a branch here since it last had the other side's tip.
type Trail struct {
	// Dropped are the tips that they forced off or deleted.
	Dropped []object.ID
	// Start is the update by an import or a mirror that it begins with, if any.
	Start api.LogEntry
	// Whole says that the log has every update since such a one, or since the branch was made.
	Whole bool
	// FromAgreed says that it has every update since the branch left the agreed tip.
	FromAgreed bool
}

// TrailOf reads a branch's record and log. Agreed, unless it is zero, is a tip that both sides have had.
func TrailOf(record api.Ref, log api.Log, agreed object.ID, isAMove func(pusher string) bool) Trail {
	if isAMove(record.Pusher) {
		return Trail{Start: api.LogEntry{New: record.ID, Pusher: record.Pusher}, Whole: true}
	}
	var t Trail
	since := log.Entries
	if last := slices.IndexFunc(since, func(e api.LogEntry) bool { return isAMove(e.Pusher) }); last >= 0 {
		since, t.Start = since[:last], since[last]
	}
	spansNoLoss := log.LostBefore.IsZero() || t.Start.Time.After(log.LostBefore)
	t.Whole = spansNoLoss && leads(since, t.Start.New, record.ID)
	if sinceThen, isFound := sinceTip(since, agreed, record.ID); isFound {
		since, t.Start = sinceThen, api.LogEntry{}
		t.FromAgreed = leads(since, agreed, record.ID)
	}
	for _, e := range since {
		if e.Forced || e.New.IsZero() {
			t.Dropped = append(t.Dropped, e.Old)
		}
	}
	return t
}

// leads reports whether some updates, latest first, go from one tip to another with no gap.
func leads(updates []api.LogEntry, from, to object.ID) bool {
	for _, e := range updates {
		if e.New != to {
			return false
		}
		to = e.Old
	}
	return len(updates) > 0 && to == from
}

// sinceTip returns the updates since a branch first had a tip. It may have come back to that tip, and no one knows which time was meant.
func sinceTip(updates []api.LogEntry, tip, present object.ID) (_ []api.LogEntry, isFound bool) {
	if tip.IsZero() {
		return nil, false
	}
	for i, e := range slices.Backward(updates) {
		if e.Old == tip {
			return updates[:i+1], true
		}
	}
	return nil, tip == present
}

// Record returns zero for a ref that is gone.
func (t Target) Record(ctx context.Context, ref string) (record api.Ref, _ error) {
	if err := t.client.Do(ctx, http.MethodGet, api.RefPath(t.repo, "", ref), nil, &record); !api.IsNotFound(err) {
		return record, err
	}
	return record, nil
}

// Log returns what is left of a ref's latest updates. An update that it lacks may still have happened.
func (t Target) Log(ctx context.Context, ref string) (api.Log, error) {
	var log api.Log
	err := t.client.Do(ctx, http.MethodGet, api.RefPath(t.repo, "/log", ref)+"?limit=1000&partial=true", nil, &log)
	return log, err
}

// ErrDroppedUnread means that neither the source nor the server gave a dropped tip. The server keeps one only for its grace period.
var ErrDroppedUnread = errors.New("what was forced off it here cannot be read")

// A Revival is what a fast-forward would bring back.
type Revival struct {
	// Commits are the latest of those that were dropped.
	Commits []object.ID
	// IsMerged says that they all come by merges with the branch's tip. Otherwise the branch was wound back from them.
	IsMerged bool
}

// Revival compares a fast-forward with some dropped tips. The source may have only a part of their history, so it borrows the rest.
func (t Target) Revival(ctx context.Context, source *Source, u protocol.Update, dropped []object.ID) (Revival, error) {
	if len(dropped) == 0 {
		return Revival{}, nil
	}
	dir, err := os.MkdirTemp("", "coppice-dropped-")
	if err != nil {
		return Revival{}, err
	}
	defer os.RemoveAll(dir)
	scratch, err := source.borrower(ctx, dir)
	if err != nil {
		return Revival{}, err
	}
	env, err := t.Env(ctx, source, t.URL+"/~")
	if err != nil {
		return Revival{}, err
	}
	if err := scratch.Fetch(ctx, env, revisions(dropped, nil), t.URL+"/~"); err != nil {
		return Revival{}, fmt.Errorf("%w: %w", ErrDroppedUnread, err)
	}
	// The old tip is the only latest commit that the new one shares with them all, unless it brings some back.
	args := []string{"merge-base", "--all", u.New.String(), u.Old.String()}
	for _, tip := range dropped {
		args = append(args, tip.String())
	}
	shared, err := parseIDs(scratch.Git(ctx, nil, "", args...))
	isMerged := slices.Contains(shared, u.Old)
	return Revival{slices.DeleteFunc(shared, func(id object.ID) bool { return id == u.Old }), isMerged}, err
}

// borrower makes a repository that reads the source's objects. With some settings, a fetch in the source would change its refs.
func (s *Source) borrower(ctx context.Context, dir string) (*Source, error) {
	own, err := s.Git(ctx, nil, "", "rev-parse", "--path-format=absolute", "--git-path", "objects")
	if err != nil {
		return nil, err
	}
	scratch, err := Create(ctx, dir, s.Format)
	if err != nil {
		return nil, err
	}
	return scratch, os.WriteFile(filepath.Join(dir, "objects", "info", "alternates"), []byte(own[0]+"\n"), 0o600)
}
