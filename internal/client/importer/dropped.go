package importer

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// undoing returns the fast-forwards, among some updates, that may bring back a commit which was forced off its branch (trail.go).
func undoing(ctx context.Context, source *Source, target Target, due []protocol.Update) (Rejections, error) {
	history, err := OpenHistory(ctx, source)
	if err != nil {
		return nil, err
	}
	defer history.Close()
	rejected, movers := Rejections{}, &movers{target: target, known: map[string]namedMirror{}}
	for _, u := range due {
		movesABranch := !u.Old.IsZero() && strings.HasPrefix(u.Ref, headsPrefix)
		if !movesABranch || !history.Reaches(ctx, u.New, u.Old) {
			continue
		}
		trail, err := movers.trail(ctx, u.Ref)
		if err != nil {
			return nil, err
		}
		const inDoubt = ", so its new commits may have been forced off here; if you want them, push it with Git"
		switch revival, err := target.Revival(ctx, source, u, trail.Dropped); {
		case errors.Is(err, ErrDroppedUnread):
			rejected[u.Ref] = "it was forced, and its old tip cannot be read" + inDoubt
		case err != nil:
			return nil, err
		case len(revival.Commits) > 0:
			rejected[u.Ref] = "its commit " + revival.Commits[0].String() + " was forced off here; if you want that back, push it with Git"
		case !trail.Whole:
			rejected[u.Ref] = "its log lacks some pushes" + inDoubt
		}
	}
	return rejected, ctx.Err()
}

// movers knows which pushers are imports or mirrors.
type movers struct {
	target Target
	known  map[string]namedMirror
	// err is the first failure to find that out.
	err error
}

func (m *movers) has(ctx context.Context, pusher, ref string) bool {
	if _, isKnown := m.known[pusher]; !isKnown && !IsAMove(pusher) && m.err == nil {
		m.known[pusher], m.err = m.target.namedMirror(ctx, pusher)
	}
	return IsAMove(pusher) || m.known[pusher].always || m.known[pusher].refs[ref]
}

// trail reads no log for a branch that one of them moved last.
func (m *movers) trail(ctx context.Context, ref string) (Trail, error) {
	record, err := m.target.Record(ctx, ref)
	if err != nil || m.has(ctx, record.Pusher, ref) {
		return Trail{Whole: true}, err
	}
	log, err := m.target.Log(ctx, ref)
	trail := TrailOf(record, log, object.ID{}, func(pusher string) bool { return m.has(ctx, pusher, ref) })
	return trail, cmp.Or(err, m.err)
}
