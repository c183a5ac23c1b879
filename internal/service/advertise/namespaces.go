package advertise

import (
	"context"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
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

// otherNamespaces returns those of a large repository, as they were when it was last measured, and any that the catalog has.
func (v *Lister) otherNamespaces(ctx context.Context, s *repoState) []string {
	measured := s.namespaces.get(ctx, v.slowed(sizeTTL), func(ctx context.Context, old []string) ([]string, error) {
		found, err := v.seekNamespaces(ctx, s)
		if err != nil {
			found = append(found, old...) // They may be on the shards that did not answer.
		}
		return namespacesOf(found), nil
	})
	return slices.Concat(measured, v.latest(s.Repo).Namespaces)
}

// announceNamespaces tells every node of those that some new refs have begun. The catalog forgets none, so pushes can change
// it only a few times. They do not wait long for that, since a measurement will find the namespaces too.
func (v *Lister) announceNamespaces(ctx context.Context, s *repoState, created []string) {
	created = slices.DeleteFunc(created, func(ref string) bool { return !utf8.ValidString(namespaceOf(ref)) }) // The catalog is JSON.
	grown := func(repo *cluster.Repo) []string { return namespacesOf(slices.Concat(repo.Namespaces, created)) }
	if repo := v.latest(s.Repo); len(created) == 0 || len(grown(repo)) == len(repo.Namespaces) {
		return
	}
	endsWithin(inBackground(func(ctx context.Context) error {
		return v.catalog.UpdateRepo(ctx, s.Name, func(repo *cluster.Repo) error {
			if repo.ID == s.ID {
				repo.Namespaces = grown(repo)
			}
			return nil
		})
	}).Done(), timeouts.Listing)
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
