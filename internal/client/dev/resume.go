package dev

import (
	"context"
	"net/http"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

// resumeEvery is how often a start that has yet to finish looks for groups that wait for an operator.
const resumeEvery = 3 * time.Second

// resumeGroups runs `coppice resume` for a group that waits though all its members answer, as it does if a node's folder was
// deleted while the cluster was stopped. Whoever starts every node from one folder knows that none is out of reach.
func resumeGroups(ctx context.Context, nodes []*process, token string) {
	isAway := func(m catalog.MemberStatus) bool { return m.State == "unreachable" }
	for i := 0; wait.For(ctx, resumeEvery); i++ {
		client := api.Client{URL: nodes[i%len(nodes)].URL, Token: token}
		var status catalog.Status
		_ = client.Do(ctx, http.MethodGet, "/status", nil, &status) // The empty node cannot say, and the next can.
		for _, group := range status.Groups {
			if group.ResumesWithout != nil && !slices.ContainsFunc(group.Members, isAway) {
				_ = client.Do(ctx, http.MethodPost, "/groups/"+group.Name+"/resume", nil, &api.Resumed{}) // It is tried again.
			}
		}
	}
}
