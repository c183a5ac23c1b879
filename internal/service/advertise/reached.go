package advertise

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A note says where a commit was when it was served. Since then its ref may have been forced, renamed, recovered or
// deleted. So a commit is shown only if the record of a live ref covers it now: trunk's, or that of the branch that was cloned.
const (
	// lookUpTimeout bounds the lookups of one advertisement, which does without the commits that are left.
	lookUpTimeout = 2 * time.Second
	// maxBranchesRead bounds the records that one advertisement reads for them, and maxPlaces the lookups that a node remembers (I7).
	maxBranchesRead = 16
	maxPlaces       = 1 << 15
)

type placeKey struct {
	within refdb.LineKey
	commit object.ID
}

// place is where a line or its bases have a commit, or else how much of them does not. Neither ever becomes wrong, since
// a position names the same root for ever.
type place struct {
	at       line.Mark
	found    bool
	searched line.Frontier
}

// stillReached returns those of the served commits that a live ref reaches. Trunk is nil if it could not be read.
func (v *Lister) stillReached(ctx context.Context, s *repoState, trunk *refdb.Record, notes []servedNote) (commits []object.ID) {
	keep := func(reaches func(servedNote) bool) {
		for _, n := range notes {
			if !slices.Contains(commits, n.commit) && reaches(n) {
				commits = append(commits, n.commit)
			}
		}
		notes = slices.DeleteFunc(notes, func(n servedNote) bool { return slices.Contains(commits, n.commit) })
	}
	if trunk != nil && !v.refDB.Ended(trunk.Line) { // Such a line has lost nothing, so the usual note needs no lookup.
		keep(func(n servedNote) bool { return n.line == trunk.Line.ID })
	}
	if len(notes) == 0 {
		return commits
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	reader := v.objectDB.NewReader(s.Repo)
	lookIn := func(record *refdb.Record, selects func(servedNote) bool) {
		if record != nil && record.Exists() && slices.ContainsFunc(notes, selects) {
			covers := v.coverOf(ctx, reader, record)
			keep(func(n servedNote) bool { return selects(n) && covers(n.commit) })
		}
	}
	lookIn(trunk, func(n servedNote) bool { return n.branch == "" })
	refs := slices.DeleteFunc(branchesOf(notes), func(ref string) bool {
		return v.isDown(v.catalog.State().Owners[refstore.Key{Repo: s.ID, Name: ref}.Slot()])
	})
	if len(refs) > 0 {
		records, _ := v.refDB.ReadAll(ctx, s.ID, refs) // A branch that is not read vouches for nothing.
		for i, record := range records {
			lookIn(record, func(n servedNote) bool { return n.branch == refs[i] })
		}
		lookIn(trunk, func(n servedNote) bool { return slices.Contains(refs, n.branch) }) // The branch may have been merged.
	}
	return commits
}

// branchesOf returns the first few distinct branches of some notes.
func branchesOf(notes []servedNote) (refs []string) {
	for _, n := range notes {
		if n.branch != "" && !slices.Contains(refs, n.branch) {
			refs = append(refs, n.branch)
		}
	}
	return refs[:min(len(refs), maxBranchesRead)]
}

// coverOf returns a test of whether a ref is known to reach a commit, none of whose history is lost.
func (v *Lister) coverOf(ctx context.Context, reader *objectdb.Reader, record *refdb.Record) func(object.ID) bool {
	scope, err := reader.Open(record.Line).Within(ctx, record.Line.Covers())
	if err == nil {
		scope, err = scope.Sound(ctx) // It leaves out what it cannot read.
	}
	if reader.RestartIfGone(err) {
		scope = nil
	}
	var covered line.Frontier
	for _, span := range scope {
		covered = covered.With(span.Line.ID, span.Last)
	}
	return func(commit object.ID) bool {
		key := placeKey{record.LineKey(), commit}
		known, _ := v.places.GetIfPresent(key)
		if !known.found {
			root, found, err := scope.Beyond(known.searched).FindRoot(ctx, commit)
			if err != nil {
				return false
			}
			known = place{searched: covered}
			if found {
				known = place{found: true, at: line.Mark{Line: root.Line.ID, Position: root.Position}}
			}
			v.places.Set(key, known)
		}
		return known.found && covered.Includes(known.at)
	}
}
