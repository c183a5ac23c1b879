package advertise

import (
	"iter"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/repo/refdb"
)

// With --mirror or --prune, Git deletes each ref that the push is shown and that the clone lacks. If the push was not shown
// every ref, it spares one that was to go, and yet succeeds. Neither option is on the wire.
//
// So each namespace and each unlisted prefix has a *canary* unless it is shown in full: a ref that does not exist,
// and whose id is zero. Only a pruning push asks to delete one, and the gateway then refuses all of that push's deletions.
// Canaries only make such a push fail aloud. What keeps it from deleting a stranger's ref is the check of owners at the swap.

// canaryName ends every canary's name. No ref may have it.
const canaryName = "NOT_ALL_REFS_ARE_SHOWN"

// IsCanary reports whether a name is of the kind that is kept for canaries.
func IsCanary(ref string) bool { return strings.Contains(ref, canaryName) }

// canaries returns in name order the canaries of the prefixes that are shown in full neither by the URL nor otherwise.
func (s *repoState) canaries(c Caller, otherNamespaces []string, inFull func(prefix string) bool) (names []string) {
	add := func(prefix string) {
		if !c.Lists(prefix) && !inFull(prefix) {
			names = append(names, prefix+canaryName)
		}
	}
	for _, namespace := range slices.Concat(usualNamespaces, otherNamespaces) {
		add(namespace)
	}
	for _, u := range s.Listing.Unlisted {
		add(u.Prefix)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// withCanaries yields some refs, and some canaries in their places among them.
func withCanaries(refs iter.Seq2[refdb.Tip, error], canaries []string) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		rest := canaries
		for tip, err := range refs {
			for ; len(rest) > 0 && rest[0] < tip.Ref; rest = rest[1:] {
				if !yield(refdb.Tip{Ref: rest[0]}, nil) {
					return
				}
			}
			if !yield(tip, err) || err != nil {
				return
			}
		}
		for ; len(rest) > 0 && yield(refdb.Tip{Ref: rest[0]}, nil); rest = rest[1:] {
		}
	}
}
