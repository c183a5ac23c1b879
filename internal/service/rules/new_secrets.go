package rules

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

// replaced is the blobs that one commit changes or removes.
type replaced struct {
	blobs map[object.ID]bool
	// secrets is nil until they have been searched.
	secrets secretSet
}

// secretSet has the hashes of some secrets' essences.
type secretSet map[[sha256.Size]byte]bool

// newSecret describes the first secret in a file that neither its earlier versions had, nor any other file that the commit
// replaces, as a rename does. Those are searched only when a secret has been found.
func (j *judgement) newSecret(ctx context.Context, c *change) (fault string, _ error) {
	data, err := j.Objects.Hold(ctx, c.id)
	if err != nil {
		return "", err
	}
	defer budget.Release(ctx, len(data))
	var old secretSet
	for from := 0; ; {
		found, err := findSecret(ctx, data, from)
		if err != nil || found.name == "" {
			return "", err
		}
		hash := sha256.Sum256(found.essence)
		if old == nil {
			old, err = j.secretsOf(ctx, slices.Values(c.before))
		}
		if err == nil && !old[hash] && j.replaced.secrets == nil {
			j.replaced.secrets, err = j.secretsOf(ctx, maps.Keys(j.replaced.blobs))
		}
		if err != nil {
			return "", err
		}
		if !old[hash] && !j.replaced.secrets[hash] {
			line := 1 + bytes.Count(data[:found.at], []byte("\n"))
			return fmt.Sprintf("has %s at line %d of %q; take it out%s", found.name, line, shown(c.path), rewrite), nil
		}
		from = found.at + 1
	}
}

// secretsOf returns all the secrets in some blobs.
func (j *judgement) secretsOf(ctx context.Context, blobs iter.Seq[object.ID]) (secretSet, error) {
	all := secretSet{}
	for id := range blobs {
		if id.IsZero() {
			continue
		}
		if size, err := j.Objects.Size(ctx, id); err != nil {
			return nil, err
		} else if size > maxScannedBytes {
			continue
		}
		data, err := j.Objects.Hold(ctx, id)
		if err != nil {
			return nil, err
		}
		found, err := findSecret(ctx, data, 0)
		for ; found.name != ""; found, err = findSecret(ctx, data, found.at+1) {
			all[sha256.Sum256(found.essence)] = true
		}
		budget.Release(ctx, len(data))
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}
