package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/api"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import REPO PATH",
		Short: "Bring in a local Git repository, with all its branches and tags",
		Long: `Bring in a local Git repository, with all its branches and tags, using the git on this machine.

REPO is created if need be. If its trunk has no commits and PATH has no branch of that name, the branch
that HEAD names in PATH becomes trunk. Nothing is forced or deleted. Run the command again to resume
after an interruption, or to bring in what PATH has gained since. Packs that are known to be lost are
mended first, as by ` + "`coppice mend`" + `.`,
		Args: cobra.ExactArgs(2),
	}
	return printing(cmd, func(args []string) (imported, error) { return runImport(cmd, args[0], args[1]) }, showImport)
}

// imported is what an import did.
type imported struct {
	URL     string  `json:"url"`
	Trunk   string  `json:"trunk"`
	Refs    int     `json:"refs"`
	Seconds float64 `json:"seconds"`
	// Left is what the source has that was not brought.
	Left importer.Left `json:"left_behind,omitzero"`
}

func runImport(cmd *cobra.Command, name, path string) (imported, error) {
	ctx, start := cmd.Context(), time.Now()
	client, err := dial()
	if err != nil {
		return imported{}, err
	}
	source, err := importer.Open(ctx, path)
	if err != nil {
		return imported{}, err
	}
	left, err := source.Left(ctx)
	if err != nil {
		return imported{}, err
	}
	showLeft(cmd.ErrOrStderr(), "This import will leave behind", left)
	repo, err := repoToImportInto(ctx, client, name, source)
	if err != nil {
		return imported{}, err
	}
	// The refs of a damaged repository are "already there", so pushing them would mend nothing.
	_, err = mendLost(cmd, client, name, source)
	if refusal, refused := errors.AsType[*api.Error](err); err != nil && (!refused || refusal.Status != http.StatusForbidden) {
		return imported{}, err
	}
	url := strings.TrimSuffix(client.URL, "/") + "/" + repo.Name + ".git"
	target := importer.Target{URL: url, Token: client.Token, Trunk: repo.Trunk}
	var progress importer.Progress
	tell, stop := showBar(cmd.ErrOrStderr(), func(bool) string { return importBar(&progress, int64(len(source.Refs))) })
	progress.Tell = tell
	err = importer.Import(ctx, source, target, &progress)
	stop(err == nil)
	if ctx.Err() != nil {
		return imported{}, errors.New("the import was interrupted; run the same command to resume it")
	}
	if errors.Is(err, importer.ErrRefsDiffer) {
		return imported{}, fmt.Errorf("%w. Every other ref has been imported", err)
	}
	if err != nil {
		return imported{}, fmt.Errorf("%w\nWhat was imported is kept; run the same command to resume", err)
	}
	return imported{URL: url, Trunk: repo.Trunk, Refs: len(source.Refs), Seconds: time.Since(start).Seconds(), Left: left}, nil
}

func importBar(p *importer.Progress, allRefs int64) string {
	refs := p.Refs.Load()
	percent := 100 * (refs + p.Commits.Load()) / max(allRefs+p.TotalCommits.Load(), 1)
	return fmt.Sprintf("%s  %s sent, %d of %d refs", bar(int(percent)), inBytes(p.Bytes.Load()), refs, allRefs)
}

func showImport(w io.Writer, done imported) {
	fmt.Fprintf(w, "Imported %d refs into %s in %.1fs. Its trunk is %s.\n", done.Refs, done.URL, done.Seconds, done.Trunk)
	showLeft(w, "Keep the source, since this import has left behind", done.Left)
}

func showLeft(w io.Writer, heading string, left importer.Left) {
	var lines []string
	if left.LFSFiles > 0 {
		lines = append(lines, fmt.Sprintf("%s in Git LFS (%s): only pointers are imported, so clones must set lfs.url to the old server",
			english.Plural(left.LFSFiles, "file", ""), humanize.IBytes(left.LFSBytes)))
	}
	for _, kind := range slices.Sorted(maps.Keys(left.Refs)) {
		lines = append(lines, fmt.Sprintf("%s in %s", english.Plural(left.Refs[kind], "ref", ""), kind))
	}
	if len(lines) > 0 {
		fmt.Fprintf(w, "%s:\n  %s\n", heading, strings.Join(lines, "\n  "))
	}
	if left.Refs["refs/remotes"] > 0 {
		fmt.Fprintln(w, "To bring all of a remote's branches, import a `git clone --mirror` of it.")
	}
}

func repoToImportInto(ctx context.Context, client *api.Client, name string, source *importer.Source) (api.Repo, error) {
	var list api.Repos
	if err := client.Do(ctx, http.MethodGet, "/repos", nil, &list); err != nil {
		return api.Repo{}, err
	}
	asked := api.Repo{Name: name, Trunk: source.Head}
	i := slices.IndexFunc(list.Repos, func(repo api.Repo) bool { return repo.Name == cluster.StoredRepoName(name) })
	if i < 0 {
		err := client.Do(ctx, http.MethodPost, "/repos", asked, &asked)
		return asked, err
	}
	repo := list.Repos[i]
	// A trunk that is right already is set again, since an earlier run may have saved it and failed to enforce it.
	hasTrunk := slices.ContainsFunc(source.Refs, func(ref importer.Ref) bool { return ref.Name == repo.Trunk })
	if source.Head == "" || hasTrunk && source.Head != repo.Trunk {
		return repo, nil
	}
	if source.Head != repo.Trunk {
		if err := client.Do(ctx, http.MethodGet, refPath(name, "", repo.Trunk), nil, &api.Ref{}); !isNotFound(err) {
			return repo, err // A trunk that has commits stays.
		}
	}
	err := client.Do(ctx, http.MethodPut, repoPath(name, ""), asked, &repo)
	refusal, refused := errors.AsType[*api.Error](err)
	if refused && refusal.Status < http.StatusInternalServerError && refusal.Status != http.StatusUnprocessableEntity {
		return repo, nil // the token is not an administrator's
	}
	return repo, err
}
