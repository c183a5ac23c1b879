package checks

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
)

// Versions maps what a pusher calls a change, or one of its commits, to the commit that has that name. A key is a NameKey.
type Versions map[string]object.ID

// NameKey is short, however long a name is, since a change's record has a few for each commit.
func NameKey(name string) string {
	sum := sha256.Sum256([]byte(name))
	return hex.EncodeToString(sum[:8])
}

// AddVersion gives a name to one of the change's commits, unless another has it.
func (c *Change) AddVersion(name string, commit object.ID) {
	if c.Versions == nil {
		c.Versions = Versions{}
	}
	if _, taken := c.Versions[name]; !taken {
		c.Versions[name] = commit
	}
}

// Sharing reads the head and the whole queue. It returns the changes that have any name of some versions, and any others that are wanted.
func (q *Queue) Sharing(ctx context.Context, names Versions, wanted func(*Change) bool) (changes []*Change, _ error) {
	return q.read(ctx, func(c *Change) bool {
		for key := range c.Versions {
			if _, shared := names[key]; shared {
				return true
			}
		}
		return wanted(c)
	})
}

// LastLanded returns the commits that have lately landed under the names of some versions, as far as they have been saved.
func (q *Queue) LastLanded(ctx context.Context, names Versions) (Versions, error) {
	sorted := slices.Sorted(maps.Keys(names))
	records, err := q.DB.ReadNotes(ctx, q.nameKeys(sorted)...)
	landed := Versions{}
	for i, r := range records {
		var commit object.ID
		if err := decode(r, &commit); err != nil {
			return nil, err
		}
		if !commit.IsZero() {
			landed[sorted[i]] = commit
		}
	}
	return landed, err
}

func (q *Queue) nameKeys(names []string) (keys []refstore.Key) {
	for _, name := range names {
		keys = append(keys, q.key(refstore.KindOutcome, byName+name))
	}
	return keys
}

// saveNames keeps the names of those changes that have landed. It comes before they leave the queue, so whoever reads
// Sharing and then LastLanded misses none.
func (q *Queue) saveNames(ctx context.Context, changes []*Change) error {
	landed := Versions{}
	for _, c := range changes {
		if c.Stage == Landed {
			maps.Copy(landed, c.Versions)
		}
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(landed)), refstore.MaxSteps) {
		records, err := q.DB.ReadNotes(ctx, q.nameKeys(names)...)
		if err != nil {
			return err
		}
		steps := make([]refstore.Step, len(names))
		for i, r := range records {
			steps[i] = put(r.Key, r.Version, landed[names[i]])
		}
		if _, err := q.DB.SwapNotes(ctx, q.Permit, steps...); err != nil {
			return err
		}
	}
	return nil
}
