package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
)

// A prune may run beside a backup, and neither takes a lock. Each says what it is about to do, and then looks at what
// the other has said:
//
//	prune    writes the list of files that it condemns; reads every manifest again; deletes those that none names
//	backup   writes its manifest as a checkpoint; reads every such list; commits if none of its files is there, or gone
//
// So at least one of them gives way, however long either is paused. No name is used twice, so a backup that gives way
// can copy those slices again.

// Pruned is what a prune did.
type Pruned struct {
	Kept    []string `json:"kept"`
	Removed []string `json:"removed"`
	Bytes   int64    `json:"bytes_freed"`
}

// Prune removes all but the last few backups, and the files that only they needed. It refuses if one of those to be kept
// lacks a file, or has damage that an older one may be free of.
func Prune(ctx context.Context, store Store, keep int) (Pruned, error) {
	if keep < 1 {
		return Pruned{}, errors.New("at least one backup must be kept")
	}
	ids, err := choose(ctx, store, "")
	if err != nil {
		return Pruned{}, err
	}
	garbage, err := store.List(ctx, dataDir)
	if err != nil {
		return Pruned{}, err
	}
	done, err := divide(ctx, store, ids, keep, garbage)
	if err != nil {
		return Pruned{}, err
	}
	for _, id := range done.Removed {
		if err := store.Delete(ctx, manifestPath(backupsDir, id)); err != nil {
			return Pruned{}, err
		}
	}
	maps.DeleteFunc(garbage, func(name string, _ int64) bool { return !randomName.MatchString(name) })
	if err := deleteUnneeded(ctx, store, garbage); err != nil {
		return Pruned{}, err
	}
	for _, size := range garbage {
		done.Bytes += size
	}
	return done, deleteSpentLists(ctx, store)
}

// deleteUnneeded deletes those of some files that no manifest names, and takes the others out of the map.
func deleteUnneeded(ctx context.Context, store Store, garbage map[string]int64) error {
	if err := spareNeeded(ctx, store, garbage); err != nil || len(garbage) == 0 {
		return err
	}
	list := newName(condemnedDir)
	if err := store.Put(ctx, list, []byte(strings.Join(slices.Sorted(maps.Keys(garbage)), "\n"))); err != nil {
		return err
	}
	if err := spareNeeded(ctx, store, garbage); err != nil {
		return err
	}
	if err := store.Delete(ctx, slices.Collect(maps.Keys(garbage))...); err != nil {
		return err
	}
	return store.Delete(ctx, list)
}

// spareNeeded reads the checkpoints first, since those become backups. One that cannot be read has been replaced, or is
// of no use.
func spareNeeded(ctx context.Context, store Store, garbage map[string]int64) error {
	for _, dir := range []string{partialDir, backupsDir} {
		ids, err := listManifests(ctx, store, dir)
		if err != nil {
			return err
		}
		for _, id := range ids {
			s, err := open(ctx, store, dir, id)
			if dir == partialDir && isDamage(err) {
				continue
			} else if err != nil {
				return err
			}
			for name := range s.files {
				delete(garbage, name)
			}
		}
	}
	return nil
}

// readCondemned returns the files of each list.
func readCondemned(ctx context.Context, store Store) (map[string][]string, error) {
	lists, err := store.List(ctx, condemnedDir)
	condemned := map[string][]string{}
	for list := range lists {
		if !randomName.MatchString(list) {
			continue
		}
		names, err := store.Get(ctx, list, 0, whole)
		if unlessAbsent(err) != nil {
			return nil, err
		}
		condemned[list] = strings.Fields(string(names))
	}
	return condemned, err
}

// listLasting returns the size of each data file that no prune has condemned.
func listLasting(ctx context.Context, store Store) (map[string]int64, error) {
	condemned, err := readCondemned(ctx, store) // first, since a list goes only after its files
	if err != nil {
		return nil, err
	}
	lasting, err := store.List(ctx, dataDir)
	for _, names := range condemned {
		for _, name := range names {
			delete(lasting, name)
		}
	}
	return lasting, err
}

// deleteSpentLists removes what interrupted prunes left, once they could do no harm by going on.
func deleteSpentLists(ctx context.Context, store Store) error {
	condemned, err := readCondemned(ctx, store)
	if err != nil || len(condemned) == 0 {
		return err
	}
	present, err := store.List(ctx, dataDir)
	if err != nil {
		return err
	}
	maps.DeleteFunc(condemned, func(_ string, names []string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return present[name] > 0 })
	})
	return store.Delete(ctx, slices.Collect(maps.Keys(condemned))...)
}
