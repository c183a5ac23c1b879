package rules

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/charset"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// maxScannedBytes is the largest file that can be searched for secrets, since it is held in memory (I7).
	maxScannedBytes = 128 << 20
	// signatureWorkBytes is the work of verifying one signature.
	signatureWorkBytes = 256 * budget.StepBytes
	maxShownPathBytes  = 300

	// rewrite ends the advice for a commit that must change. A later commit does not help, since the history would still have this one.
	rewrite = " with git commit --amend or git rebase -i, and push again"
)

// Objects has all that an update refers to.
type Objects interface {
	// Hold returns an object, whose length the caller must release from the budget.
	Hold(context.Context, object.ID) ([]byte, error)
	Size(context.Context, object.ID) (int64, error)
}

// Update is what a ref is about to gain.
type Update struct {
	Objects Objects
	// Added are the commits and tags that neither the ref nor trunk has, parents first. If the ref leads straight to a tree
	// or a blob, that comes first.
	Added []Added
	// Tip is the new commit, and Tree its tree. A path that has changed in no commit still counts as changed if Tree differs
	// there from all of Before, as when a merge brings an old file back. Before is empty if that cannot be so.
	Tip, Tree object.ID
	Before    []object.ID
	// Merged says that the merge queue is making the update, from commits that have passed.
	Merged bool
	// SignedByQueue, if not nil, reports whether this repository's merge queue has provably made a commit.
	SignedByQueue func(commit []byte) bool
	// Clean may be nil.
	Clean *CleanBlobs
}

// Added is one object of an Update.
type Added struct {
	ID   object.ID
	Type object.Type
	// Tree is a commit's, and ParentTrees are those of its parents.
	Tree        object.ID
	ParentTrees []object.ID
	// CopyOf is not zero if the merge queue made the commit from others, and is one of those.
	CopyOf object.ID
}

// String is the subject of a refusal.
func (a Added) String() string {
	if a.CopyOf.IsZero() {
		return fmt.Sprintf("%s %s", a.Type, a.ID)
	}
	return fmt.Sprintf("%s %s, which the merge queue made from %s,", a.Type, a.ID, a.CopyOf)
}

// errDone ends a judgement that has nothing more to find.
var errDone = errors.New("judged")

// judgement applies some rules to one update.
type judgement struct {
	*Update
	// open are the rules that have yet to be broken.
	open  []*compiled
	found []Violation
	// at is the commit or other object that is being judged.
	at Added
	// replaced is what that commit takes out of its parents' trees.
	replaced replaced
	// leftByMerge is nil until isMovedByMerge needs it.
	leftByMerge map[object.ID]bool
}

// Judge returns the first violation of each rule, and stops at the first of a rule that is enforced. It leaves the
// operator's service to Ask.
func (s Set) Judge(ctx context.Context, u *Update) ([]Violation, error) {
	j := judgement{Update: u}
	for _, rule := range s {
		c, err := compile(rule)
		if err != nil {
			return nil, fmt.Errorf("rule %q: %w", rule.Name, err)
		}
		j.open = append(j.open, c)
	}
	err := j.all(ctx)
	if errors.Is(err, errDone) {
		err = nil
	}
	return j.found, err
}

func (j *judgement) all(ctx context.Context) error {
	for _, j.at = range j.Added {
		j.replaced, j.leftByMerge = replaced{}, nil
		if err := j.object(ctx); err != nil {
			return err
		}
	}
	if len(j.Before) == 0 || !j.has(Paths) {
		return nil
	}
	j.at = Added{ID: j.Tip, Type: object.TypeCommit}
	return diff(ctx, j.Objects, j.Tree, j.Before, func(changes []change) error {
		return j.paths(changes, "give it the content that it has on this ref or on trunk, and push again")
	})
}

func (j *judgement) has(kinds ...Kind) bool {
	return slices.ContainsFunc(j.open, func(r *compiled) bool { return slices.Contains(kinds, r.kind) })
}

// apply tries each open rule of a kind. Its test returns what is wrong at the path and what to do, or "".
func (j *judgement) apply(kind Kind, path string, test func(*compiled) string) error {
	for i := 0; i < len(j.open); i++ {
		rule := j.open[i]
		if rule.kind != kind {
			continue
		}
		fault := test(rule)
		if fault == "" {
			continue
		}
		v := violationOf(rule.ContentRule, j.at.String()+" "+fault)
		v.Commit, v.Path = j.at.ID, shown(path)
		j.found, j.open = append(j.found, v), slices.Delete(j.open, i, i+1)
		if i--; !rule.LogOnly || len(j.open) == 0 {
			return errDone
		}
	}
	return nil
}

// shown returns a path as a refusal may have it.
func shown(path string) string {
	if path = Redact(path); len(path) > maxShownPathBytes {
		return "..." + path[len(path)-maxShownPathBytes:]
	}
	return path
}

func (j *judgement) object(ctx context.Context) error {
	files := func(changes []change) error { return j.files(ctx, changes) }
	switch j.at.Type {
	case object.TypeBlob:
		return j.file(ctx, &change{mode: object.ModeFile, id: j.at.ID})
	case object.TypeTree:
		return diff(ctx, j.Objects, j.at.ID, nil, files)
	case object.TypeTag:
		return j.text(ctx)
	default:
		if err := j.text(ctx); err != nil || !j.has(Size, Secrets, Paths) {
			return err
		}
		return diff(ctx, j.Objects, j.at.Tree, j.at.ParentTrees, files)
	}
}

// text judges a commit or a tag itself.
func (j *judgement) text(ctx context.Context) error {
	if !j.has(Secrets, Messages, Signatures) {
		return nil
	}
	data, err := j.Objects.Hold(ctx, j.at.ID)
	if err != nil {
		return err
	}
	defer budget.Release(ctx, len(data))
	if j.has(Secrets) {
		found, err := findSecret(ctx, data, 0)
		if found.name != "" {
			err = j.apply(Secrets, "", func(*compiled) string {
				return "has " + found.name + " in its message; " + j.advice("take it out"+rewrite)
			})
		}
		if err != nil {
			return err
		}
	}
	// The queue cannot sign for anyone, but both parents of its merge commits are judged in their own right. Its copies get no
	// such pass, since nothing says which rules their originals met.
	isQueuesMerge := len(j.at.ParentTrees) == 2 && j.SignedByQueue != nil && j.SignedByQueue(data)
	if j.at.Type == object.TypeTag || isQueuesMerge {
		return nil
	}
	err = j.apply(Messages, "", func(r *compiled) string {
		if r.message.Match(messageOf(data)) {
			return ""
		}
		return fmt.Sprintf("has a message that does not match %#.200q; %s", r.Message, j.advice("reword it"+rewrite))
	})
	if err != nil || !j.has(Signatures) {
		return err
	}
	if err := budget.Work(ctx, signatureWorkBytes); err != nil {
		return err
	}
	return j.apply(Signatures, "", func(r *compiled) string {
		if fault := r.signers.fault(j.at.ID, data); fault != "" {
			return fault + "; " + j.advice("sign your commits with a listed key, as with git rebase -f -S, and push again")
		}
		return ""
	})
}

// advice says what to do about a commit's message or signature, given what its author could.
func (j *judgement) advice(own string) string {
	switch {
	case j.Merged:
		return "the queue's copies quote messages and drop signatures, so push the change with -o merge, which keeps its commits as they are"
	case !j.at.CopyOf.IsZero():
		return "have a credential that the rule exempts bring it, or " + own
	}
	return own
}

// messageOf returns a commit's message in UTF-8, without the line ends that close it.
func messageOf(commit []byte) []byte {
	_, message, _ := bytes.Cut(charset.Decode(commit), []byte("\n\n"))
	return bytes.TrimRight(message, "\n")
}

// files judges what one commit changes. A file that it only moves, or changes the mode of, brings nothing new.
func (j *judgement) files(ctx context.Context, changes []change) error {
	if err := j.paths(changes, "take that change out"+rewrite); err != nil || !j.has(Size, Secrets) {
		return err
	}
	had := map[object.ID]bool{}
	for _, c := range changes {
		for _, id := range c.before {
			had[id] = true
		}
	}
	j.replaced.blobs = had
	for i := range changes {
		if c := &changes[i]; c.isBlob() && !had[c.id] {
			if err := j.file(ctx, c); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *judgement) paths(changes []change, advice string) error {
	for i := range changes {
		c := &changes[i]
		err := j.apply(Paths, c.path, func(r *compiled) string {
			for _, denied := range r.paths {
				if denied.denies(c) {
					return denied.fault(c) + "; " + advice
				}
			}
			return ""
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *judgement) file(ctx context.Context, c *change) error {
	size, err := j.Objects.Size(ctx, c.id)
	if err != nil {
		return err
	}
	mayBreak := slices.ContainsFunc(j.open, func(r *compiled) bool { return r.kind == Size && size > r.MaxFileBytes })
	if !mayBreak && j.has(Secrets) {
		isClean, err := j.isClean(ctx, c.id, size)
		if err != nil {
			return err
		}
		mayBreak = !isClean
	}
	if !mayBreak {
		return nil
	}
	if moved, err := j.isMovedByMerge(ctx, c.id); moved || err != nil {
		return err
	}
	err = j.apply(Size, c.path, func(r *compiled) string {
		if size <= r.MaxFileBytes {
			return ""
		}
		return fmt.Sprintf("has %q, of %s; take it out%s", shown(c.path), overLimit(size, r.MaxFileBytes), rewrite)
	})
	if err != nil || !j.has(Secrets) {
		return err
	}
	var fault string
	if size > maxScannedBytes {
		fault = fmt.Sprintf("has %q, which cannot be searched for secrets at %s; keep it in Git LFS instead%s",
			shown(c.path), overLimit(size, maxScannedBytes), rewrite)
	} else if fault, err = j.newSecret(ctx, c); fault == "" {
		return err
	}
	return j.apply(Secrets, c.path, func(*compiled) string { return fault })
}

// isMovedByMerge reports whether a merge has taken a file from a path at which one parent had it. The combined diff lacks
// such a path if another parent had no file there, as when one side renames what the other edits.
func (j *judgement) isMovedByMerge(ctx context.Context, blob object.ID) (moved bool, err error) {
	if len(j.at.ParentTrees) < 2 {
		return false, nil
	}
	if j.leftByMerge == nil {
		j.leftByMerge = map[object.ID]bool{}
		for i := 0; i < len(j.at.ParentTrees) && err == nil; i++ {
			err = diff(ctx, j.Objects, j.at.Tree, j.at.ParentTrees[i:i+1], func(changes []change) error {
				for _, c := range changes {
					j.leftByMerge[c.before[0]] = true
				}
				return nil
			})
		}
	}
	return j.leftByMerge[blob], err
}

func overLimit(size, limit int64) string {
	return fmt.Sprintf("%s bytes, where the limit is %s", humanize.Comma(size), ShowSize(limit))
}

// ShowSize writes a limit briefly, but never rounds it.
func ShowSize(bytes int64) string {
	for _, text := range []string{humanize.IBytes(uint64(bytes)), humanize.Bytes(uint64(bytes))} {
		if exact, _ := humanize.ParseBytes(text); exact == uint64(bytes) {
			return text
		}
	}
	return humanize.Comma(bytes) + " bytes"
}

// JudgeUpload returns the violations by a file that is sent to Git LFS. That belongs to no ref, so only the rules for the whole
// repository bind it.
func JudgeUpload(repo *cluster.Repo, credential, oid string, size int64) (found []Violation) {
	for i := range repo.ContentRules {
		rule := &repo.ContentRules[i]
		binds := rule.MaxFileBytes > 0 && len(rule.Refs) == 0 && !rule.Exempts(credential)
		if binds && size > rule.MaxFileBytes {
			found = append(found, violationOf(rule, fmt.Sprintf("file %s in Git LFS has %s; take it out%s", oid, overLimit(size, rule.MaxFileBytes), rewrite)))
		}
	}
	return found
}
