package advertise

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/store/refstore"
)

// A namespace is a directory just below refs/. Each that a push is not shown in full needs a canary.

// usualNamespaces are taken to exist, so that their canaries depend on no read. They are in name order.
var usualNamespaces = []string{"refs/changes/", branches, "refs/merge-requests/", "refs/notes/", "refs/pull/", "refs/remotes/", tags}

// maxNamespaces bounds the others that get a canary, and maxNamespaceBytes their names (I7).
const maxNamespaces, maxNamespaceBytes = 16, 1 << 10

// namespacesOf returns the first few namespaces of some refs, but for the usual ones.
func namespacesOf(refs []string) (found []string) {
	room := maxNamespaceBytes
	for _, ref := range refs {
		namespace := namespaceOf(ref)
		isNew := !slices.Contains(usualNamespaces, namespace) && !slices.Contains(found, namespace)
		if fits := len(found) < maxNamespaces && len(namespace) <= room; isNew && fits {
			found, room = append(found, namespace), room-len(namespace)
		}
	}
	return found
}

func namespaceOf(ref string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(ref, allRefs), "/")
	return allRefs + name + "/"
}

// otherNamespaces returns those of a large repository, as they were when it was last measured.
func (v *Lister) otherNamespaces(ctx context.Context, s *repoState) []string {
	return s.namespaces.get(ctx, v.slowed(sizeTTL), func(ctx context.Context, old []string) ([]string, error) {
		found, err := v.seekNamespaces(ctx, s)
		if err != nil {
			found = append(found, old...) // They may be on the shards that did not answer.
		}
		return namespacesOf(found), nil
	})
}

// seekNamespaces reads the first ref of each unusual namespace. It returns those that it has found with any error.
func (v *Lister) seekNamespaces(ctx context.Context, s *repoState) (found []string, failure error) {
	r := refstore.Range{Repo: s.ID, Prefix: allRefs, Except: new(refstore.Intervals), Limit: 1, Partial: true}
	for _, namespace := range usualNamespaces {
		*r.Except = append(*r.Except, refstore.Below(namespace))
	}
	for sought := 0; sought == len(found) && sought < maxNamespaces; sought++ {
		for tip, err := range v.refDB.List(ctx, r) {
			failure = errors.Join(failure, err)
			if err == nil {
				found, r.After = append(found, namespaceOf(tip.Ref)), refstore.Below(namespaceOf(tip.Ref)).End
			}
		}
	}
	return found, failure
}
