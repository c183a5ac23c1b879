package push

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
)

// RefuseReserved gives an error to each result that has none, if only an administrator may change its ref.
// Those are the refs that change what other people's commands mean:
//
//   - refs/replace/X makes Git show another object in place of X.
//   - refs/heads/HEAD collides with every clone's origin/HEAD, and refs/tags/HEAD makes HEAD ambiguous.
//   - Git looks even for a full name under refs/, refs/heads/, refs/tags/ and refs/remotes/, so
//     refs/refs/for/main would swallow every change for the merge queue.
//   - Git takes a short name for a tag before a branch, so with refs/tags/main, "git pull origin main"
//     pulls the tag. That matters for trunk and for protected branches. Others may share a name.
//   - A push to X moves refs/X, refs/remotes/X or refs/remotes/X/HEAD if it is shown no branch or tag X. That matters
//     wherever a rule would protect one.
//   - On macOS and Windows, a clone stores refs/heads/Main in the same file as refs/heads/main.
func (s *Pusher) RefuseReserved(ctx context.Context, repo *cluster.Repo, results []Result) {
	// A rule for "v*" must not forbid the tag v1.0, so under a pattern only a branch that exists counts.
	var doubtful []*Result
	for i := range results {
		result := &results[i]
		swallowed := swallowedBy(repo, result.Ref)
		switch branch, shadows := shadowed(repo, result.Ref); {
		case result.Err != nil:
		case isReserved(result.Ref):
			result.Err = refuse(Policy, "only an administrator may change this ref, since Git gives its name a special meaning")
		case swallowed != "":
			result.Err = errShadows(swallowed)
		case shadows && (branch == repo.Trunk || string(repo.RuleFor(branch).Refs) == branch):
			result.Err = errShadows(branch)
		case shadows:
			doubtful = append(doubtful, result)
		}
	}
	for batch := range slices.Chunk(doubtful, precheckBatchRefs) {
		branches := make([]string, len(batch))
		for i, result := range batch {
			branches[i], _ = shadowed(repo, result.Ref)
		}
		for i, tip := range s.store.RefDB.Tips(ctx, repo.ID, branches) {
			batch[i].Err = tip.Err
			if !tip.ID.IsZero() {
				batch[i].Err = errShadows(branches[i])
			}
		}
	}
}

func isReserved(ref string) bool {
	if name, queued := strings.CutPrefix(ref, QueuePrefix); queued {
		ref = headsPrefix + strings.TrimPrefix(name, headsPrefix)
	}
	ref = strings.ToLower(ref)
	within := func(name string) bool {
		rest, ok := strings.CutPrefix(ref, name)
		return ok && (rest == "" || rest[0] == '/')
	}
	return within("refs/replace") || within("refs/heads/head") ||
		within("refs/refs") || within("refs/heads/refs") || within("refs/tags/refs") || within("refs/remotes/refs") ||
		ref == "refs/tags/head" || ref == "refs/tags/origin" || ref == "refs/tags/origin/head"
}

// swallowedBy returns a protected branch or tag whose pushes Git may send to a ref that is neither, if there is one.
// Notes are spared, or a rule for every branch would forbid them.
func swallowedBy(repo *cluster.Repo, ref string) string {
	name := strings.TrimPrefix(ref, "refs/")
	names := []string{name}
	switch folder, rest, _ := strings.Cut(name, "/"); folder {
	case "heads", "tags", "for", "notes":
		return ""
	case "remotes":
		names = []string{rest, strings.TrimSuffix(rest, "/HEAD")}
	}
	for _, name := range names {
		meant := []string{headsPrefix + name}
		if other := "refs/" + name; strings.HasPrefix(other, headsPrefix) || strings.HasPrefix(other, tagsPrefix) {
			meant = append(meant, other)
		}
		// A rule for every tag is common, and must not forbid refs/pull/1/head.
		if strings.HasPrefix(ref, "refs/remotes/") || repo.RuleFor(tagsPrefix+name).Refs != tagsPrefix+"*" {
			meant = append(meant, tagsPrefix+name)
		}
		for _, other := range meant {
			if repo.RuleFor(other).Protects() {
				return other
			}
		}
	}
	return ""
}

// branchAliases are what people put before a branch's name.
var branchAliases = []string{"heads/", "origin/", "remotes/origin/", ""}

// shadowed returns trunk or the protected branch for which Git would take a ref, if there may be one. Git
// tries a name under refs/ and refs/tags/ first, and people also call a branch heads/X or origin/X.
func shadowed(repo *cluster.Repo, ref string) (string, bool) {
	if ref != repo.Trunk && strings.EqualFold(ref, repo.Trunk) {
		return repo.Trunk, true
	}
	if name, ok := strings.CutPrefix(ref, headsPrefix+"heads/"); ok { // It makes a push to heads/X ambiguous.
		branch := headsPrefix + name
		return branch, branch == repo.Trunk || repo.RuleFor(branch).Protects()
	}
	if strings.HasPrefix(ref, headsPrefix) || strings.HasPrefix(ref, QueuePrefix) {
		return "", false
	}
	for _, alias := range branchAliases {
		rest, ok := strings.CutPrefix(shortName(ref), alias)
		if branch := headsPrefix + rest; ok && strings.EqualFold(branch, repo.Trunk) {
			return repo.Trunk, true
		} else if ok && repo.RuleFor(branch).Protects() {
			return branch, true
		}
	}
	return "", false
}

// namesakes returns the refs that must not exist if a ref is to be created, since Git could confuse the two and one is
// protected. An administrator may give a protected ref a namesake, but may not overlook one that is there first.
//
// A swap can check only its own slot, and a name such as origin/X is not in the slot of the branch X. So no one
// else may make such a ref where a rule would protect that branch, whether or not the branch exists. Nor is
// refs/tags/X in the slot of the branch tags/X. There it is the branch that is refused, unless it is being imported.
func (p *push) namesakes(repo *cluster.Repo, ref string) ([]string, error) {
	name, ok := strings.CutPrefix(ref, headsPrefix)
	if isAmbiguous := ok && namesAnotherRef(name); isAmbiguous && protected(repo, ref) && !p.Lenient {
		return nil, refuse(Policy, "this branch would be protected, but Git would take its name for refs/%s; choose another name", name)
	}
	others := standIns(repo, ref)
	if !p.Admin {
		if branch, ok := shadowed(repo, ref); ok && branch != headsPrefix+shortName(ref) {
			return nil, errShadows(branch)
		}
		others = append(others, stoodInFor(repo, ref)...)
	}
	slices.Sort(others)
	return slices.DeleteFunc(slices.Compact(others), func(other string) bool { return other == ref }), nil
}

// rivalOf returns the ref in another slot that anyone may create, and that Git would take for a branch, if there is one.
func rivalOf(ref string) string {
	if name, ok := strings.CutPrefix(ref, headsPrefix); ok && namesAnotherRef(name) {
		return "refs/" + name
	}
	return ""
}

// namesAnotherRef reports whether a short name is also how people spell some branch, tag or tracking ref.
func namesAnotherRef(name string) bool {
	folder, _, ok := strings.Cut(name, "/")
	return ok && (folder == "heads" || folder == "tags" || folder == "remotes")
}

// protected reports whether a rule protects a ref other than trunk.
func protected(repo *cluster.Repo, ref string) bool {
	return ref != repo.Trunk && repo.RuleFor(ref).Protects()
}

// shortName is what a ref that is no branch may be called.
func shortName(ref string) string {
	return strings.TrimPrefix(strings.TrimPrefix(ref, "refs/"), "tags/")
}

// standIns returns the refs that Git may take for a ref, if that is protected. Only an administrator can have made trunk's.
func standIns(repo *cluster.Repo, ref string) (others []string) {
	if !protected(repo, ref) {
		return nil
	}
	if name, ok := strings.CutPrefix(ref, tagsPrefix); ok {
		others = []string{"refs/" + name, headsPrefix + name} // "git clone --branch" tries a branch first.
	} else if name, ok := strings.CutPrefix(ref, headsPrefix); ok {
		others = []string{"refs/" + name}
		for _, alias := range branchAliases {
			others = append(others, tagsPrefix+alias+name)
		}
	}
	return others
}

// stoodInFor returns the protected refs for which Git may take a ref.
func stoodInFor(repo *cluster.Repo, ref string) (others []string) {
	if branch, ok := shadowed(repo, ref); ok {
		others = append(others, branch)
	}
	if name := strings.TrimPrefix(ref, "refs/"); namesAnotherRef(name) && protected(repo, headsPrefix+name) {
		others = append(others, headsPrefix+name)
	}
	for _, prefix := range []string{headsPrefix, "refs/"} {
		if name, ok := strings.CutPrefix(ref, prefix); ok && ref != repo.Trunk && repo.RuleFor(tagsPrefix+name).Protects() {
			others = append(others, tagsPrefix+name)
		}
	}
	return others
}

func errShadows(ref string) error {
	what := "branch " + strings.TrimPrefix(ref, headsPrefix)
	if tag, ok := strings.CutPrefix(ref, tagsPrefix); ok {
		what = "tag " + tag
	}
	return refuse(Policy, "Git would take this ref for the protected %s, so only an administrator may change it; choose another name", what)
}
