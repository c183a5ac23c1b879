package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/support/ahead"
)

var errNone = errors.New("there is no finished backup there")

// Listed is a backup, and what is known to be wrong with it.
type Listed struct {
	Summary
	Problems []string `json:"problems,omitempty"`
}

// listBackups returns the ids of the finished backups, oldest first. Those of one number are in the order in which they began.
// A damaged one may be the latest of them, and so comes last.
func listBackups(ctx context.Context, store Store) ([]string, error) {
	ids, err := listManifests(ctx, store, backupsDir)
	sharing, began := map[int]int{}, map[string]int64{}
	for _, id := range ids {
		sharing[numberOf(id)]++
	}
	for _, id := range ids {
		if sharing[numberOf(id)] == 1 {
			continue
		}
		switch m, err := readManifest(ctx, store, manifestPath(backupsDir, id)); {
		case isDamage(err):
			began[id] = math.MaxInt64
		case err != nil:
			return nil, err
		default:
			began[id] = m.Began.UnixMicro()
		}
	}
	slices.SortStableFunc(ids, func(a, b string) int {
		return cmp.Or(cmp.Compare(numberOf(a), numberOf(b)), cmp.Compare(began[a], began[b]))
	})
	return ids, err
}

// List returns the finished backups, oldest first. It reads only their manifests.
func List(ctx context.Context, store Store) ([]Listed, error) {
	ids, err := listBackups(ctx, store)
	listed := make([]Listed, len(ids))
	for i, id := range ids {
		m, err := readManifest(ctx, store, manifestPath(backupsDir, id))
		listed[i].Summary, listed[i].ID = m.Summary, id
		if err := listed[i].note(ctx, store, err); err != nil {
			return nil, err
		}
	}
	return listed, err
}

// note takes the fault of a file as a problem, and returns any other error.
func (l *Listed) note(ctx context.Context, store Store, err error) error {
	if !isFault(ctx, store, err) {
		return err
	}
	problem := err.Error()
	if damage, is := errors.AsType[*DamageError](err); is {
		problem = damage.File + " " + damage.Problem
	}
	l.Problems = append(l.Problems, problem)
	return nil
}

// isFault reports whether a file is damaged, or cannot be read though its store can be listed.
func isFault(ctx context.Context, store Store, err error) bool {
	if _, unread := errors.AsType[*unreadError](err); unread && ctx.Err() == nil {
		_, err := store.List(ctx, backupsDir)
		return err == nil
	}
	return isDamage(err)
}

// choose returns the ids of all the finished backups, or of the one that was asked for, by its id or its number.
func choose(ctx context.Context, store Store, asked string) ([]string, error) {
	ids, err := listBackups(ctx, store)
	if err == nil && len(ids) == 0 {
		err = errNone
	}
	if err != nil || asked == "" {
		return ids, err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool {
		return !strings.HasPrefix(strings.TrimLeft(id, "0")+"-", strings.TrimLeft(asked, "0")+"-")
	})
	if len(ids) != 1 {
		return nil, fmt.Errorf("%.40q is not the id of one backup there; `coppice backups list` shows them", asked)
	}
	return ids, nil
}

// openWhole opens the backup that was asked for, or else the latest, unless one of its files is missing.
func openWhole(ctx context.Context, store Store, asked string) (*snapshot, error) {
	ids, err := choose(ctx, store, asked)
	if err != nil {
		return nil, err
	}
	s, err := open(ctx, store, backupsDir, ids[len(ids)-1])
	if err != nil {
		return nil, err
	}
	present, err := store.List(ctx, dataDir)
	if err != nil {
		return nil, err
	}
	return s, checkPresent(s.files, present)
}

// Verify reads every file of the backup with an id, or else of every backup, and reads each once. It needs no cluster.
func (j *Job) Verify(ctx context.Context, id string) ([]Listed, error) {
	ids, err := choose(ctx, j.Store, id)
	verified, verdicts := make([]Listed, len(ids)), map[string]error{}
	for i := 0; i < len(ids) && err == nil; i++ {
		verified[i].ID = ids[i]
		err = verified[i].note(ctx, j.Store, j.verify(ctx, &verified[i], verdicts))
	}
	return verified, err
}

func (j *Job) verify(ctx context.Context, listed *Listed, verdicts map[string]error) error {
	s, err := open(ctx, j.Store, backupsDir, listed.ID)
	if err != nil {
		return err
	}
	listed.Summary = s.Summary
	damage, err := j.findDamage(ctx, s, verdicts)
	for _, found := range damage {
		err = cmp.Or(err, listed.note(ctx, j.Store, found))
	}
	if err != nil || len(damage) > 0 {
		return err
	}
	return s.findWholeIDs(ctx)
}

// findDamage reads those of a backup's files on which there is no verdict yet.
func (j *Job) findDamage(ctx context.Context, s *snapshot, verdicts map[string]error) (damage []error, _ error) {
	names := slices.Sorted(maps.Keys(s.files))
	var due []file
	for _, name := range names {
		if _, known := verdicts[name]; !known {
			due = append(due, s.files[name])
			j.TotalBytes.Add(s.files[name].Size)
		}
	}
	check := func(ctx context.Context, f file) (file, error) {
		_, err := f.read(ctx, j.Store)
		return f, err
	}
	for f, err := range ahead.Load(ctx, readAhead, due, func(f file) int64 { return f.Size }, check) {
		if err != nil && !isFault(ctx, j.Store, err) {
			return nil, err
		}
		verdicts[f.Name] = err
		j.Bytes.Add(f.Size)
	}
	for _, name := range names {
		if verdicts[name] != nil {
			damage = append(damage, verdicts[name])
		}
	}
	return damage, nil
}
