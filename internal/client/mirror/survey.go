package mirror

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// ReadsAtOnce bounds the calls that a round has under way to the cluster's API.
const ReadsAtOnce = 16

// difference is a ref that is not the same on both sides.
type difference struct {
	ref                 string
	here, there, agreed object.ID
	trail               importer.Trail
	// unlogged says that it has moved here since its agreement, and that the log does not tell how. It may have dropped anything.
	unlogged bool
	// isForced says that the tip there does not descend from the one here. It is set only if the mirror notesForces.
	isForced bool
	facts
}

// survey returns the refs that differ, in order of name, with all that decide needs.
func (r *round) survey(ctx context.Context) ([]*difference, error) {
	var found []*difference
	note := func(ref string) {
		d := &difference{ref: ref, here: r.here[ref], there: r.there[ref], agreed: r.agreed[ref].ID}
		d.inDoubt, d.isTrunk = r.agreed[ref].InDoubt, ref == r.target.Trunk
		d.existsHere, d.existsThere = !d.here.IsZero(), !d.there.IsZero()
		d.stillHere, d.stillThere = d.existsHere && d.here == d.agreed, d.existsThere && d.there == d.agreed
		d.chosen, d.symbolic, d.emptyThere = r.chooses(ref), r.aliases[ref], r.isEmptyThere
		found = append(found, d)
	}
	for ref, id := range r.there {
		if r.here[ref] != id {
			note(ref)
		}
	}
	for ref := range r.here {
		onlyHere := r.there[ref].IsZero() && isMirrored(ref)
		if onlyHere && r.ignored[ref].IsZero() {
			note(ref)
		}
	}
	slices.SortFunc(found, func(a, b *difference) int { return strings.Compare(a.ref, b.ref) })

	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(ReadsAtOnce)
	for _, d := range found {
		reads.Go(func() error { return r.readRecords(reading, d) })
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if !r.namesAliases {
		r.suspectAliases(found)
	}
	return found, r.compareHistories(ctx, found)
}

func (m *Mirror) chooses(ref string) bool {
	return slices.ContainsFunc(m.Push, func(p cluster.Pattern) bool { return p.Match(ref) })
}

// suspectAliases marks each ref that shares its tip there with a ref which is not to change likewise.
func (r *round) suspectAliases(found []*difference) {
	type move struct{ from, to object.ID }
	sharing, moving := map[object.ID]int{}, map[move]int{}
	for _, tip := range r.there {
		sharing[tip]++
	}
	for _, d := range found {
		if byWhoMoved(d.facts) == pushOut {
			moving[move{d.there, d.here}]++
		}
	}
	for _, d := range found {
		d.mayBeSymbolic = sharing[d.there] > max(moving[move{d.there, d.here}], 1)
	}
}

// readRecords learns from the cluster who made a ref, and who moved it last.
func (r *round) readRecords(ctx context.Context, d *difference) error {
	if !d.existsHere {
		if d.stillThere && d.chosen {
			return r.readLog(ctx, d, api.Ref{})
		}
		return nil
	}
	record, err := r.target.Record(ctx, d.ref)
	if err != nil {
		return err
	}
	d.moving, d.mirrored = record.ID != d.here, r.isOwn(record.Pusher) || record.ID.IsZero()
	isImported := byAnImport.MatchString(record.Creator)
	d.followed = r.isOwn(record.Creator) || d.existsThere && (d.isTrunk || isImported)
	d.madeHere = record.Creator != "" && !r.isOwn(record.Creator) && !isImported
	d.unconfirmed = d.mirrored && !d.madeHere && !r.hasSeen(d.ref) && !r.isNamed(record.Pusher)
	switch {
	case d.mirrored:
	case d.existsThere:
		return r.readLog(ctx, d, record)
	case d.followed && d.agreed.IsZero():
		d.followed, err = r.wasEverThere(ctx, d)
	}
	return err
}

// wasEverThere is for a ref whose record names the mirror as its creator. So does that of a trunk which was renamed only here.
func (r *round) wasEverThere(ctx context.Context, d *difference) (bool, error) {
	log, err := r.target.Log(ctx, d.ref)
	if err != nil {
		return false, err
	}
	mayBeRenamed := d.isTrunk
	for _, e := range log.Entries {
		if r.isOwn(e.Pusher) {
			return true, nil
		}
		mayBeRenamed = mayBeRenamed || e.Old.IsZero()
	}
	return !mayBeRenamed, nil
}

// readLog looks for the update that took the ref here off the tip that is there. An entry is written by its update's own swap, so
// a recovery that loses either loses both.
func (r *round) readLog(ctx context.Context, d *difference, record api.Ref) error {
	log, err := r.target.Log(ctx, d.ref)
	if err != nil {
		return err
	}
	if d.existsHere {
		d.trail = importer.TrailOf(record, log, d.agreed, func(pusher string) bool {
			return r.isOwn(pusher) || importer.IsAMove(pusher) || pusher == expiry
		})
		d.untraceable = d.agreed.IsZero() && !d.trail.Whole
		hasRested := d.stillHere && !record.Time.After(r.agreed[d.ref].Time)
		d.unlogged = !hasRested && !d.trail.Whole && !d.trail.FromAgreed
	}
	for i, e := range log.Entries {
		if r.isOwn(e.Pusher) || e.Pusher == expiry {
			d.mirrored = i == 0 && !d.existsHere && e.New.IsZero()
			d.rewound = d.stillThere && !d.replacedHere && !e.New.IsZero() // The agreement missed a tip that came from there.
			break                                                          // That settled all that is older.
		}
		d.replacedHere = d.replacedHere || e.Old == d.there
	}
	return nil
}

// expiry is the pusher that deletes a ref at the end of its time to live.
const expiry = "expiry"

var byAnImport = regexp.MustCompile(":" + importer.User + `(-[0-9a-f]{8})?$`)

// isOwn takes a pusher as a record has it: the name of a token, which may change, and then that of a user.
func (m *Mirror) isOwn(pusher string) bool {
	rough := remote{place: m.remote.rough}
	guesses := []string{m.remote.user(importer.User), rough.user(importer.User), rough.user(defaultUser)}
	return m.isNamed(pusher) || slices.ContainsFunc(guesses, func(user string) bool { return strings.HasSuffix(pusher, ":"+user) })
}

// isNamed reports whether a pusher is this mirror, or one that it was told to take over from.
func (m *Mirror) isNamed(pusher string) bool {
	if m.User == importer.User && byAnImport.MatchString(pusher) {
		return true
	}
	return strings.HasSuffix(pusher, ":"+m.User) || strings.HasSuffix(pusher, ":"+m.remote.user(defaultUser))
}

// isOwnImport reports whether a pusher is an import whose folder seemed to stand for the other server.
func (m *Mirror) isOwnImport(pusher string) bool {
	return strings.HasSuffix(pusher, ":"+m.remote.user(importer.User))
}

func (r *round) fetchHere(ctx context.Context, tips map[string]object.ID) error {
	url := r.target.URL + "/~"
	env, err := r.target.Env(ctx, r.cache.Source, url)
	if err != nil {
		return err
	}
	return r.cache.fetch(ctx, "here", url, env, tips)
}

// compareHistories fetches what the differences need, and finds out which tips descend from which.
func (r *round) compareHistories(ctx context.Context, found []*difference) error {
	here, there := map[string]object.ID{}, map[string]object.ID{}
	for _, d := range found {
		there[d.ref] = d.there
		mayBePushedOut := d.chosen && !d.isTheirs()
		if d.existsThere || mayBePushedOut {
			here[d.ref] = d.here
		}
		if d.existsThere { // An empty cache is filled from here, which spares the other server.
			here[r.target.Trunk] = r.here[r.target.Trunk]
		}
	}
	if err := r.fetchHere(ctx, here); err != nil {
		return err
	}
	gone, err := r.cache.fetchThere(ctx, r.remote, there)
	if err != nil {
		return err
	}
	history, err := importer.OpenHistory(ctx, r.cache.Source)
	if err != nil {
		return err
	}
	defer history.Close()
	for _, d := range found {
		d.unfetched = gone[d.ref]
		isOnBothSides := d.existsHere && d.existsThere
		if isOnBothSides && isBranch(d.ref) && r.notesForces() {
			d.isForced = !history.Reaches(ctx, d.there, d.here)
		}
		if !isOnBothSides || !isBranch(d.ref) || d.isTheirs() {
			continue
		}
		if err := r.findRewinds(ctx, history, d); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// findRewinds finds out whether one tip of a branch descends from the other, and whether that is because a side has gone back.
func (r *round) findRewinds(ctx context.Context, history *importer.History, d *difference) error {
	wentBack := func(from, earlier, later object.ID) bool {
		if from.IsZero() || earlier == from || history.Reaches(ctx, earlier, from) {
			return false
		}
		mergesBoth := history.Reaches(ctx, later, from) && !history.Reaches(ctx, from, earlier)
		return !mergesBoth
	}
	if d.hereDescends = history.Reaches(ctx, d.here, d.there); d.hereDescends {
		d.rewound = d.rewound || wentBack(d.agreed, d.there, d.here)
		if start := d.trail.Start; d.chosen && r.isOwn(start.Pusher) { // That tip came from there, though no agreement may say so.
			d.rewound = d.rewound || wentBack(start.New, d.there, d.here)
		}
		return nil
	}
	if d.thereDescends = history.Reaches(ctx, d.there, d.here); !d.thereDescends {
		return nil
	}
	d.untraceable = d.untraceable || d.unlogged
	if d.rewound = wentBack(d.agreed, d.here, d.there); decide(d.facts) != bringIn {
		return nil
	}
	revival, err := r.target.Revival(ctx, r.cache.Source, protocol.Update{Ref: d.ref, Old: d.here, New: d.there}, d.trail.Dropped)
	if errors.Is(err, importer.ErrDroppedUnread) {
		d.untraceable = true
		return nil
	}
	d.revives = len(revival.Commits) > 0 && !revival.IsMerged // To merge the two sides is how people release a ref.
	return err
}
