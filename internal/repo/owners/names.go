package owners

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/internal/support/wire"
)

// The refs that a caller has named are a refstore.Set beside its rows, so one read brings both. They follow the notices' rule:
// a writer tells both homes, or the spare for one that is down, and a reader takes the union of two places (recall.go).
//
// But nothing can derive names again, so their keys have no layout. The first home never changes. The builder copies them to a new
// second one, which after a recovery also gives each home what it has lost (names_upkeep.go).

// Names keeps each caller's. One that was acknowledged is returned by every later read, until it is forgotten. One that was
// forgotten may come back.
type Names struct{ DB *refdb.DB }

// Namer is whose names they are. User is not empty, and neither text has a NUL.
type Namer struct {
	Repo             cluster.RepoID
	User, Credential string
}

// Notes returns whose some other texts of the same caller are. They have a set of their own, and so take no name's place.
func (who Namer) Notes(kind string) Namer {
	who.Credential += " " + kind
	return who
}

// Name is one member of a caller's set.
type Name struct {
	Namer
	Ref string
	// Stamp rises each time that the name becomes the latest. It is about the time, in microseconds.
	Stamp int64
}

// firstHome is the same in every layout.
func (who Namer) firstHome() place { return place{repo: who.Repo, name: xxhash.Sum64String(who.User)} }

func (who Namer) placesIn(layout *cluster.RowLayout) places {
	return placesOf(layout, who.Repo, who.firstHome().name)
}

func (who Namer) setAt(kind refstore.Kind, at place) refstore.Set {
	return refstore.Set{Family: refstore.Key{Kind: kind, Repo: who.Repo, Name: at.head() + "\x00" + who.User + "\x00"}, Name: who.Credential}
}

// parseNamesKey undoes setAt and Tier.
func parseNamesKey(key refstore.Key) (who Namer, at place, err error) {
	parts := strings.Split(key.Name, "\x00")
	if len(parts) != 3 || parts[2] == "" {
		return who, at, fmt.Errorf("the key %q: %w", key.Name, wire.ErrMalformed)
	}
	who = Namer{key.Repo, parts[1], parts[2][1:]}
	_, salt, _ := strings.Cut(parts[0], ".")
	at = who.firstHome()
	at.salt, err = strconv.Atoi(salt)
	return who, at, err
}

// appendHomes appends those of every layout, each once.
func (who Namer) appendHomes(homes []place, rows *cluster.Rows) []place {
	first := who.firstHome()
	homes = append(homes, first)
	for i := range rows.Layouts {
		if layout := &rows.Layouts[i]; layout.Count > 0 {
			second := first
			if second.salt = homesIn(layout, first.repo, first.name)[1].salt; !slices.Contains(homes, second) {
				homes = append(homes, second)
			}
		}
	}
	return homes
}

func (who Namer) homesOf(rows *cluster.Rows) []refstore.Set {
	homes := who.appendHomes(make([]place, 0, 2), rows)
	sets := make([]refstore.Set, len(homes))
	for i, home := range homes {
		sets[i] = who.setAt(refstore.KindNames, home)
	}
	return sets
}

// mayDoWithoutFirstHome reports whether every reader knows of a second.
func mayDoWithoutFirstHome(rows *cluster.Rows) bool {
	wasRead := func(l cluster.RowLayout) bool { return l.Void || l.ID == rows.Read }
	return slices.ContainsFunc(rows.Layouts, wasRead) && !slices.ContainsFunc(rows.Layouts, func(l cluster.RowLayout) bool { return l.Count == 0 })
}

// Remember makes some refs, the latest first, the latest of a caller's names. It returns about how many the caller then has, and
// fails with refstore.ErrSetFull if that would be over most.
func (n Names) Remember(ctx context.Context, who Namer, refs []string, most int) (held int, _ error) {
	members, now := make([]refstore.Member, len(refs)), clock.Now().UnixMicro()
	for i, ref := range refs {
		members[i] = refstore.Member{Text: ref, Stamp: now}
	}
	return n.write(ctx, who, refstore.Merge{How: refstore.Add, Members: members, Most: most})
}

// Forget drops some of the names that Recall gave, unless they have been remembered again since.
func (n Names) Forget(ctx context.Context, names []Name) error {
	return n.writeEach(ctx, refstore.Remove, names)
}

// Load adds some names with the stamps that they have, however many their callers have.
func (n Names) Load(ctx context.Context, names []Name) error {
	return n.writeEach(ctx, refstore.Load, names)
}

func (n Names) writeEach(ctx context.Context, how refstore.How, names []Name) error {
	const setsAtOnce = 512
	sets := map[Namer][]refstore.Member{}
	for _, name := range names {
		sets[name.Namer] = append(sets[name.Namer], refstore.Member{Text: name.Ref, Stamp: max(name.Stamp, 1)})
	}
	p := newPass(n.DB)
	p.tasks.SetLimit(setsAtOnce)
	for who, members := range sets {
		p.tasks.Go(func() error { _, err := n.write(ctx, who, refstore.Merge{How: how, Members: members}); return err })
	}
	return p.wait()
}

// write makes a merge at two places of each layout.
func (n Names) write(ctx context.Context, who Namer, m refstore.Merge) (held int, err error) {
	for len(m.Members) > 0 {
		held, err = n.writeUnder(ctx, n.DB.State(), who, m)
		fenced, isFenced := errors.AsType[*refstore.FencedError](err)
		if !isFenced {
			break
		}
		if err := n.awaitCatalog(ctx, fenced.Watermark.Policy); err != nil {
			return 0, err
		}
	}
	return held, err
}

func (n Names) writeUnder(ctx context.Context, state *cluster.State, who Namer, m refstore.Merge) (held int, _ error) {
	rows, failures := &state.Rows, map[refstore.Set]error{}
	m.Policy, m.Partial = state.Revision, mayDoWithoutFirstHome(rows)
	give := func(sets ...refstore.Set) (refusal error) {
		merges := slices.Repeat([]refstore.Merge{m}, len(sets))
		for i := range merges {
			merges[i].Set = sets[i]
		}
		for i, result := range n.DB.Store().Merge(ctx, merges...) {
			if held = max(held, result.Held); result.Err == nil {
				delete(failures, sets[i])
				continue
			}
			failures[sets[i]] = result.Err
			// What a spare takes is loaded at the home in the end, so it cannot stand in for one that has no room.
			lacksRoom := errors.Is(result.Err, refstore.ErrSetFull) || errors.Is(result.Err, refstore.ErrPastShare)
			if isOvertaken(result.Err) || lacksRoom {
				refusal = result.Err
			}
		}
		return refusal
	}
	homes := who.homesOf(rows)
	if refusal := give(homes...); refusal != nil || len(failures) == 0 {
		return held, refusal
	}
	if err := failures[homes[0]]; err != nil && !m.Partial {
		return held, err
	}
	for i := range rows.Layouts {
		if rows.Layouts[i].Count == 0 {
			continue
		}
		at := who.placesIn(&rows.Layouts[i])
		failed := []error{failures[homes[0]], failures[who.setAt(refstore.KindNames, at.homes[1])]}
		err := cmp.Or(failed...)
		if rows.Layouts[i].HasSpare() && needsSpare(failed) {
			spare := who.setAt(refstore.KindSpareNames, at.spare)
			_ = give(spare) // It is among the failures.
			err = failures[spare]
		}
		if err != nil {
			return held, err
		}
	}
	return held, nil
}

// awaitCatalog returns once this node has heard of a revision that a shard enforces.
func (n Names) awaitCatalog(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.ShardCall)
	defer cancel()
	for n.DB.State().Revision < revision {
		if !wait.For(ctx, 5*time.Millisecond) {
			return fmt.Errorf("%w: this node has yet to hear of a change to the catalog", refstore.ErrUnavailable)
		}
	}
	return nil
}
