package browse

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Ref returns the record of the first of some refs that exists. Their names need not be valid.
func Ref(ctx context.Context, r *objectdb.Reader, refs ...string) (*refdb.Record, error) {
	for _, ref := range refs {
		if protocol.CheckRefName(ref) != nil {
			continue
		}
		if record, err := r.RefDB.Read(ctx, r.Repo.ID, ref); err != nil || record.Exists() {
			return record, err
		}
	}
	return nil, ErrNotFound
}

// meanings returns the refs that a name may stand for, in Git's order, which has a tag before a branch. Package namesake keeps
// anyone from taking over a protected branch's name in that way. A full name means only itself.
func meanings(trunk, name string) []string {
	switch {
	case name == "" || name == "HEAD":
		return []string{trunk}
	case strings.HasPrefix(name, "refs/") && strings.Count(name, "/") > 1:
		return []string{name}
	}
	return []string{"refs/" + name, "refs/tags/" + name, "refs/heads/" + name, "refs/remotes/" + name, "refs/remotes/" + name + "/HEAD"}
}

var ancestryStep = regexp.MustCompile(`[~^][^~^]*`)

// Commit returns the commit that a ref or an id leads to. Either may be followed by ~N and ^N, as in Git.
func Commit(ctx context.Context, r *objectdb.Reader, name string) (root objectdb.Root, err error) {
	var steps []string
	if at := strings.IndexAny(name, "~^"); at > 0 {
		name, steps = name[:at], ancestryStep.FindAllString(name[at:], -1)
	}
	root, err = rootNamed(ctx, r, name)
	for err == nil && root.Type != object.TypeCommit {
		root, err = parent(ctx, root, 1)
	}
	for _, step := range steps {
		number, malformed := strconv.ParseUint(cmp.Or(step[1:], "1"), 10, 31)
		if malformed != nil {
			return root, ErrNotFound
		}
		generations, which := int(number), 1
		if step[0] == '^' {
			generations, which = min(generations, 1), generations
		}
		for ; generations > 0 && err == nil; generations-- {
			root, err = parent(ctx, root, which)
		}
	}
	return root, err
}

func rootNamed(ctx context.Context, r *objectdb.Reader, name string) (objectdb.Root, error) {
	id, err := object.ParseID(name)
	wrongFormat := r.Repo.CheckIDs(id)
	if err == nil && wrongFormat == nil {
		return Root(ctx, r, id)
	}
	record, err := Ref(ctx, r, meanings(r.Repo.Trunk, name)...)
	if short, isShort := r.Repo.ObjectFormat.ParseAbbreviation(name); isShort && errors.Is(err, ErrNotFound) {
		return Abbreviated(ctx, r, short)
	}
	if errors.Is(err, ErrNotFound) && wrongFormat != nil {
		err = wrongFormat
	}
	if err != nil {
		return objectdb.Root{}, err
	}
	return r.TipRoot(ctx, record)
}

// Abbreviated returns the only commit or tag whose id begins with some digits.
func Abbreviated(ctx context.Context, r *objectdb.Reader, short object.Abbreviation) (only objectdb.Root, _ error) {
	ids, err := r.Expand(ctx, short)
	for _, id := range ids {
		switch root, err := Root(ctx, r, id); {
		case errors.Is(err, ErrNotFound):
		case err != nil:
			return root, err
		case !only.ID.IsZero():
			return root, objectdb.ErrAmbiguous
		default:
			only = root
		}
	}
	if only.ID.IsZero() {
		return only, cmp.Or(err, ErrNotFound)
	}
	return only, nil
}

// Root finds a commit or a tag by its id. Most are on a recent copy of trunk, which costs no call.
func Root(ctx context.Context, r *objectdb.Reader, id object.ID) (objectdb.Root, error) {
	if trunk, err := r.RefDB.RecentTrunk(ctx, r.Repo); err == nil && trunk.Exists() {
		sound, _ := r.SoundParts(ctx, trunk) // The search below meets any failure again.
		if root, found, _ := sound.FindRoot(ctx, id); found {
			return root, nil
		}
	}
	root, found, err := r.LocateRoot(ctx, id)
	if !found && err == nil {
		err = ErrNotFound
	}
	return root, err
}

// parent returns one of a commit's parents, counted from 1, or the target of a tag.
func parent(ctx context.Context, root objectdb.Root, number int) (objectdb.Root, error) {
	parents, err := root.ParentRoots(ctx)
	if number > len(parents) {
		return objectdb.Root{}, cmp.Or(err, ErrNotFound)
	}
	return parents[number-1], nil
}

// Text returns the content of a commit or a tag, which counts as kept.
func Text(ctx context.Context, root objectdb.Root) ([]byte, error) {
	o, err := objectdb.Scope{{Line: root.Line, After: root.Position - 1, Last: root.Position}}.Object(ctx, root.ID)
	return o.Data, err
}
