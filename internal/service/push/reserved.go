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
//   - Git takes a short name for a tag before a branch, so with refs/tags/main, "git pull origin main"
//     pulls the tag. That matters for trunk and for protected branches. Others may share a name.
//   - On macOS and Windows, a clone stores refs/heads/Main in the same file as refs/heads/main.
func (s *Pusher) RefuseReserved(ctx context.Context, repo *cluster.Repo, results []Result) {
	// A rule for "v*" must not forbid the tag v1.0, so under a pattern only a branch that exists counts.
	var doubtful []*Result
	for i := range results {
		result := &results[i]
		switch branch, shadows := shadowed(repo, result.Ref); {
		case result.Err != nil:
		case isReserved(result.Ref):
			result.Err = refuse(Policy, "only an administrator may change this ref, since Git gives its name a special meaning")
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
		records, errs := s.store.RefDB.ReadAll(ctx, repo.ID, branches)
		for i, result := range batch {
			result.Err = errs[i]
			if result.Err == nil && records[i].Exists() {
				result.Err = errShadows(branches[i])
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
	return within("refs/replace") || within("refs/heads/head") || within("refs/heads/refs") || within("refs/tags/refs") ||
		ref == "refs/tags/head" || ref == "refs/tags/origin" || ref == "refs/tags/origin/head"
}

// shadowed returns trunk or the protected branch for which Git would take a ref, if there may be one. Git
// tries a name under refs/ and refs/tags/ first, and people also call a branch heads/X or origin/X.
func shadowed(repo *cluster.Repo, ref string) (string, bool) {
	if ref != repo.Trunk && strings.EqualFold(ref, repo.Trunk) {
		return repo.Trunk, true
	}
	if strings.HasPrefix(ref, headsPrefix) || strings.HasPrefix(ref, QueuePrefix) {
		return "", false
	}
	name := strings.TrimPrefix(strings.TrimPrefix(ref, "refs/"), "tags/")
	for _, alias := range []string{"heads/", "origin/", "remotes/origin/", ""} {
		rest, ok := strings.CutPrefix(name, alias)
		if branch := headsPrefix + rest; ok && strings.EqualFold(branch, repo.Trunk) {
			return repo.Trunk, true
		} else if ok && repo.RuleFor(branch).Protects() {
			return branch, true
		}
	}
	return "", false
}

func errShadows(branch string) error {
	return refuse(Policy, "Git would take this ref for the protected branch %s, so only an administrator may change it; "+
		"choose another name", strings.TrimPrefix(branch, headsPrefix))
}
