package mirror

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// ReadsAtOnce bounds the calls that a round has under way to the cluster's API.
const ReadsAtOnce = 16

// difference is a ref that is not the same on both sides.
type difference struct {
	ref         string
	here, there object.ID
	facts
}

// survey returns the refs that differ, in order of name, with all that decide needs.
func (r *round) survey(ctx context.Context) ([]*difference, error) {
	var found []*difference
	note := func(ref string) {
		d := &difference{ref: ref, here: r.here[ref], there: r.there[ref]}
		d.existsHere, d.existsThere = !d.here.IsZero(), !d.there.IsZero()
		d.chosen = slices.ContainsFunc(r.Push, func(p cluster.Pattern) bool { return p.Match(ref) })
		found = append(found, d)
	}
	for ref, id := range r.there {
		if r.here[ref] != id {
			note(ref)
		}
	}
	for ref := range r.here {
		onlyHere := r.there[ref].IsZero() && isMirrored(ref)
		if onlyHere && !r.ignored[ref] {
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
	return found, r.compareHistories(ctx, found)
}

// readRecords learns from the cluster who has moved a ref.
func (r *round) readRecords(ctx context.Context, d *difference) error {
	if d.existsHere {
		var record api.Ref
		if err := r.Client.Do(ctx, http.MethodGet, api.RefPath(r.Repo, "", d.ref), nil, &record); err != nil && !api.IsNotFound(err) {
			return err
		}
		d.moving, d.mirrored = record.ID != d.here, r.isOwn(record.Pusher) || record.ID.IsZero()
	}
	if isPlain := d.mirrored || !d.existsHere && !d.chosen || !r.exists; isPlain {
		return nil
	}
	var log api.Log
	if err := r.Client.Do(ctx, http.MethodGet, api.RefPath(r.Repo, "/log", d.ref)+"?limit=1000", nil, &log); err != nil {
		return err
	}
	d.followed = d.ref == r.target.Trunk && d.existsThere // Its log may be too long to show that.
	d.moving = d.moving || len(log.Entries) > 0 && log.Entries[0].New != d.here
	for _, e := range log.Entries {
		switch {
		case r.isOwn(e.Pusher), byAnImport.MatchString(e.Pusher) && d.existsThere:
			d.followed = true
			return nil // That settled all that is older.
		case e.Old.IsZero():
			return nil
		case e.Old == d.there && !d.moving:
			d.hereIsLater = true
		}
	}
	return nil
}

var byAnImport = regexp.MustCompile(":" + importer.User + `(-[0-9a-f]{8})?$`)

// isOwn takes a pusher as a record has it: the name of a token, which may change, and then that of a user.
func (m *Mirror) isOwn(pusher string) bool {
	if m.User == importer.User && byAnImport.MatchString(pusher) {
		return true
	}
	users := []string{m.User, m.remote.user(defaultUser), m.remote.user(importer.User)}
	return slices.ContainsFunc(users, func(user string) bool { return strings.HasSuffix(pusher, ":"+user) })
}

// compareHistories fetches what the differences need, and finds out which tips descend from which.
func (r *round) compareHistories(ctx context.Context, found []*difference) error {
	here, there := map[string]object.ID{}, map[string]object.ID{}
	for _, d := range found {
		there[d.ref] = d.there
		mayBePushedOut := d.chosen && !d.mirrored
		if d.existsThere || mayBePushedOut {
			here[d.ref] = d.here
		}
		if d.existsThere { // An empty cache is filled from here, which spares the other server.
			here[r.target.Trunk] = r.here[r.target.Trunk]
		}
	}
	if err := r.cache.fetch(ctx, "here", r.target.URL+"/~", r.target.Env(), here); err != nil {
		return err
	}
	if err := r.cache.fetch(ctx, "there", r.remote.url, r.remote.env(), there); err != nil {
		return err
	}
	history, err := importer.OpenHistory(ctx, r.cache.Source)
	if err != nil {
		return err
	}
	defer history.Close()
	for _, d := range found {
		isOnBothSides := d.existsHere && d.existsThere
		if isOnBothSides && isBranch(d.ref) && !d.mirrored {
			d.hereIsLater = d.hereIsLater || history.Reaches(ctx, d.here, d.there)
			d.thereDescends = history.Reaches(ctx, d.there, d.here)
		}
	}
	return ctx.Err()
}
