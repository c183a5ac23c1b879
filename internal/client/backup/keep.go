package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
)

// divide decides which backups a prune keeps, given a listing of the files that is later than that of the ids.
//
// A backup counts only if none of its files is condemned. It is then safe from every other prune, which reads the manifests
// again before it deletes. An older one goes only if a later one stands in for it.
func divide(ctx context.Context, store Store, ids []string, keep int, present map[string]int64) (Pruned, error) {
	lasting, err := listLasting(ctx, store)
	if err != nil {
		return Pruned{}, err
	}
	done := Pruned{Removed: []string{}}
	var counted []*snapshot
	var later []heir
	// shared holds the files that every backup to be removed has.
	var shared map[string]file
	for _, id := range slices.Backward(ids) {
		s, err := open(ctx, store, backupsDir, id)
		wanted := len(counted) < keep
		if err == nil && wanted {
			err = checkPresent(s.files, present)
		}
		switch {
		case isDamage(err) && !wanted:
			done.Removed = append(done.Removed, id)
		case err != nil:
			return Pruned{}, errNotPruned(id, err)
		case wanted, !slices.ContainsFunc(later, s.isSupersededBy):
			done.Kept = append(done.Kept, id)
			if checkPresent(s.files, lasting) == nil {
				counted, later = append(counted, s), append(later, s.asHeir())
			}
		default:
			done.Removed, later = append(done.Removed, id), append(later, s.asHeir())
			if shared == nil {
				shared = s.files
			}
			maps.DeleteFunc(shared, func(name string, _ file) bool { return s.files[name].Name == "" })
		}
	}
	slices.Reverse(done.Kept)
	slices.Reverse(done.Removed)
	if len(done.Removed) == 0 {
		return done, nil
	}
	return done, checkSound(ctx, store, counted, shared)
}

func errNotPruned(id string, err error) error {
	return fmt.Errorf("nothing was removed, because of %s: %w", id, err)
}

// heir is what says which earlier backups a backup stands in for.
type heir struct {
	id string
	identity
	leftOut []string
}

func (m *manifest) asHeir() heir { return heir{m.ID, m.identity(), m.LeftOut} }

// isSupersededBy is false for a backup of the same number, since only clocks say which is the later. It is also false for that of
// another repository, unless that was restored from this one: a copy and its original may have committed at the same moment.
// Nor does a partial backup supersede one that may have what it leaves out.
func (m *manifest) isSupersededBy(h heir) bool {
	isLater := h.restoredFrom == m.ID || h.is(m.identity()) && numberOf(h.id) > numberOf(m.ID)
	return isLater && m.leavesOutAll(h.leftOut)
}

// checkSound reads the files of some backups, but for those whose damage would spoil the older backups too.
func checkSound(ctx context.Context, store Store, kept []*snapshot, shared map[string]file) error {
	verdicts := map[string]error{}
	for name := range shared {
		verdicts[name] = nil
	}
	for _, s := range kept {
		damage, err := (&Job{Store: store}).findDamage(ctx, s, verdicts)
		if len(damage) > 0 {
			err = damage[0]
		}
		if err != nil {
			return errNotPruned(s.ID, err)
		}
	}
	return nil
}
