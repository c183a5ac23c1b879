package advertise

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
)

// A crowd is the refs under one prefix, if they are over a tenth of the listing's limit. It stays listed until an
// administrator unlists it. This file gives them the command, and decides nothing.

// word matches the next word of a name, with its separator. Whoever pushes chooses the names, and an administrator
// may paste a prefix into a shell, so a word has only harmless characters.
var word = regexp.MustCompile(`^(refs/(heads|tags)/|refs/)?[A-Za-z0-9]{1,40}[/._-]`)

// largestCrowd returns the prefix of the largest family of some sorted names, or "" if that has no more than fewest.
// It takes a longer prefix that still holds nine in ten, so that it names feature/bot- and spares feature/login.
func largestCrowd(names []string, fewest int) (prefix string) {
	prefix, names = largestFamily(names, 0)
	if len(names) <= fewest {
		return ""
	}
	for all, longer := len(names), prefix; ; {
		held := len(names)
		longer, names = largestFamily(names, len(longer))
		if 10*len(names) < 9*all {
			return prefix
		}
		if len(names) < held {
			prefix = longer
		}
	}
}

// largestFamily groups sorted names by the word that follows their first bytes, which they share.
func largestFamily(names []string, shared int) (prefix string, family []string) {
	for len(names) > 0 {
		n := 1
		if next := word.FindString(names[0][shared:]); !isWide(next) {
			start := names[0][:shared+len(next)]
			for n < len(names) && strings.HasPrefix(names[n], start) {
				n++
			}
			if n > len(family) {
				prefix, family = start, names[:n]
			}
		}
		names = names[n:]
	}
	return prefix, family
}

// isWide reports whether a prefix holds all branches or all tags.
func isWide(prefix string) bool {
	return strings.HasPrefix(branches, prefix) || strings.HasPrefix(tags, prefix)
}

// crowdAmong returns the largest crowd among some sorted names, leaving out those that an administrator chose to list.
func (s *repoState) crowdAmong(names []string) (prefix string) {
	unruled := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, ruled := s.ruling(name)
		return ruled
	})
	return largestCrowd(unruled, s.Listing.CrowdRefs())
}

// remedy says how an administrator makes room in the listing.
func (s *repoState) remedy() string {
	return fmt.Sprintf("`coppice policy config %s --unlist %s`", s.Name, cmp.Or(s.tally.Load().crowd, "PREFIX"))
}

// advice is for a listing of so many refs, and is empty if that is within the limit. The verb is "lists" or "would list".
func (s *repoState) advice(verb string, refs int) string {
	var state string
	switch {
	case refs <= s.Listing.Limit:
		return ""
	case refs > s.ceiling:
		state = fmt.Sprintf("over %d refs, which makes clones fail", s.ceiling)
	default:
		state = fmt.Sprintf("%d refs, and its limit is %d. That slows fetches, and past %d new refs are refused", refs, s.Listing.Limit, s.softLimit())
	}
	return fmt.Sprintf("The repository %s %s %s. An administrator should run %s, or raise its --list-limit.", s.Name, verb, state, s.remedy())
}

// lastLength is that of the listing when this node last read it, as lengthOf gives it.
func (s *repoState) lastLength() int {
	if s.tooLong.Load() {
		return s.ceiling + 1
	}
	return int(s.listedRefs.Load())
}

// Crowded names the repositories whose listings were over their limits when this node last read them.
func (v *Lister) Crowded() (names []string) {
	for s := range v.repos.Values() {
		if s.lastLength() > s.Listing.Limit && s.governs(v.latest(s.Repo)) {
			names = append(names, s.Name)
		}
	}
	return names
}

// AdviseOnCrowd returns what an administrator should do about a listing that is over its limit now, or else "".
func (v *Lister) AdviseOnCrowd(ctx context.Context, repo *cluster.Repo) string {
	s := v.stateOf(repo)
	refs, known := s.lengthOf(v.waitWhileUp(ctx, v.refresh(s)))
	if !known {
		return ""
	}
	v.tallyOf(ctx, s, refs, true)
	return s.advice("lists", refs)
}

// AdvisePusher returns the same for a caller whose updates have added to the listing. It goes by what this node last read.
func (v *Lister) AdvisePusher(repo *cluster.Repo, made []protocol.Update) string {
	s := v.stateOf(repo)
	refs := s.lastLength()
	if !slices.ContainsFunc(made, func(u protocol.Update) bool { return u.Old.IsZero() && !s.unlisted.Contains(u.Ref) }) {
		return ""
	}
	v.tallyOf(context.Background(), s, refs, false) // so that a later push is told the prefix, if this one is not
	return s.advice("lists", refs)
}

// Forecast judges some new refs before they are added to those that a repository has. It warns if they would take the listing past its
// limit, and fails if past its ceiling.
func Forecast(repo *cluster.Repo, there, added []string) (warning string, _ error) {
	s := newRepoState(repo, minCeilingRefs)
	if !slices.ContainsFunc(added, func(ref string) bool { return !s.unlisted.Contains(ref) }) {
		return "", nil
	}
	listed := slices.DeleteFunc(slices.Concat(there, added), s.unlisted.Contains)
	slices.Sort(listed)
	s.tally.Load().crowd = s.crowdAmong(listed)
	advice := s.advice("would list", len(listed))
	if len(listed) > s.ceiling {
		return "", fmt.Errorf("no ref was brought. %s Then run this again", advice)
	}
	return advice, nil
}
