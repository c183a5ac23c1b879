package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// If a resume was on an old disk, the group gives out again the revisions that a missing node has, and the higher revision is
// then not the later copy. So a head also says where its history left each earlier branch. Ids are not given out again, or a new
// repository could come to have the refs of one that the resume has lost.

// maxLeftBranches bounds what every change carries (I7).
const maxLeftBranches = 16

type branches struct {
	// Branch is the group's as of the change. See etcdgroup.Server.Branch.
	Branch uint64 `json:",omitempty"`
	// Left has a word BRANCH:REVISION for each earlier branch, oldest first, with the last revision that is in this history.
	Left string `json:",omitempty"`
}

// beginBranch makes the first change of a branch, unless the head has moved. Every edit that was begun before conflicts with it.
func (s store) beginBranch(ctx context.Context, at head, version int64, branch uint64) error {
	reply, err := s.etcd.Range(ctx, &pb.RangeRequest{Key: []byte(rowPrefix + settingsKey), Serializable: true})
	if err != nil {
		return err
	}
	p := proposal{Stamp: rand.Text(), Base: at.Revision}
	if len(reply.Kvs) > 0 { // Otherwise the cluster has yet to be founded.
		state, err := withRows(emptyState(), []row{{settingsKey, reply.Kvs[0].Value}})
		if err != nil {
			return err
		}
		resumeLeap.apply(state)
		p.Rows = stateRows(state)[:1]
	}
	p.Edits = p.Rows != nil
	next, err := at.next(p)
	if err == nil {
		next.branches = at.movedTo(branch)
		_, err = s.writeBriefly(ctx, at, version, next)
	}
	return err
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
