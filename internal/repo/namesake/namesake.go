// Package namesake is the rule on names that Git may confuse. It does no I/O.
//
// Git expands a short name, such as main or origin/main, by trying it under several prefixes. Two refs are *namesakes* if
// one name may mean either. Whoever can make a namesake of a protected ref can change what other people's commands mean:
//
//   - Git takes a short name for a tag before a branch, so with refs/tags/main, "git pull origin main" pulls the tag.
//   - A push to X moves refs/X, refs/remotes/X or refs/remotes/X/HEAD if it is shown no branch or tag X.
//   - On macOS and Windows, a clone stores refs/heads/Main in the same file as refs/heads/main.
//
// Refs that no rule protects may be namesakes.
package namesake

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
)

const heads, tags = "refs/heads/", "refs/tags/"

// Change is what someone asks to do.
type Change struct {
	Ref string
	// Creates asks about the ref's creation, which must have passed as a plain change first.
	Creates bool
	// Admin says that an administrator asks, and Imports that they are bringing in a history from elsewhere.
	Admin, Imports bool
}

// Verdict allows a Change, unless it has a Refusal or one of the refs in MustBeAbsent exists.
type Verdict struct {
	Refusal      error
	MustBeAbsent []string
	// Contested, if set, is the one of those that anyone may create meanwhile, though it is in another slot.
	Contested string
}

// Decide says whether a change may be made. The first row that matches decides.
//
//	The change                                                    The verdict
//	-------------------------------------------------------       ---------------------------------------------
//	creates a protected branch with a name such as tags/X         refused, unless it is imported
//	creates a ref, by an administrator                            if it is protected, its namesakes must be absent
//	creates a name such as origin/X, for a protected branch X     refused
//	creates any other ref                                         so must the protected refs that it may be taken for
//	is an administrator's                                         allowed
//	is to a name that Git gives a special meaning                 refused
//	is to a ref that would take a protected ref's pushes          refused
//	is to a namesake of trunk, or of a branch that a rule names   refused
//	is to a namesake of a branch that a pattern protects          that branch must be absent
//	is any other                                                  allowed
//
// So an administrator may give a protected ref a namesake, but may not overlook one that is there first. And a rule for
// the branches "v*" does not forbid the tag v1.0. The two creations are refused outright because a swap can check only its
// own slot, and neither origin/X nor tags/X is in the slot of X.
func Decide(repo *cluster.Repo, c Change) Verdict {
	switch {
	case c.Creates:
		return decideCreation(repo, c)
	case c.Admin:
		return Verdict{}
	case isSpecial(c.Ref):
		return Verdict{Refusal: errors.New("only an administrator may change this ref, since Git gives its name a special meaning")}
	}
	if meant := takesPushesOf(repo, c.Ref); meant != "" {
		return Verdict{Refusal: ErrTakenFor(meant)}
	}
	switch branch := takenForBranch(repo, c.Ref); {
	case branch == "":
		return Verdict{}
	case branch == repo.Trunk || string(repo.RuleFor(branch).Refs) == branch:
		return Verdict{Refusal: ErrTakenFor(branch)}
	default:
		return Verdict{MustBeAbsent: []string{branch}}
	}
}

func decideCreation(repo *cluster.Repo, c Change) (v Verdict) {
	if isProtected(repo, c.Ref) {
		v.MustBeAbsent = namesakesOf(c.Ref)
		if name, isBranch := strings.CutPrefix(c.Ref, heads); isBranch && spellsAnotherRef(name) {
			v.Contested = "refs/" + name
		}
	}
	if v.Contested != "" && !c.Imports {
		return Verdict{Refusal: fmt.Errorf("this branch would be protected, but Git would take its name for %s; choose another name", v.Contested)}
	}
	if !c.Admin {
		if branch := takenForBranch(repo, c.Ref); branch == heads+shortName(c.Ref) {
			v.MustBeAbsent = append(v.MustBeAbsent, branch)
		} else if branch != "" {
			return Verdict{Refusal: ErrTakenFor(branch)}
		}
		v.MustBeAbsent = append(v.MustBeAbsent, alsoTakenFor(repo, c.Ref)...)
	}
	slices.Sort(v.MustBeAbsent)
	v.MustBeAbsent = slices.DeleteFunc(slices.Compact(v.MustBeAbsent), func(other string) bool { return other == c.Ref })
	return v
}

// ErrTakenFor is the refusal of a change to a namesake of a protected ref.
func ErrTakenFor(protected string) error {
	what := "branch " + strings.TrimPrefix(protected, heads)
	if tag, ok := strings.CutPrefix(protected, tags); ok {
		what = "tag " + tag
	}
	//nolint:staticcheck // Git is a name.
	return fmt.Errorf("Git would take this ref for the protected %s, so only an administrator may change it; choose another name", what)
}

// Twin returns the closest namesake: the tag with a branch's name, or the branch with a tag's, or else "". Twins share a
// slot. Refs that are named HEAD do not, and so have none.
func Twin(ref string) string {
	if ref == heads+"HEAD" || ref == tags+"HEAD" {
		return ""
	}
	if name, ok := strings.CutPrefix(ref, heads); ok {
		return tags + name
	}
	if name, ok := strings.CutPrefix(ref, tags); ok {
		return heads + name
	}
	return ""
}
