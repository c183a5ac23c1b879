package api

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
)

// haltingFeed has consumers that have taken everything, unless it is halted.
type haltingFeed struct {
	refstore.Store
	halted atomic.Bool
}

func (f *haltingFeed) AwaitConsumer(context.Context, string) error {
	if f.halted.Load() {
		return refstore.ErrUnavailable
	}
	return nil
}

func TestAWebhookIsWidenedOnlyPastTheEarlierEvents(t *testing.T) {
	n := start(t, nil)
	feed := &haltingFeed{Store: n.Cluster.Refs}
	n.use(feed)
	const main, next = "refs/heads/main", "refs/heads/next"
	hook := cluster.Webhook{URL: "http://127.0.0.1:1/", Secret: "s", Events: []string{cluster.EventPush, cluster.EventQueue}, Prefixes: []string{main}}
	n.want(200, n.admin, "POST", "/repos/demo/webhooks", hook, &hook)
	path := "/repos/demo/webhooks/" + hook.ID

	for _, status := range []int{503, 200} {
		feed.halted.Store(status == 503)
		n.want(200, n.admin, "PATCH", path, WebhookChange{Events: []string{cluster.EventQueue}}, nil)
		n.want(status, n.admin, "PATCH", path, WebhookChange{Events: []string{cluster.EventPush}}, nil)
		n.want(status, n.admin, "PUT", "/repos/demo", Repo{Trunk: next}, nil)
	}
	n.want(200, n.admin, "DELETE", path, nil, &hook)
	if !slices.Equal(hook.Prefixes, []string{main, next}) {
		t.Errorf("after trunk was renamed, its webhook hears of %v", hook.Prefixes)
	}
}

func TestARenameOfTrunkBringsItsQueuesWebhooksAndIsDated(t *testing.T) {
	n := start(t, nil)
	n.use(&haltingFeed{Store: n.Cluster.Refs})
	hook := cluster.Webhook{URL: "http://127.0.0.1:1/", Secret: "s", Prefixes: []string{"refs/enqueued/main", "refs/queue/main/"}}
	n.want(200, n.admin, "POST", "/repos/demo/webhooks", hook, nil)
	before := clock.Now()
	n.want(200, n.admin, "PUT", "/repos/demo", Repo{Trunk: "refs/heads/next"}, nil)
	repo := n.Catalog.State().Repos.Get("demo")
	if got := repo.Webhooks[0].Prefixes; !slices.Equal(got, []string{"refs/enqueued/main", "refs/enqueued/next", "refs/queue/main/", "refs/queue/next/"}) {
		t.Errorf("the webhook hears of %v", got)
	}
	if was, is := repo.TrunkAt(before), repo.TrunkAt(before.Add(time.Hour)); was != cluster.DefaultTrunk || is != repo.Trunk {
		t.Errorf("trunk was %s, and is %s", was, is)
	}
}

func TestAStandInIsTheTrunkOfEventsUntilMainHasTakenOver(t *testing.T) {
	n := start(t, nil)
	const standIn = "refs/heads/setup"
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "other"}, nil)
	var began []time.Time
	for _, ref := range []string{standIn, cluster.DefaultTrunk} {
		began = append(began, clock.Now())
		n.want(200, n.admin, "POST", "/repos/other/commits", NewCommit{Ref: ref, Message: "m", Files: []NewFile{writing("a", ref)}}, nil)
	}
	repo := n.Catalog.State().Repos.Get("other")
	got := []string{repo.TrunkAt(began[0]), repo.TrunkAt(began[1]), repo.TrunkAt(began[1].Add(time.Hour))}
	if !slices.Equal(got, []string{standIn, standIn, cluster.DefaultTrunk}) {
		t.Errorf("the two commits and a later one go by %v", got)
	}
}
