package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/webhook"
)

// These bound what the catalog keeps for a repository (I7).
const (
	maxWebhooks         = 20
	maxWebhookPrefixes  = 32
	maxWebhookTextBytes = 1024
)

var (
	webhookEvents = []string{cluster.EventPush, cluster.EventMergeGroup, cluster.EventQueue}
	// usualPrefixes take in the queue's candidates, so that CI which builds every push builds those too.
	usualPrefixes = []string{branchPrefix, "refs/tags/", "refs/queue/"}
)

// Webhook is one with no secret, and what has become of its events.
type Webhook struct {
	cluster.Webhook
	webhook.Report
}

// Webhooks are all those of a repository.
type Webhooks struct {
	Webhooks []Webhook `json:"webhooks"`
}

// WebhookChange leaves as it is whatever it does not set.
type WebhookChange struct {
	URL    string `json:"url,omitempty"`
	Secret string `json:"secret,omitempty"`
	Origin string `json:"origin,omitempty"`
	// Events also drops those that wait, if they are of any other kind.
	Events []string `json:"events,omitempty"`
	// On switches on a webhook that a restore has left off.
	On bool `json:"on,omitempty"`
}

func (s *server) listWebhooks(ctx context.Context, r request) (Webhooks, error) {
	all := Webhooks{[]Webhook{}}
	err := s.catchUp(ctx)
	repo := s.Catalog.State().RepoByID(r.Repo.ID)
	if err != nil || repo == nil {
		return all, err
	}
	for _, hook := range repo.Webhooks {
		report, err := webhook.ReportOn(ctx, s.ObjectDB.RefDB, repo.ID, hook.ID)
		if err != nil {
			return all, err
		}
		hook, _ = s.Catalog.Keys().OpenWebhook(hook) // One that cannot be opened shows its host, and its failures say why.
		all.Webhooks = append(all.Webhooks, Webhook{hook.Shown(), report})
	}
	return all, nil
}

// addWebhook answers once every later event will be sent. A repeat of the request adds no second one.
func (s *server) addWebhook(ctx context.Context, r request) (hook cluster.Webhook, _ error) {
	if err := r.decode(&hook); err != nil {
		return hook, err
	}
	hook.ID, hook.Off, hook.Origin = strings.ToLower(rand.Text()[:10]), false, cmp.Or(hook.Origin, gateway.Origin(r.http))
	hook.Sealed = nil
	if err := settleWebhook(&hook); err != nil {
		return hook, err
	}
	if err := s.passEarlierEvents(ctx); err != nil {
		return hook, err
	}
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		same := slices.IndexFunc(repo.Webhooks, func(h cluster.Webhook) bool {
			h, _ = s.Catalog.Keys().OpenWebhook(h) // What is left of a URL may match too.
			return h.URL == hook.URL && slices.Equal(slices.Concat(h.Events, h.Prefixes), slices.Concat(hook.Events, hook.Prefixes))
		})
		repo.Webhooks = slices.Clone(repo.Webhooks)
		switch {
		case same >= 0:
			hook.ID = repo.Webhooks[same].ID
			repo.Webhooks[same] = hook
		case len(repo.Webhooks) == maxWebhooks:
			return conflict("a repository may have at most %d webhooks", maxWebhooks)
		default:
			repo.Webhooks = append(repo.Webhooks, hook)
		}
		return nil
	})
	if err != nil {
		return hook, err
	}
	return hook.Shown(), s.enforce(ctx)
}

// passEarlierEvents waits for the feed, so that a new receiver is not told of what came before it.
func (s *server) passEarlierEvents(ctx context.Context) error {
	return s.ObjectDB.RefDB.Feed().AwaitConsumer(ctx, webhook.Consumer)
}

// settleWebhook checks a webhook, and fills in its defaults.
func settleWebhook(hook *cluster.Webhook) error {
	hook.Origin = strings.TrimSuffix(hook.Origin, "/")
	for name, address := range map[string]string{"URL": hook.URL, "origin": hook.Origin} {
		parsed, err := url.Parse(address)
		if err != nil || !isWebAddress(parsed) {
			return invalid("the %s is not an address that begins with http:// or https://", name) // It may hold a token, and this is logged.
		}
	}
	if hook.Secret == "" {
		return invalid("a webhook needs a secret, with which its receiver checks each delivery")
	}
	isLong := func(text string) bool { return len(text) > maxWebhookTextBytes }
	if len(hook.Prefixes) > maxWebhookPrefixes || slices.ContainsFunc(append([]string{hook.URL, hook.Origin, hook.Secret}, hook.Prefixes...), isLong) {
		return invalid("a webhook has at most %d prefixes, and no text of over %d bytes", maxWebhookPrefixes, maxWebhookTextBytes)
	}
	for _, event := range hook.Events {
		if !slices.Contains(webhookEvents, event) {
			return invalid("there is no event %.100q; there are %s", event, strings.Join(webhookEvents, ", "))
		}
	}
	var prefixes []string
	for _, prefix := range hook.Prefixes {
		if strings.ContainsAny(prefix, "*?[ ") {
			return invalid("no ref begins with %.100q; a prefix is plain text, such as agents/", prefix)
		}
		if !strings.HasPrefix(prefix, "refs/") {
			prefix = branchPrefix + prefix
		}
		prefixes = append(prefixes, prefix)
	}
	hook.Events, hook.Prefixes = sortedOr(hook.Events, webhookEvents), sortedOr(prefixes, usualPrefixes)
	return nil
}

func sortedOr(given, usual []string) []string {
	if len(given) == 0 {
		given = usual
	}
	return slices.Compact(slices.Sorted(slices.Values(given)))
}

// widens reports whether the receiver would be told of more than it is.
func (c WebhookChange) widens(hook *cluster.Webhook) bool {
	return c.On || slices.ContainsFunc(c.Events, func(event string) bool { return hook == nil || !slices.Contains(hook.Events, event) })
}

func (s *server) changeWebhook(ctx context.Context, r request) (cluster.Webhook, error) {
	var asked WebhookChange
	err := r.decode(&asked)
	if err == nil && asked.widens(r.Repo.Webhook(r.http.PathValue("id"))) {
		err = s.passEarlierEvents(ctx)
	}
	if err != nil {
		return cluster.Webhook{}, err
	}
	return s.editWebhook(ctx, r, func(_ *cluster.Repo, hook *cluster.Webhook) error {
		opened, err := s.Catalog.Keys().OpenWebhook(*hook)
		if replacesBoth := asked.URL != "" && asked.Secret != ""; err != nil && !replacesBoth {
			return conflict("%v", err)
		}
		*hook = opened
		if asked.On && hook.Off { // It came from another cluster, perhaps.
			hook.Off, hook.Origin = false, gateway.Origin(r.http)
		}
		hook.URL, hook.Secret, hook.Origin = cmp.Or(asked.URL, hook.URL), cmp.Or(asked.Secret, hook.Secret), cmp.Or(asked.Origin, hook.Origin)
		hook.Events = sortedOr(asked.Events, hook.Events)
		return settleWebhook(hook)
	})
}

// lackedPrefixes returns those that a webhook needs for trunk's successor, if it names trunk or the refs of its queue.
func lackedPrefixes(hook cluster.Webhook, trunk, successor string) (lacked []string) {
	if successor == "" {
		return nil
	}
	for _, form := range []string{
		branchPrefix + "%s", cluster.CandidatePrefix + "%s", cluster.CandidatePrefix + "%s/", cluster.EnqueuedPrefix + "%s", cluster.EnqueuedPrefix + "%s/",
	} {
		of := func(branch string) string { return fmt.Sprintf(form, strings.TrimPrefix(branch, branchPrefix)) }
		covers := func(prefix string) bool { return strings.HasPrefix(of(successor), prefix) }
		if slices.Contains(hook.Prefixes, of(trunk)) && !slices.ContainsFunc(hook.Prefixes, covers) {
			lacked = append(lacked, of(successor))
		}
	}
	return lacked
}

// bringWebhooks has those that name trunk hear of its successor too.
func bringWebhooks(repo *cluster.Repo, successor string) error {
	repo.Webhooks = slices.Clone(repo.Webhooks)
	for i, hook := range repo.Webhooks {
		lacked := lackedPrefixes(hook, repo.Trunk, successor)
		if len(lacked) == 0 {
			continue
		}
		if len(hook.Prefixes)+len(lacked) > maxWebhookPrefixes {
			return conflict("the webhook %s names %s, and has too many prefixes to name %s too", hook.ID, repo.Trunk, successor)
		}
		repo.Webhooks[i].Prefixes = sortedOr(slices.Concat(hook.Prefixes, lacked), nil)
	}
	return nil
}

func (s *server) removeWebhook(ctx context.Context, r request) (cluster.Webhook, error) {
	return s.editWebhook(ctx, r, func(repo *cluster.Repo, hook *cluster.Webhook) error {
		*hook, _ = s.Catalog.Keys().OpenWebhook(*hook) // only for the answer
		repo.Webhooks = slices.DeleteFunc(slices.Clone(repo.Webhooks), func(h cluster.Webhook) bool { return h.ID == hook.ID })
		return nil
	})
}

func (s *server) editWebhook(ctx context.Context, r request, edit func(*cluster.Repo, *cluster.Webhook) error) (shown cluster.Webhook, _ error) {
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		repo.Webhooks = slices.Clone(repo.Webhooks)
		hook := repo.Webhook(r.http.PathValue("id"))
		if hook == nil {
			return notFound("there is no such webhook; `coppice webhook list` shows them")
		}
		err := edit(repo, hook)
		shown = hook.Shown()
		return err
	})
	if err != nil {
		return shown, err
	}
	return shown, s.enforce(ctx)
}
