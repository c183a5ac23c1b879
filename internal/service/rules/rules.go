// Package rules judges what an update of a ref brings: the size of its files, secrets, the paths that it changes, its
// messages and its signatures. It can also ask the operator's own service.
//
// A commit is judged each time that it is new to a ref, wherever it is stored, unless trunk has it. So nothing is gained by
// pushing it to another branch first. Package push finds those commits, and calls [Set.Judge] and [Set.Ask].
//
//	rules.go    which rules bind an update, and what makes a rule valid
//	judge.go    applies them to each commit
//	diff.go     finds the files that a commit changes, at a cost set by the change
//	paths.go, secrets.go, signers.go, ask.go    one kind of rule each
//	log.go      counts and remembers violations
package rules

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
)

// Kind is what a rule looks at, as the API and the metrics name it.
type Kind string

// The kinds.
const (
	Size       Kind = "size"
	Secrets    Kind = "secrets"
	Paths      Kind = "paths"
	Messages   Kind = "messages"
	Signatures Kind = "signatures"
	Service    Kind = "service"
)

// KindOf returns the kind of a rule, or "" unless it has exactly one.
func KindOf(r *cluster.ContentRule) (kind Kind) {
	for _, k := range [...]struct {
		kind Kind
		is   bool
	}{
		{Size, r.MaxFileBytes != 0}, {Secrets, r.Secrets}, {Paths, len(r.DenyPaths) > 0},
		{Messages, r.Message != ""}, {Signatures, r.SignedBy != ""}, {Service, r.Asks()},
	} {
		if k.is && kind != "" {
			return ""
		} else if k.is {
			kind = k.kind
		}
	}
	return kind
}

// Set is some rules of one repository, in the order in which they were added.
type Set []*cluster.ContentRule

// Binding returns the rules that bind a credential's update of a ref.
func Binding(repo *cluster.Repo, ref, credential string) (s Set) {
	for i := range repo.ContentRules {
		if rule := &repo.ContentRules[i]; rule.Covers(ref) && !rule.Exempts(credential) {
			s = append(s, rule)
		}
	}
	return s
}

func (s Set) where(keep func(*cluster.ContentRule) bool) (kept Set) {
	for _, rule := range s {
		if keep(rule) {
			kept = append(kept, rule)
		}
	}
	return kept
}

// Of returns the rules of some kinds.
func (s Set) Of(kinds ...Kind) Set {
	return s.where(func(r *cluster.ContentRule) bool { return slices.Contains(kinds, KindOf(r)) })
}

// Enforced returns the rules that may refuse.
func (s Set) Enforced() Set { return s.where(func(r *cluster.ContentRule) bool { return !r.LogOnly }) }

// LogOnly returns the others.
func (s Set) LogOnly() Set { return s.where(func(r *cluster.ContentRule) bool { return r.LogOnly }) }

// Passed lists the rules that something has passed, by their ids. It is kept with a change that waits.
type Passed string

// Passed is the record of something that has passed the whole set.
func (s Set) Passed() Passed {
	var ids []string
	for _, rule := range s.Enforced() {
		ids = append(ids, rule.ID)
	}
	return Passed(strings.Join(ids, " "))
}

// Unmet returns the enforced rules that something has yet to be judged by.
func (s Set) Unmet(passed Passed) Set {
	return s.where(func(r *cluster.ContentRule) bool {
		return !r.LogOnly && !slices.Contains(strings.Fields(string(passed)), r.ID)
	})
}

// Check returns what is wrong with the part of a rule that says what it looks at.
func Check(r *cluster.ContentRule) error {
	if r.MaxFileBytes < 0 {
		return errors.New("a file's size cannot be negative")
	}
	c, err := compile(r)
	if err == nil && c.kind == Signatures {
		return c.signers.pgp.flaw
	}
	return err
}

// compiled is a rule that is ready to apply.
type compiled struct {
	*cluster.ContentRule
	kind    Kind
	paths   []deniedPath
	message *regexp.Regexp
	signers *signers
}

func compile(r *cluster.ContentRule) (c *compiled, err error) {
	c = &compiled{ContentRule: r, kind: KindOf(r)}
	switch c.kind {
	case "":
		err = errors.New("a rule has exactly one of: a largest size of file, secrets, denied paths, a pattern for messages, signers, or a service to ask")
	case Paths:
		err = checkGlobs(r.DenyPaths)
		for _, glob := range r.DenyPaths {
			c.paths = append(c.paths, parseGlob(glob))
		}
	case Messages:
		if c.message, err = cached(patterns, r.Message, regexp.Compile); err != nil {
			err = fmt.Errorf("the pattern for messages is not valid: %.300s", err.Error())
		}
	case Signatures:
		c.signers, err = cached(keyrings, r.SignedBy, parseSigners)
	default:
	}
	return c, err
}

// These keep what is slow to parse, by its text.
var (
	patterns = otter.Must(&otter.Options[string, *regexp.Regexp]{MaximumSize: 1024})
	keyrings = otter.Must(&otter.Options[string, *signers]{MaximumSize: 256})
)

func cached[T any](cache *otter.Cache[string, T], text string, parse func(string) (T, error)) (T, error) {
	value, ok := cache.GetIfPresent(text)
	if ok {
		return value, nil
	}
	value, err := parse(text)
	if err == nil {
		cache.Set(text, value)
	}
	return value, err
}
