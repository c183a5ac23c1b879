package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/gateway"
)

// Bounds on a status (I7), and what it counts as beside its text.
const (
	maxCheckNameBytes, maxDescriptionBytes, maxTargetURLBytes = 255, 1024, 2048
	statusBytes                                               = 256
)

// NewStatus reports one check of a commit.
type NewStatus struct {
	State       checks.State `json:"state"`
	Context     string       `json:"context"`
	Description string       `json:"description"`
	TargetURL   string       `json:"target_url"`
}

// Status is a report as GitHub gives it.
type Status struct {
	ID          int64        `json:"id"`
	URL         string       `json:"url"`
	State       checks.State `json:"state"`
	Context     string       `json:"context"`
	Description *string      `json:"description"`
	TargetURL   *string      `json:"target_url"`
	Creator     account      `json:"creator"`
	CreatedAt   time.Time    `json:"created_at"`
	UpdatedAt   time.Time    `json:"updated_at"`
}

type combinedStatus struct {
	State      checks.State `json:"state"`
	SHA        object.ID    `json:"sha"`
	TotalCount int          `json:"total_count"`
	Statuses   []Status     `json:"statuses"`
	Repository repository   `json:"repository"`
	URL        string       `json:"url"`
	CommitURL  string       `json:"commit_url"`
}

func isCheckName(name string) bool {
	return name != "" && len(name) <= maxCheckNameBytes && !strings.ContainsFunc(name, unicode.IsControl)
}

// isWebLink is false of a URL that would run in the page which links to it.
func isWebLink(text string) bool {
	link, err := url.Parse(text)
	return err == nil && len(text) <= maxTargetURLBytes && slices.Contains([]string{"http", "https"}, link.Scheme)
}

func (s NewStatus) validate() error {
	switch {
	case !slices.Contains([]checks.State{checks.Pending, checks.Success, checks.Failure, checks.Error}, s.State):
		return unprocessable("state must be pending, success, failure or error")
	case !isCheckName(s.Context):
		return unprocessable("context must be one line of at most %d bytes", maxCheckNameBytes)
	case len(s.Description) > maxDescriptionBytes:
		return unprocessable("description may have at most %d bytes", maxDescriptionBytes)
	case s.TargetURL != "" && !isWebLink(s.TargetURL):
		return unprocessable("target_url must be an http or https URL of at most %d bytes", maxTargetURLBytes)
	}
	return nil
}

func (r request) statusesOf(stored ...checks.Status) []Status {
	orNull := func(text string) *string {
		if text == "" {
			return nil
		}
		return &text
	}
	statuses := make([]Status, len(stored))
	for i, s := range stored {
		at := s.Time.Truncate(time.Second)
		statuses[i] = Status{
			ID: s.ID, URL: r.apiURL("/statuses/" + s.Commit.String()), State: s.State, Context: s.Name,
			Description: orNull(s.Description), TargetURL: orNull(s.URL), Creator: account{s.By(), "User"}, CreatedAt: at, UpdatedAt: at,
		}
	}
	return statuses
}

// createStatus takes an id and no name of a ref, which may have moved since the commit was tested. A tag's id stands for its commit.
func (s *server) createStatus(ctx context.Context, w http.ResponseWriter, r request) error {
	var asked NewStatus
	decoder, err := r.decoder()
	if err != nil {
		return err
	}
	if err := decoder.Decode(&asked); err != nil { // GitHub ignores other fields, and clients send some.
		return invalid("Problems parsing JSON")
	}
	asked.Context = cmp.Or(asked.Context, "default")
	id, err := object.ParseID(r.http.PathValue("ref"))
	if err != nil || r.Repo.CheckIDs(id) != nil {
		return unprocessable("name the commit by all %d digits of its id", 2*r.Repo.ObjectFormat.Size())
	}
	if err := asked.validate(); err != nil {
		return err
	}
	commit, missing := s.commitNamed(ctx, r, id.String())
	if _, err := s.Gateway.Renew(ctx, r.Call); err != nil || missing != nil {
		return cmp.Or(err, missing)
	}
	if err := checks.MayReport(r.Repo, r.Who, asked.Context); err != nil {
		return gateway.Problemf(http.StatusForbidden, "%v", err)
	}
	stored, err := s.report(ctx, r, asked.of(r, commit.ID), func(last checks.Status) error { return r.meantFor(stateOfStatuses(last)) })
	if err == nil {
		send(w, http.StatusCreated, r.statusesOf(stored)[0])
	}
	return err
}

// of returns the status as the caller's report of a commit.
func (s NewStatus) of(r request, commit object.ID) checks.Status {
	return checks.Status{Commit: commit, Name: s.Context, State: s.State, Description: s.Description, URL: s.TargetURL}.From(r.Repo, r.Who)
}

// stateOfStatuses is the premise of some reports, given what each follows.
func stateOfStatuses(followed ...checks.Status) string {
	var ids []int64
	for _, s := range followed {
		if s.State != "" {
			ids = append(ids, s.ID)
		}
	}
	return stateOf(ids...)
}

// report stores a status that the caller may report. mayFollow is as for checks.ReportIf.
func (s *server) report(ctx context.Context, r request, status checks.Status, mayFollow func(checks.Status) error) (checks.Status, error) {
	charge := sync.OnceValue(func() error {
		return s.Gateway.Quotas.Account(r.Who).Take(quota.Bytes, statusBytes+status.StoredBytes())
	})
	stored, err := checks.ReportIf(ctx, s.ObjectDB.RefDB, r.Repo, status, s.Gateway.Permit(r.Call), func(last checks.Status) error {
		if err := mayFollow(last); err != nil {
			return err
		}
		return charge()
	})
	if errors.Is(err, checks.ErrTooManyNames) {
		err = unprocessable("%v", err)
	}
	return stored, err
}

// readStatuses returns those of the commit that a request's path names, as checks.Statuses does.
func (s *server) readStatuses(ctx context.Context, r request) (object.ID, [][]checks.Status, error) {
	commit, err := s.commitNamed(ctx, r, r.http.PathValue("ref"))
	if hasStatus(err, http.StatusUnprocessableEntity) {
		err = notFound("%v", err)
	}
	if err != nil {
		return object.ID{}, nil, err
	}
	byName, err := checks.Statuses(ctx, s.ObjectDB.RefDB, r.Repo.ID, commit.ID)
	return commit.ID, byName, err
}

func (s *server) listStatuses(ctx context.Context, r request, p *page) ([]Status, error) {
	_, byName, err := s.readStatuses(ctx, r)
	all := slices.Concat(byName...)
	slices.SortStableFunc(all, func(a, b checks.Status) int { return b.Time.Compare(a.Time) })
	return r.statusesOf(pageOf(p, all)...), err
}

func (s *server) combineStatuses(ctx context.Context, r request, p *page) (combinedStatus, error) {
	commit, byName, err := s.readStatuses(ctx, r)
	if err != nil {
		return combinedStatus{}, err
	}
	var latest checks.Answer
	for _, statuses := range byName {
		latest = append(latest, statuses[0])
	}
	combined := combinedStatus{
		State: latest.Verdict().State, SHA: commit, TotalCount: len(latest), Statuses: r.statusesOf(pageOf(p, latest)...),
		URL: r.apiURL("/commits/" + commit.String() + "/status"), CommitURL: r.apiURL("/commits/" + commit.String()),
	}
	if combined.State.Failed() {
		combined.State = checks.Failure
	} else if len(latest) == 0 {
		combined.State = checks.Pending
	}
	combined.Repository, err = s.readRepository(ctx, r)
	return combined, err
}
