package catalog

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// crowdedRepos returns the repositories that some node calls crowded, in the order of their names.
func crowdedRepos(state *cluster.State, pongs []*pong) (repos []*cluster.Repo) {
	var names []string
	for _, pong := range pongs {
		if pong != nil {
			names = append(names, pong.Crowded...)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if repo := state.Repos.Get(name); repo != nil {
			repos = append(repos, repo)
		}
	}
	return repos
}
