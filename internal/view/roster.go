package view

import (
	"context"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

const (
	maxListedTags = 64
	maxSharedRefs = 32

	// rosterLife is how often a gateway looks for pushes to a roster's refs. Whatever else moves
	// them is noticed within tipsLife, and whatever else creates them within surveyLife.
	rosterLife = 250 * time.Millisecond
	tipsLife   = 5 * time.Second
	surveyLife = time.Minute
	// maxSurveyedRefs is how many refs are looked at for each pattern.
	maxSurveyedRefs = 256

	// changedMember is stamped by every push to a roster's refs, deletions included.
	changedMember = "changed"
)

// roster is a bounded set of refs that a large repository lists to everyone: those that match some
// patterns, the most recently pushed first. Pushes name them in a hint, and a survey of the shards
// fills any room that is left, so that a repository with few of them lists them all.
type roster struct {
	name     string
	patterns []cluster.Pattern
	limit    int
	current  memo[enrolment]
}

type enrolment struct {
	tips []ledger.Tip
	// changed is the stamp of the last push that tips reflects.
	changed, readAt time.Time

	surveyed   []string
	surveyedAt time.Time
}

func (r *roster) key(repo cluster.RepoID) hint.Key {
	return hint.Key{Kind: hint.KindListed, Repo: repo, Name: r.name}
}

func (r *roster) matches(ref string) bool {
	return slices.ContainsFunc(r.patterns, func(p cluster.Pattern) bool { return p.Match(ref) })
}

// members returns a roster's refs, with tips that may be a moment old.
func (v *Views) members(ctx context.Context, repo cluster.RepoID, r *roster) []ledger.Tip {
	if len(r.patterns) == 0 {
		return nil
	}
	return r.current.get(ctx, rosterLife, func(ctx context.Context, e enrolment) (enrolment, error) {
		pushed, _ := v.hints.Get(ctx, r.key(repo), 1+r.limit) // without hints there is still the survey
		var changed time.Time
		var refs []string
		for _, h := range pushed {
			if h.Member == changedMember {
				changed = h.Stamp
			} else if r.matches(h.Member) {
				refs = append(refs, h.Member)
			}
		}
		if changed.Equal(e.changed) && time.Since(e.readAt) < tipsLife {
			return e, nil
		}
		if len(refs) < r.limit && time.Since(e.surveyedAt) >= surveyLife {
			e.surveyed, e.surveyedAt = v.survey(ctx, repo, r), time.Now()
		}
		refs = appendNew(refs, e.surveyed...)
		tips, err := v.tips(ctx, repo, refs[:min(len(refs), r.limit)])
		// A ref whose shard is slow stays on the roster, with no tip.
		e.tips = slices.DeleteFunc(tips, func(tip ledger.Tip) bool { return tip.Err == nil && !exists(tip) })
		e.changed, e.readAt = changed, time.Now()
		return e, err
	}).tips
}

func (v *Views) survey(ctx context.Context, repo cluster.RepoID, r *roster) (refs []string) {
	for _, pattern := range r.patterns {
		prefix, _, wild := strings.Cut(string(pattern), "*")
		if !wild {
			refs = append([]string{prefix}, refs...)
			continue
		}
		below := refstore.Range{Repo: repo, Prefix: prefix, Limit: maxSurveyedRefs, Partial: true}
		for tip, err := range v.ledger.List(ctx, below) {
			if err != nil || len(refs) >= r.limit {
				break
			}
			if pattern.Match(tip.Ref) {
				refs = append(refs, tip.Ref)
			}
		}
	}
	return refs
}

// sharedRefs names the refs that a large repository shows to everyone, trunk first.
func (v *Views) sharedRefs(ctx context.Context, s *repoState) []string {
	refs := []string{s.Trunk}
	for _, tip := range v.members(ctx, s.ID, &s.shared) {
		refs = appendNew(refs, tip.Ref)
	}
	return refs
}

// appendNew appends the names that a short list lacks.
func appendNew(list []string, names ...string) []string {
	for _, name := range names {
		if !slices.Contains(list, name) {
			list = append(list, name)
		}
	}
	return list
}
