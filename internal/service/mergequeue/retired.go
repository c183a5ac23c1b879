package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/admit"
)

// Whoever has a backup of a repository from before format 4 can sign with its retired key, and so have a commit stand for another's
// change. Such a landing counts only if it also has that change's edit.

// unprovenHeader names the header in which the queue's copy of such a commit lists the claims that it merely repeats:
//
//	coppice-unproven ID...
const unprovenHeader = "coppice-unproven"

// appendUnproven adds to a new commit's headers the unproven claims of those that it is made from.
func appendUnproven(headers []byte, from []commit) []byte {
	var claims []object.ID
	for _, c := range from {
		claims = append(claims, c.unproven...)
	}
	if len(claims) == 0 {
		return headers
	}
	return appendIDs(headers, unprovenHeader, claims)
}

// isUnproven reports whether only a retired signature says that a commit on the branch stands for a pushed one.
func (b *batch) isUnproven(ctx context.Context, on *onBranch, pushed object.ID) (bool, error) {
	if on == nil || on.root == nil || on.id == pushed || !b.reader.Repo.LandingKey.HasRetired {
		return false, nil
	}
	copied, err := b.commit(ctx, on.id)
	return copied.retired || slices.Contains(copied.unproven, pushed), err
}

// checkProof refuses a change if one of its commits may only seem to have landed.
func (l *landing) checkProof(ctx context.Context, on *onBranch, pushed commit) error {
	if unproven, err := l.isUnproven(ctx, on, pushed.id); !unproven || err != nil {
		return err
	}
	if proved, err := l.hasEdit(ctx, on, pushed); proved || err != nil {
		return err
	}
	return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("%s says that %s landed before release 0.5, which can no longer "+
		"be proved, and it may lack that edit; fetch, rebase and push again", on.id, pushed.id)}
}

// provesEdit reports whether such a landing has the edit of a change's tip. It cannot once the change's commits have gone.
func (v *branchView) provesEdit(ctx context.Context, c *checks.Change, on *onBranch, now *batch) (proved bool, _ error) {
	own, err := v.openKept(ctx, c)
	if errors.Is(err, refdb.ErrNoLine) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer own.close()
	own.stored = slices.Concat(own.stored, now.stored)
	_, err = waitingAllowance.spend(ctx, admit.Caller{Credential: c.Credential.ID, User: c.User}, func(ctx context.Context) error {
		tip, err := own.commit(ctx, c.Commit)
		if err == nil {
			proved, err = own.hasEdit(ctx, on, tip)
		}
		return err
	})
	if errors.Is(err, errTooCostly) {
		return false, nil
	}
	return proved, err
}

func (b *batch) hasEdit(ctx context.Context, on *onBranch, pushed commit) (bool, error) {
	kept, err := b.keptIn(ctx, on.root.Tree, []commit{pushed})
	return kept[pushed.id], err
}
