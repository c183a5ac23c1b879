package namesake

import (
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
)

// This file has the ways in which Git reads a name.

var (
	// refs/replace/X makes Git show another object in place of X, and refs/heads/HEAD collides with every clone's origin/HEAD.
	// Git looks even for a full name under its usual prefixes, so refs/refs/for/main would take every change for the merge queue.
	specialFolders = []string{"refs/replace", "refs/heads/head", "refs/refs", "refs/heads/refs", "refs/tags/refs", "refs/remotes/refs"}
	specialTags    = []string{"refs/tags/head", "refs/tags/origin", "refs/tags/origin/head"}
	// branchAliases are what people put before a branch's name.
	branchAliases = []string{"heads/", "origin/", "remotes/origin/", ""}
)

// isSpecial reports whether Git gives a name a meaning of its own, in any case of its letters.
func isSpecial(ref string) bool {
	if name, queued := strings.CutPrefix(ref, cluster.QueuePrefix); queued {
		ref = heads + strings.TrimPrefix(name, heads)
	}
	ref = strings.ToLower(ref)
	return slices.Contains(specialTags, ref) || slices.ContainsFunc(specialFolders, func(folder string) bool {
		rest, ok := strings.CutPrefix(ref, folder)
		return ok && (rest == "" || rest[0] == '/')
	})
}

// takesPushesOf returns a protected branch or tag whose pushes Git may send to a ref that is neither, or else "".
// Notes are spared, or a rule for every branch would forbid them.
func takesPushesOf(repo *cluster.Repo, ref string) string {
	name := strings.TrimPrefix(ref, "refs/")
	names := []string{name}
	switch folder, rest, _ := strings.Cut(name, "/"); folder {
	case "heads", "tags", "for", "notes":
		return ""
	case "remotes":
		names = []string{rest, strings.TrimSuffix(rest, "/HEAD")}
	}
	for _, name := range names {
		meant := []string{heads + name}
		if other := "refs/" + name; strings.HasPrefix(other, heads) || strings.HasPrefix(other, tags) {
			meant = append(meant, other)
		}
		// A rule for every tag is common, and must not forbid refs/pull/1/head.
		if strings.HasPrefix(ref, "refs/remotes/") || repo.RuleFor(tags+name).Refs != tags+"*" {
			meant = append(meant, tags+name)
		}
		for _, other := range meant {
			if repo.RuleFor(other).Protects() {
				return other
			}
		}
	}
	return ""
}

// takenForBranch returns trunk or the protected branch for which Git would take a ref, or else "". Git tries a name under
// refs/ and refs/tags/ first.
func takenForBranch(repo *cluster.Repo, ref string) string {
	if ref != repo.Trunk && strings.EqualFold(ref, repo.Trunk) {
		return repo.Trunk
	}
	if name, ok := strings.CutPrefix(ref, heads+"heads/"); ok { // It makes a push to heads/X ambiguous.
		if branch := heads + name; branch == repo.Trunk || isProtected(repo, branch) {
			return branch
		}
	}
	if strings.HasPrefix(ref, heads) || strings.HasPrefix(ref, cluster.QueuePrefix) {
		return ""
	}
	for _, alias := range branchAliases {
		rest, ok := strings.CutPrefix(shortName(ref), alias)
		if branch := heads + rest; ok && strings.EqualFold(branch, repo.Trunk) {
			return repo.Trunk
		} else if ok && isProtected(repo, branch) {
			return branch
		}
	}
	return ""
}

// alsoTakenFor returns the protected refs for which Git takes a ref only in some commands, such as "git clone --branch".
func alsoTakenFor(repo *cluster.Repo, ref string) (others []string) {
	if name := strings.TrimPrefix(ref, "refs/"); spellsAnotherRef(name) && isProtected(repo, heads+name) {
		others = append(others, heads+name)
	}
	if ref == repo.Trunk {
		return others
	}
	for _, prefix := range []string{heads, "refs/"} {
		if name, ok := strings.CutPrefix(ref, prefix); ok && repo.RuleFor(tags+name).Protects() {
			others = append(others, tags+name)
		}
	}
	return others
}

// namesakesOf returns the refs that Git may take for a branch or a tag.
func namesakesOf(ref string) (others []string) {
	if name, ok := strings.CutPrefix(ref, tags); ok {
		others = []string{"refs/" + name, heads + name} // "git clone --branch" tries a branch first.
	} else if name, ok := strings.CutPrefix(ref, heads); ok {
		others = []string{"refs/" + name}
		for _, alias := range branchAliases {
			others = append(others, tags+alias+name)
		}
	}
	return others
}

// spellsAnotherRef reports whether a short name is also how people spell some branch, tag or tracking ref.
func spellsAnotherRef(name string) bool {
	folder, _, ok := strings.Cut(name, "/")
	return ok && slices.Contains([]string{"heads", "tags", "remotes"}, folder)
}

// isProtected reports whether a rule protects a ref other than trunk. Only an administrator can have made trunk's namesakes.
func isProtected(repo *cluster.Repo, ref string) bool {
	return ref != repo.Trunk && repo.RuleFor(ref).Protects()
}

// shortName is what a ref that is no branch may be called.
func shortName(ref string) string {
	return strings.TrimPrefix(strings.TrimPrefix(ref, "refs/"), "tags/")
}
