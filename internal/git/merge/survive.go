package merge

import (
	"context"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// Survives reports whether a tree that was made from edited still has all of the edit from base to that. In doubt it says no.
func Survives(ctx context.Context, objects Objects, base, edited, later object.ID) (bool, error) {
	merged, conflicts, err := Trees(ctx, objects, base, later, edited, object.ID{})
	if err != nil || len(conflicts) == 0 {
		return err == nil && merged == later, err
	}
	// Lines that were only added beside the edit conflict with it too.
	edits := map[string]change{}
	for edit, err := range changes(ctx, objects, base, edited) {
		if err != nil || len(edits) == maxSurvivors {
			return false, err
		}
		edits[edit.path] = edit
	}
	for next, err := range changes(ctx, objects, edited, later) {
		if err != nil {
			return false, err
		}
		if edit, both := edits[next.path]; both {
			if undone, err := mayUndo(ctx, objects, edit, next); undone || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// maxSurvivors bounds the files of an edit that Survives follows one by one.
const maxSurvivors = 10_000

// mayUndo reports whether the next change of a file takes back its mode, or a line that an edit added or deleted.
func mayUndo(ctx context.Context, objects Objects, edit, next change) (bool, error) {
	setsMode := edit.old.exists() && edit.old.mode != edit.new.mode
	if !next.old.exists() || !next.new.exists() || setsMode && next.old.mode != next.new.mode {
		return true, nil
	}
	// The next change is read backwards, so a line that it takes back has the same sign in both.
	made := map[string]bool{}
	for i, from := range []entry{edit.old, next.new} {
		d := Difference{Old: File{edit.path, from.mode, from.id}, New: File{edit.path, edit.new.mode, edit.new.id}}
		u, err := Unify(ctx, objects, NewAttributes(objects, object.ID{}), d)
		if err != nil || u.Binary || u.TooLarge {
			return true, err
		}
		for line := range strings.Lines(u.Hunks) {
			if i == 0 {
				made[line] = line[0] == '+' || line[0] == '-'
			} else if made[line] {
				return true, nil
			}
		}
	}
	return false, nil
}
