package monorepo

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// readsPerCommit is how many more times a file is read than committed, so that both take many ticks of the CPU's clock.
const readsPerCommit = 10

// withoutClone is an agent that reads a project's files and commits to it by the API. It then pushes the same changes.
func withoutClone(commits int) scenario {
	return scenario{name: "no clone", coppiceOnly: true, play: func(ctx context.Context, a *agent) error {
		if err := a.measureReads(ctx, readsPerCommit*commits); err != nil {
			return err
		}
		return a.measureCommits(ctx, commits)
	}}
}

func (a *agent) measureReads(ctx context.Context, count int) error {
	listing, err := a.server.stage.output(ctx, nil, "ls-tree", "-r", "--format=%(objectname) %(path)", a.server.tip, a.server.project)
	if err != nil {
		return err
	}
	files := strings.Split(listing, "\n")
	read := func(count int) (err error) {
		for i := 0; i < count && err == nil; i++ {
			id, path, _ := strings.Cut(files[i%len(files)], " ")
			err = a.readFile(ctx, path, id)
		}
		return err
	}
	if err := read(len(files)); err != nil {
		return err
	}
	a.measure(": a warm read of a file", count, func() error { return read(count) }, func() error { return nil })
	return nil
}

// readFile fails unless trunk's file has the content with some id.
func (a *agent) readFile(ctx context.Context, path, id string) error {
	address := a.server.url(a.user, a.token)
	address.Path = "/api/v3/repos/coppice/" + repoName + "/contents/" + path
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil) // The URL is sound.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var file struct{ Content []byte }
	err = json.NewDecoder(response.Body).Decode(&file)
	if got, _ := object.SHA1.Hash(object.TypeBlob, file.Content); err == nil && got.String() != id {
		err = fmt.Errorf("%s: %s, with the content %s and not %s", path, response.Status, got, id)
	}
	return err
}

func (a *agent) measureCommits(ctx context.Context, count int) error {
	const committed, pushed = "refs/heads/agents/committed", "refs/heads/agents/pushed"
	stage, path, tips := a.server.stage, a.server.project+"/note", []string{a.server.tip}
	text := func(i int) string { return fmt.Sprintf("%s%d\n", strings.Repeat("a line of a note\n", 30), i) }
	for i := range count {
		tip, err := stage.commit(ctx, tips[i], "Note", fmt.Sprintf("M 644 inline %s\ndata %d\n%s\n", path, len(text(i)), text(i)))
		if err != nil {
			return err
		}
		tips = append(tips, tip)
	}
	check := func(ref string) func() error {
		return func() error {
			return cmp.Or(stage.run(ctx, "fetch", "--quiet", a.url(), ref), stage.run(ctx, "diff", "--quiet", "FETCH_HEAD", tips[count]))
		}
	}
	a.measure(": a small commit", count, func() (err error) {
		client, made := api.Client{URL: a.server.front.URL, Token: a.token}, api.Committed{}
		made.Commit, err = object.ParseID(tips[0])
		for i := 0; i < count && err == nil; i++ {
			files := []api.NewFile{{Path: api.Text(path), Text: new(api.Text(text(i)))}}
			asked := api.NewCommit{Ref: committed, Parent: made.Commit, Message: "Note", Files: files}
			err = client.Do(ctx, http.MethodPost, "/repos/"+repoName+"/commits", asked, &made)
		}
		return err
	}, check(committed))
	a.measure(": the same by stock Git", count, func() (err error) {
		for i := 1; i <= count && err == nil; i++ {
			err = stage.run(ctx, "push", "--quiet", a.url(), tips[i]+":"+pushed)
		}
		return err
	}, check(pushed))
	return nil
}
