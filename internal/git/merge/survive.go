package merge

import (
	"context"
	"errors"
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
	edits, removesFile := map[string]change{}, false
	for edit, err := range changes(ctx, objects, base, edited) {
		if err != nil || len(edits) == maxSurvivors {
			return false, err
		}
		edits[edit.path], removesFile = edit, removesFile || !edit.new.exists()
	}
	for next, err := range changes(ctx, objects, edited, later) {
		if err != nil {
			return false, err
		}
		if edit, both := edits[next.path]; both {
			if mayBeRenamed := removesFile && !edit.old.exists(); mayBeRenamed { // Its path does not show which lines it lost.
				return false, nil
			}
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
// A line that was moved can also be put back by moving others.
func mayUndo(ctx context.Context, objects Objects, edit, next change) (bool, error) {
	setsMode := edit.old.exists() && edit.old.mode != edit.new.mode
	if !next.old.exists() || !next.new.exists() || setsMode && next.old.mode != next.new.mode {
		return true, nil
	}
	// The next change is read backwards, so a line that it takes back has the same sign in both.
	made, movesLine := map[string]bool{}, false
	for i, from := range []entry{edit.old, next.new} {
		d := Difference{Old: File{edit.path, from.mode, from.id}, New: File{edit.path, edit.new.mode, edit.new.id}}
		u, err := Unify(ctx, objects, NewAttributes(objects, object.ID{}), d)
		if err != nil || u.Binary || u.TooLarge {
			return true, err
		}
		for line := range strings.Lines(u.Hunks) {
			if i == 0 {
				made[line] = line[0] == '+' || line[0] == '-'
				movesLine = movesLine || made["+"+line[1:]] && made["-"+line[1:]]
			} else if mayReorder := movesLine && line[0] == '+'; made[line] || mayReorder {
				return true, nil
			}
		}
	}
	return false, nil
}

// Disputed reports whether some file of the edit from base to edited was changed again in later, and is otherwise in merged.
// It reads no file, and only the folders of that edit.
func Disputed(ctx context.Context, objects Objects, base, edited, later, merged object.ID) (bool, error) {
	memory := &scratch{Objects: objects}
	defer memory.end(ctx)
	err := findDispute(ctx, memory, "", [3]object.ID{base, edited, later}, merged)
	if errors.Is(err, errStopped) {
		return true, nil
	}
	return false, err
}

// Deletes reports whether later lacks some file that the edit from base to edited has added. It reads only the folders of that edit.
func Deletes(ctx context.Context, objects Objects, base, edited, later object.ID) (bool, error) {
	memory := &scratch{Objects: objects}
	defer memory.end(ctx)
	err := findDeletion(ctx, memory, "", [3]object.ID{base, edited, later})
	if errors.Is(err, errStopped) {
		return true, nil
	}
	return false, err
}

// findDeletion returns errStopped at the first such file in the successive versions of a folder.
func findDeletion(ctx context.Context, objects Objects, path string, versions [3]object.ID) error {
	if versions[0] == versions[1] || versions[1] == versions[2] {
		return nil
	}
	trees, err := readTrees(ctx, objects, path, versions)
	if err != nil {
		return err
	}
	return align(trees, nil, func(name string, sides [3]entry) error {
		switch isPassing := !sides[0].exists() && !sides[2].exists(); {
		case !sides[1].exists() || sides[0] == sides[1] || sides[1] == sides[2]:
			return nil
		case strings.HasSuffix(name, "/"):
			if err := notePath(ctx, objects, path, name); err != nil {
				return err
			}
			return findDeletion(ctx, objects, path+name, idsOf(sides))
		case isPassing:
			return errStopped
		}
		return nil
	})
}

// findDispute returns errStopped at the first such file in the successive versions of a folder.
func findDispute(ctx context.Context, objects Objects, path string, versions [3]object.ID, merged object.ID) error {
	if versions[0] == versions[1] || versions[1] == versions[2] || versions[2] == merged {
		return nil
	}
	trees, err := readTrees(ctx, objects, path, versions)
	if err != nil {
		return err
	}
	changedTwice := map[string][3]entry{}
	err = align(trees, nil, func(name string, sides [3]entry) error {
		if sides[0] == sides[1] || sides[1] == sides[2] {
			return nil
		}
		changedTwice[name] = sides
		return notePath(ctx, objects, path, name)
	})
	if err != nil || len(changedTwice) == 0 {
		return err
	}
	if trees, err = readTrees(ctx, objects, path, [3]object.ID{versions[2], merged, merged}); err != nil {
		return err
	}
	return align(trees, nil, func(name string, sides [3]entry) error {
		switch earlier, twice := changedTwice[name]; {
		case !twice || sides[0] == sides[1]:
			return nil
		case strings.HasSuffix(name, "/"):
			return findDispute(ctx, objects, path+name, idsOf(earlier), sides[1].id)
		}
		return errStopped
	})
}
