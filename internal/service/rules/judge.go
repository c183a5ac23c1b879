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
}

// Added is one object of an Update.
type Added struct {
	ID   object.ID
	Type object.Type
	// Tree is a commit's, and ParentTrees are those of its parents.
	Tree        object.ID
	ParentTrees []object.ID
	// Landed says that the merge queue made the commit, from ones whose signatures it had to leave out.
	Landed bool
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
		j.replaced = replaced{}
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
		v := violationOf(rule.ContentRule, fmt.Sprintf("%s %s %s", j.at.Type, j.at.ID, fault))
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
	if path = redact(path); len(path) > maxShownPathBytes {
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
			err = j.apply(Secrets, "", func(*compiled) string { return "has " + found.name + " in its message; take it out" + rewrite })
		}
		if err != nil {
			return err
		}
	}
	if j.at.Type == object.TypeTag {
		return nil
	}
	err = j.apply(Messages, "", func(r *compiled) string {
		if j.isVouchedFor(r) || r.message.Match(messageOf(data)) {
			return ""
		}
		return fmt.Sprintf("has a message that does not match %#.200q; reword it%s", r.Message, rewrite)
	})
	if err != nil || !j.has(Signatures) {
		return err
	}
	if err := budget.Work(ctx, signatureWorkBytes); err != nil {
		return err
	}
	return j.apply(Signatures, "", func(r *compiled) string {
		if fault := r.signers.fault(j.at.ID, data); fault != "" && !j.isVouchedFor(r) {
			return fault + "; sign your commits with a listed key, as with git rebase -f -S, and push again"
		}
		return ""
	})
}

// isVouchedFor reports whether the merge queue made the commit from ones that a rule was applied to. That is known only of a rule
// for every branch. Otherwise the queue of any other branch would launder commits.
func (j *judgement) isVouchedFor(r *compiled) bool { return j.at.Landed && r.Covers("refs/heads/*") }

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
			for _, glob := range r.DenyPaths {
				if denies(glob, c) {
					return fmt.Sprintf("changes %q, and %.200q may not change; %s", shown(c.path), glob, advice)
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
