package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/browse"
)

// unpagedCommits is how many commits GitHub shows of a comparison, unless a page is asked for.
const unpagedCommits = 250

// repoCommit is a commit as a log shows it.
type repoCommit struct {
	pointer
	Commit commitText `json:"commit"`
	// GitHub has the accounts of these two, or null if it knows none.
	Author    *account  `json:"author"`
	Committer *account  `json:"committer"`
	Parents   []pointer `json:"parents"`

	Stats *lineCounts   `json:"stats,omitempty"`
	Files []changedFile `json:"files,omitzero"`
}

func (r request) presentCommits(ctx context.Context, commits ...objectdb.Root) (shown []repoCommit, err error) {
	shown = make([]repoCommit, len(commits))
	for i, commit := range commits {
		shown[i].pointer = r.pointToCommit("/commits/", commit.ID)
		if shown[i].Parents, err = r.pointToParents(ctx, "/commits/", commit); err != nil {
			break
		}
		if shown[i].Commit, err = r.readCommitText(ctx, commit); err != nil {
			break
		}
	}
	return shown, err
}

func (r *reading) commitWithDiff(ctx context.Context) (any, error) {
	name := r.http.PathValue("ref")
	commit, err := browse.Commit(ctx, r.objects, name)
	if err != nil || r.media() == "sha" {
		return plainText(commit.ID.String()), ifMissing(err, errNoCommit(name))
	}
	parents, err := commit.ParentRoots(ctx)
	if err != nil {
		return nil, err
	}
	c, err := r.change(ctx, append(parents, objectdb.Root{})[0], commit)
	if err != nil {
		return nil, err
	} else if r.media() != "" {
		return c.text(ctx)
	}
	shown, err := r.presentCommits(ctx, commit)
	if err != nil {
		return nil, err
	}
	p := r.paged(diffPageFiles, diffPageFiles)
	if shown[0].Files, err = c.files(ctx, pageOf(p, c.Files)); err != nil {
		return nil, err
	}
	shown[0].Stats, err = c.count(ctx, p.start(), shown[0].Files)
	return shown[0], err
}

// orCommit serves a route that ends in a word after a ref. If there is no such ref, the word may end a branch's name, as in fix/status.
func (s *server) orCommit(word string, route handler) handler {
	return func(w http.ResponseWriter, r request) error {
		missing := route(w, r)
		if !hasStatus(missing, http.StatusNotFound) {
			return missing
		}
		r.http.SetPathValue("ref", r.http.PathValue("ref")+"/"+word)
		return s.reads(func(asked *reading, ctx context.Context) (any, error) {
			if _, err := browse.Commit(ctx, asked.objects, r.http.PathValue("ref")); err != nil {
				return nil, ifMissing(err, missing)
			}
			return asked.commitWithDiff(ctx)
		})(w, r)
	}
}

func hasStatus(err error, status int) bool {
	problem, ok := errors.AsType[*gateway.Problem](err)
	return ok && problem.Status == status
}

func (r *reading) log(ctx context.Context) (any, error) {
	since, badSince := r.date("since", time.Unix(0, 0))
	until, badUntil := r.date("until", browse.LastDate)
	if err := cmp.Or(badSince, badUntil); err != nil {
		return nil, err
	}
	tip, err := browse.Commit(ctx, r.objects, r.query("sha"))
	if err == nil {
		_, err = r.reveal(ctx, tip)
	} else if r.query("sha") == "" {
		err = ifMissing(err, gateway.Problemf(http.StatusConflict, "Git Repository is empty."))
	}
	if err != nil {
		return nil, err
	}
	filter := logFilter{until, r.query("author"), r.query("committer")}
	p := r.paged(defaultGitHubPageItems, maxGitHubPageItems)
	commits, err := takePage(p, p.start(), func(yield func(objectdb.Root, error) bool) {
		for commit, err := range browse.Log(ctx, tip, r.query("path"), since.Unix()) {
			passes := false
			if err == nil {
				passes, err = filter.passes(ctx, r.request, commit)
			}
			isReported := passes || err != nil
			if isReported && !yield(commit, err) {
				return
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return r.presentCommits(ctx, commits...)
}

func (r request) date(name string, usual time.Time) (time.Time, error) {
	if r.query(name) == "" {
		return usual, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", time.DateOnly} {
		if date, err := time.Parse(layout, strings.Replace(r.query(name), " ", "+", 1)); err == nil {
			return date, nil
		}
	}
	return usual, unprocessable("%s must be a time such as 2027-01-31T12:00:00Z", name)
}

// logFilter takes a person's name where GitHub takes a login.
type logFilter struct {
	until             time.Time
	author, committer string
}

func (f logFilter) passes(ctx context.Context, r request, commit objectdb.Root) (bool, error) {
	if early := !browse.Date(commit.Time).After(f.until); !early || f.author+f.committer == "" {
		return early, nil
	}
	text, err := r.readCommitText(ctx, commit)
	return text.Author.matches(f.author) && text.Committer.matches(f.committer), err
}

func (s signature) matches(wanted string) bool {
	isNamed := strings.EqualFold(s.Email, wanted) || strings.EqualFold(s.Name, wanted)
	return wanted == "" || isNamed
}

type comparison struct {
	URL          string        `json:"url"`
	HTMLURL      string        `json:"html_url"`
	PermalinkURL string        `json:"permalink_url"`
	Base         repoCommit    `json:"base_commit"`
	MergeBase    repoCommit    `json:"merge_base_commit"`
	Status       string        `json:"status"`
	AheadBy      int           `json:"ahead_by"`
	BehindBy     int           `json:"behind_by"`
	TotalCommits int           `json:"total_commits"`
	Commits      []repoCommit  `json:"commits"`
	Files        []changedFile `json:"files,omitzero"`
}

// comparisonStatuses goes by whether the head is ahead, and whether it is behind.
var comparisonStatuses = map[[2]bool]string{
	{false, false}: "identical", {true, false}: "ahead", {false, true}: "behind", {true, true}: "diverged",
}

func (r *reading) compare(ctx context.Context) (any, error) {
	base, head, err := r.compared(ctx)
	if err != nil {
		return nil, err
	}
	relation, err := browse.Relate(ctx, base, head)
	if err != nil {
		return nil, ifMissing(err, notFound("No common ancestor between %s and %s.", base.ID, head.ID))
	}
	c, err := r.change(ctx, relation.MergeBase, head)
	if err != nil {
		return nil, err
	} else if r.media() != "" {
		return c.text(ctx)
	}
	ahead, asked := len(relation.Ahead), "/compare/"+r.http.PathValue("range")
	commits := relation.Ahead[max(0, ahead-unpagedCommits):]
	if r.query("page")+r.query("per_page") != "" {
		commits = pageOf(r.paged(unpagedCommits, unpagedCommits), relation.Ahead)
	}
	shown, err := r.presentCommits(ctx, append([]objectdb.Root{base, relation.MergeBase}, commits...)...)
	answer := comparison{
		URL: r.apiURL(asked), HTMLURL: r.htmlURL(asked), PermalinkURL: r.htmlURL("/compare/" + base.ID.String() + "..." + head.ID.String()),
		Base: shown[0], MergeBase: shown[1], Commits: shown[2:], AheadBy: ahead, BehindBy: relation.Behind, TotalCommits: ahead,
		Status: comparisonStatuses[[2]bool{ahead > 0, relation.Behind > 0}],
	}
	isFirstPage := r.listed == nil || r.listed.number == 1
	if isFirstPage && err == nil {
		answer.Files, err = c.files(ctx, c.Files[:min(len(c.Files), diffPageFiles)])
	}
	return answer, err
}

// compared reads BASE...HEAD. The base defaults to trunk, and each may begin with OWNER: or OWNER:NAME:.
func (r *reading) compared(ctx context.Context) (base, head objectdb.Root, err error) {
	baseName, headName, hasBase := strings.Cut(r.http.PathValue("range"), "...")
	if !hasBase {
		baseName, headName = "", baseName
	}
	owner, repo, _ := strings.Cut(r.Repo.FullName(), "/")
	find := func(name string) (objectdb.Root, error) {
		return r.commit(ctx, strings.TrimPrefix(strings.TrimPrefix(name, owner+":"), repo+":"))
	}
	if base, err = find(baseName); err == nil {
		head, err = find(headName)
	}
	return base, head, err
}
