// Package fetches measures what it costs to serve each kind of fetch from one history, on a cluster
// and with stock `git upload-pack`. Both get the same bytes as their request, and only the server's
// side is measured.
package fetches

import (
	"context"
	"fmt"
	"sort"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// kind is a kind of fetch. Its runs differ as they would while trunk moves.
type kind struct {
	name string
	runs []protocol.FetchRequest
}

// trunk is the first-parent history of HEAD, newest first.
type trunk struct {
	path    string
	commits []object.ID
}

func git(ctx context.Context, dir string, args ...string) ([]string, error) {
	out, err := bench.Git(ctx, dir, nil, nil, args...)
	return strings.Fields(string(out)), err
}

func gitIDs(ctx context.Context, dir string, args ...string) ([]object.ID, error) {
	words, err := git(ctx, dir, args...)
	ids := make([]object.ID, len(words))
	for i := 0; i < len(words) && err == nil; i++ {
		ids[i], err = object.ParseID(words[i])
	}
	return ids, err
}

// behind returns how far down the first parents a client is that lacks at least so many commits.
func (t trunk) behind(ctx context.Context, commits int) (steps int, err error) {
	steps = sort.Search(min(commits, len(t.commits)/2), func(steps int) bool {
		count, failure := git(ctx, t.path, "rev-list", "--count", t.commits[0].String(), "^"+t.commits[steps].String())
		if failure != nil {
			err = failure
			return true
		}
		n, _ := strconv.Atoi(count[0])
		return n >= commits
	})
	return steps, err
}

// moving makes runs whose tip moves forward one commit at a time, and ends at HEAD.
func (t trunk) moving(name string, runs, behind int, like protocol.FetchRequest) kind {
	k := kind{name: name}
	for tip := min(runs, len(t.commits)/2) - 1; tip >= 0; tip-- {
		run := like
		run.Wants = t.commits[tip : tip+1]
		if behind > 0 {
			run.Haves = t.commits[tip+behind : min(tip+behind+16, len(t.commits))]
		}
		k.runs = append(k.runs, run)
	}
	return k
}

// kinds goes from the smallest fetch to the largest, so that each finds its caches as cold as can be.
func kinds(ctx context.Context, path string) ([]kind, error) {
	t := trunk{path: path}
	var err error
	if t.commits, err = gitIDs(ctx, path, "rev-list", "--first-parent", "--max-count=40000", "HEAD"); err != nil {
		return nil, err
	}
	var all []kind
	for _, size := range []struct{ commits, runs int }{{1, 400}, {100, 50}, {10_000, 5}} {
		steps, err := t.behind(ctx, size.commits)
		if err != nil {
			return nil, err
		}
		all = append(all, t.moving(fmt.Sprint(size.commits, " behind"), size.runs, steps, protocol.FetchRequest{}))
	}
	tips, err := gitIDs(ctx, path, "for-each-ref", "--format=%(objectname)", "refs/heads", "refs/tags")
	clone := protocol.FetchRequest{Wants: tips}
	return append(all,
		t.moving("--depth=1", 11, 0, protocol.FetchRequest{Depth: 1}),
		t.moving("--depth=50", 3, 0, protocol.FetchRequest{Depth: 50}),
		t.moving("--filter=blob:none", 3, 0, protocol.FetchRequest{Filter: "blob:none"}),
		kind{"clone", []protocol.FetchRequest{clone, clone, clone}},
	), err
}
