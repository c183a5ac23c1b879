package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/server/api"
)

// taskPrefixes hold the branches of agents' tasks, which are too many to list.
var taskPrefixes = []string{"refs/heads/agents/", "refs/heads/codex/"}

// policyTries bounds how often a change of the policy may lose to that of another generator.
const policyTries = 10

// unlist does what the administrator of such a repository would. A failure is only reported, since the server may
// not be Coppice, and the token not an administrator's.
func (r *run) unlist(ctx context.Context, prefixes ...string) {
	var err error
	for range policyTries {
		err = r.tryToUnlist(ctx, prefixes)
		if refusal, refused := errors.AsType[*api.Error](err); !refused || refusal.Status != http.StatusConflict {
			break
		}
	}
	if err != nil {
		fmt.Fprintf(r.Progress, "could not unlist %s: %v\n", strings.Join(prefixes, " and "), err)
	}
}

// tryToUnlist leaves alone a prefix that the policy names already. It edits plain JSON, so that it sends back every
// field that a server of another release has, and no other.
func (r *run) tryToUnlist(ctx context.Context, prefixes []string) error {
	client, repo, err := r.API()
	if err != nil {
		return err
	}
	path := api.RepoPath(repo, "/policy")
	var policy map[string]any
	if err := client.Do(ctx, http.MethodGet, path, nil, &policy); err != nil {
		return err
	}
	listing, ok := policy["listing"].(map[string]any)
	if !ok {
		return errors.New("the policy has no listing")
	}
	listed, _ := listing["always"].([]any)
	unlisted, _ := listing["unlisted"].([]any)
	before := len(unlisted)
	for _, prefix := range prefixes {
		covers := func(entry any) bool { return strings.HasPrefix(prefix, prefixOf(entry)) }
		if !slices.ContainsFunc(slices.Concat(listed, unlisted), covers) {
			unlisted = append(unlisted, map[string]any{"prefix": prefix})
		}
	}
	if len(unlisted) == before {
		return nil
	}
	slices.SortFunc(unlisted, func(a, b any) int { return strings.Compare(prefixOf(a), prefixOf(b)) })
	listing["unlisted"] = unlisted
	return client.Do(ctx, http.MethodPut, path, policy, new(any))
}

// prefixOf returns the prefix of an entry of a listing, which is a string or an object.
func prefixOf(entry any) string {
	if fields, ok := entry.(map[string]any); ok {
		entry = fields["prefix"]
	}
	return fmt.Sprint(entry)
}
