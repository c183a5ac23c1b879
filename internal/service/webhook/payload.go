package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/browse"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

// commitsPatience is how long an event waits for its commits to be readable. It then goes without them.
const commitsPatience = 10 * time.Minute

// envelope is what every payload has.
type envelope struct {
	Repository  repository `json:"repository"`
	Sender      user       `json:"sender"`
	PushOptions []string   `json:"push_options"`
}

type repository struct {
	ID            cluster.RepoID `json:"id"`
	Name          string         `json:"name"`
	FullName      string         `json:"full_name"`
	Owner         user           `json:"owner"`
	Private       bool           `json:"private"`
	DefaultBranch string         `json:"default_branch"`
	URL           string         `json:"url"`
	HTMLURL       string         `json:"html_url"`
	CloneURL      string         `json:"clone_url"`
	StatusesURL   string         `json:"statuses_url"`
}

type user struct {
	Login string `json:"login"`
	Name  string `json:"name"`
	// Email is always null.
	Email *string `json:"email"`
	// Credential is the name of the token, key or trust. It is what the server vouches for, since callers choose their own user names.
	Credential string `json:"credential,omitempty"`
}

type push struct {
	Ref        string    `json:"ref"`
	Before     string    `json:"before"`
	After      string    `json:"after"`
	Created    bool      `json:"created"`
	Deleted    bool      `json:"deleted"`
	Forced     bool      `json:"forced"`
	BaseRef    *string   `json:"base_ref"`
	Compare    string    `json:"compare"`
	Commits    []*commit `json:"commits"`
	HeadCommit *commit   `json:"head_commit"`
	omissions
	Pusher user `json:"pusher"`
	envelope
}

// postEvent makes a body and posts it. The body takes no memory permit, since a slow receiver would keep that from other webhooks.
func postEvent(ctx context.Context, r *objectdb.Reader, hook *cluster.Webhook, e event, patient bool, post poster) error {
	ctx, spending := startBudget(ctx)
	defer spending.End()
	body, err := payload(ctx, r, hook.Origin, e, patient)
	if err != nil {
		return err
	}
	return post(ctx, hook, e, body)
}

func startBudget(ctx context.Context) (context.Context, *budget.Budget) {
	return budget.Start(ctx, budget.Request{Caller: admit.Caller{Credential: Consumer}, Limits: budget.Push})
}

// payload returns the body of an event's delivery. Unless it is patient, it leaves out any commits that it cannot read.
func payload(ctx context.Context, r *objectdb.Reader, origin string, e event, patient bool) ([]byte, error) {
	fullName := r.Repo.FullName()
	owner, name, _ := strings.Cut(fullName, "/")
	credential, person, _ := strings.Cut(e.pusher, ":")
	person = cmp.Or(person, credential) // The queue pushes under no user name.
	page := origin + "/" + fullName
	options := strings.FieldsFunc(e.options, func(c rune) bool { return c == '\n' })
	common := envelope{
		PushOptions: slices.DeleteFunc(options, refdb.IsMark),
		Sender:      user{Login: person, Name: person, Credential: credential},
		Repository: repository{
			ID: r.Repo.ID, Name: name, FullName: fullName, Owner: user{Login: owner, Name: owner}, Private: true,
			DefaultBranch: strings.TrimPrefix(r.Repo.Trunk, "refs/heads/"),
			URL:           page, HTMLURL: page, CloneURL: page + ".git", StatusesURL: origin + "/api/v3/repos/" + fullName + "/statuses/{sha}",
		},
	}
	if e.name != cluster.EventPush {
		all := fields{"repository": common.Repository, "sender": common.Sender, "push_options": common.PushOptions}
		err := json.Unmarshal([]byte(e.detail), &all)
		if group, ok := all[cluster.EventMergeGroup].(map[string]any); ok {
			err = addCandidate(ctx, r, all, group, patient)
		}
		return []byte(all.encode()), err
	}
	before, after := object.Ends(e.old, e.new)
	p := push{
		Ref: e.ref, Before: before, After: after, Created: e.old.IsZero(), Deleted: e.new.IsZero(), Forced: e.forced,
		Compare: page + "/compare/" + before + "..." + after, Commits: []*commit{}, Pusher: common.Sender, envelope: common,
	}
	if p.Created {
		p.Compare = page + "/commit/" + after
	}
	if !p.Deleted {
		if err := p.read(ctx, patient, func(ctx context.Context) error { return p.addCommits(ctx, r, e) }); err != nil {
			return nil, err
		}
	}
	line, err := budget.MarshalWithin(ctx, p, budget.Count)
	return bytes.TrimSuffix(line, []byte("\n")), err
}

// addCandidate gives a merge_group its head_commit. That has only its id if the candidate is gone.
func addCandidate(ctx context.Context, r *objectdb.Reader, all, group fields, patient bool) error {
	id, err := object.ParseID(fmt.Sprint(group["head_sha"]))
	if err != nil {
		return err
	}
	var left omissions
	head := summary{ID: id}
	err = left.read(ctx, patient, func(ctx context.Context) error {
		root, err := browse.Root(ctx, r, id)
		if err == nil {
			head, err = left.summarize(ctx, root)
		}
		return err
	})
	group["head_commit"] = head
	if left.Truncated {
		all["truncated"] = true
	}
	return err
}

// read has some commits added to a payload, on a budget of their own.
func (o *omissions) read(ctx context.Context, patient bool, add func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	ctx, spending := startBudget(ctx)
	defer spending.End()
	if err := add(ctx); err != nil {
		mayPass := !errors.Is(err, browse.ErrNotFound) && !errors.Is(err, budget.ErrSpent)
		if mayPass && patient {
			return fmt.Errorf("reading its commits: %w", err)
		}
		o.Truncated = true
	}
	return nil
}
