package merge

import (
	"context"
	"strings"
)

// Why a rename conflicts.
const (
	whyFolderMoved  = "one side moved this folder, and the other made a file in it"
	whyDeleted      = "renamed on one side and deleted on the other"
	whyRenamedTwice = "renamed differently on each side"
	whyTaken        = "one side renamed a file to this name, and the other side uses it too"
	whyAmbiguous    = "removed on one side, and it is not clear which file it became"
)

// sideRenames is what one side did with the removals that matter.
type sideRenames struct {
	// added holds every file that the side added, by path.
	added map[string]entry
	// targets holds where each file went, for those that were renamed. It is ambiguous if that is not clear.
	targets renames
}

// ambiguous is no path.
const ambiguous = "/"

// followRenames finds out which removals were renames. It then notes a conflict, or moves the versions
// of the base and of the other side to the new name, so that the next merge finds all three there.
func (m *treeMerge) followRenames(ctx context.Context, removals []removal) error {
	var found [3]sideRenames
	for side := sideOurs; side <= sideTheirs; side++ {
		var err error
		if found[side], err = m.findRenames(ctx, side, removals); err != nil {
			return err
		}
	}
	m.renamed = map[string]renamedFile{}
	for _, r := range removals {
		side := sideOurs
		if found[side].targets[r.path] == "" {
			side = sideTheirs
		}
		other := opposite(side)
		target, otherTarget := found[side].targets[r.path], found[other].targets[r.path]
		moved := r.sides
		moved[side] = found[side].added[target]
		if otherTarget != "" {
			moved[other] = found[other].added[otherTarget]
		}
		switch {
		case target == "":
		case target == ambiguous || otherTarget == ambiguous:
			m.conflict(r.path, whyAmbiguous)
		case otherTarget != "" && otherTarget != target:
			m.conflict(r.path, whyRenamedTwice)
		case !moved[other].exists():
			m.conflict(r.path, whyDeleted)
		case moved[other].mode != moved[side].mode && !(moved[other].regular() && moved[side].regular()): // distinct types
			m.conflict(r.path, "")
		default:
			m.place(r.path, renamedFile{})
			m.place(target, renamedFile{moved, otherTarget == target})
		}
	}
	return nil
}

func (m *treeMerge) place(path string, file renamedFile) {
	m.renamed[path] = file
	for folder := range folders(path) {
		m.renamed[folder] = renamedFile{}
	}
}

// findRenames compares one side with the base, if any of the removals are that side's.
//
// A folder has moved if it is gone and a file of it was renamed. Git would suggest a new place for what
// the other side made there, and by default calls that a conflict.
func (m *treeMerge) findRenames(ctx context.Context, side int, removals []removal) (sideRenames, error) {
	found := sideRenames{added: map[string]entry{}, targets: renames{}}
	removed := map[string]bool{}
	for _, r := range removals {
		if !r.sides[side].exists() {
			removed[r.path] = true
		}
	}
	if len(removed) == 0 {
		return found, nil
	}
	removedFolder := func(path string) (innermost string) {
		for folder := range folders(path) {
			if removed[folder] {
				innermost = folder
			}
		}
		return innermost
	}

	p := pairing{objects: m.objects, attributes: m.attributes}
	for c, err := range changes(ctx, m.objects, m.roots[sideBase], m.roots[side]) {
		if err == nil {
			err = m.objects.Work(ctx, len(c.path)*strings.Count(c.path, "/"))
		}
		switch {
		case err != nil:
			return found, err
		case !c.old.exists():
			found.added[c.path] = c.new
			p.targets = append(p.targets, &candidate{path: c.path, entry: c.new})
		case !c.new.exists():
			matters := removed[c.path] || removedFolder(c.path) != ""
			p.sources = append(p.sources, &candidate{path: c.path, entry: c.old, matters: matters})
		}
	}
	var err error
	found.targets, err = p.pair(ctx)
	for source := range found.targets {
		if folder := removedFolder(source); folder != "" {
			m.conflict(folder, whyFolderMoved)
		}
	}
	return found, err
}
