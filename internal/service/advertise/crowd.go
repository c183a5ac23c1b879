package advertise

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"coppice.dev/coppice/internal/cluster"
)

// A crowd is the refs under one prefix, if they are over a tenth of the listing's limit. One that the policy does not
// name stays listed. This file tells an administrator of it, and decides nothing.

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

// remedy says how an administrator makes room in the listing.
func (s *repoState) remedy() string {
	return fmt.Sprintf("`coppice policy config %s --unlist %s`", s.Name, cmp.Or(s.reviews.largestCrowd(), "PREFIX"))
}

// Crowded names the repositories whose listings were over their limits when this node last read them.
func (v *Lister) Crowded() (names []string) {
	for s := range v.repos.Values() {
		if s.wasOverLimit() && s.governs(v.latest(s.Repo)) {
			names = append(names, s.Name)
		}
	}
	return names
}

// wasOverLimit goes by the last whole listing. If there has been none, a review shows that the listing is too long to keep.
func (s *repoState) wasOverLimit() bool {
	s.reviews.mu.Lock()
	defer s.reviews.mu.Unlock()
	return cmp.Or(int(s.listedRefs.Load()), s.reviews.refs) > s.Listing.Limit
}

// AdviseOnCrowd returns what an administrator should do about a listing that is over its limit now, or else "".
func (v *Lister) AdviseOnCrowd(ctx context.Context, repo *cluster.Repo) string {
	s := v.stateOf(repo)
	listed, err := v.waitIfUseful(ctx, s, v.refresh(s))
	switch {
	case v.outgrown(ctx, s, listed, err):
		return v.AdviseOnCrowd(ctx, repo)
	case errors.Is(err, ErrTooMany):
		return fmt.Sprintf("The repository %s lists over %d refs, so clones of it fail. Run %s.", s.Name, s.ceiling, s.remedy())
	case err != nil || listed.refs <= s.Listing.Limit:
		return ""
	}
	return fmt.Sprintf("The repository %s lists %d refs, and its limit is %d. That slows its fetches, and past %d new refs are refused. "+
		"Run %s, or raise its --list-limit.", s.Name, listed.refs, s.Listing.Limit, s.brim(), s.remedy())
}
