package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// A resume makes no leap. If it was on an old disk, the group gives out again the revisions that a missing node has, and the
// higher revision is then not the later copy. So a head also says where its history left each earlier branch.

// maxLeftBranches bounds what every change carries (I7).
const maxLeftBranches = 16

type branches struct {
	// Branch is the group's as of the change. See etcdgroup.Server.Branch.
	Branch uint64 `json:",omitempty"`
	// Left has a word BRANCH:REVISION for each earlier branch, oldest first, with the last revision that is in this history.
	Left string `json:",omitempty"`
}

// movedTo returns the branches of the change that follows a head.
func (h head) movedTo(branch uint64) branches {
	return branches{branch, h.Left}.with(h.Branch, h.Revision)
}

// with returns branches whose history has another as far as a revision.
func (b branches) with(branch uint64, revision int64) branches {
	if b.has(branch, revision) {
		return b
	}
	words := append(strings.Fields(b.Left), fmt.Sprintf("%d:%d", branch, revision))
	b.Left = strings.Join(words[max(len(words)-maxLeftBranches, 0):], " ")
	return b
}

func (b branches) has(branch uint64, revision int64) bool {
	return branch == b.Branch || slices.ContainsFunc(strings.Fields(b.Left), func(word string) bool {
		left, last := parseLeft(word)
		return left == branch && revision <= last
	})
}

// includes reports whether an earlier head is in this history. One from before all that it remembers is taken to be.
func (b branches) includes(other head) bool {
	if words := strings.Fields(b.Left); len(words) == maxLeftBranches {
		if _, last := parseLeft(words[0]); other.Revision <= last {
			return true
		}
	}
	return other.Revision == 0 || b.has(other.Branch, other.Revision)
}

func parseLeft(word string) (branch uint64, revision int64) {
	_, _ = fmt.Sscanf(word, "%d:%d", &branch, &revision) // Only with writes these.
	return branch, revision
}
