package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/client/mirror"
	"coppice.dev/coppice/internal/server/api"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import REPO PATH",
		Short: "Bring in a local Git repository, with all its branches and tags",
		Long: `Bring in a local Git repository, using the git on this machine: its branches, tags and notes, and the
proposed changes of its old server, such as refs/pull/*. Its files in Git LFS come too, so first run
` + "`git lfs fetch --all`" + ` there.

REPO is created if need be. If its trunk has no commits and PATH has no branch of that name, the branch
that HEAD names in PATH becomes trunk. No branch or tag is forced or deleted. Run the command again to resume
after an interruption, or to bring in what PATH has gained since. Packs that are known to be lost are
mended first, as by ` + "`coppice mend`" + `.`,
		Args: cobra.ExactArgs(2),
	}
	// This is off because a clone keeps private work in other refs, and `git filter-branch` what it has removed. Give it for a
	// server's own repository, to lose nothing. See journal/moving-in.md.
	allRefs := cmd.Flags().Bool("all-refs", false, "bring every other ref too, even remote-tracking branches")
	unlist := unlistFlag(cmd)
	var bringUndecided bool
	addBringUndecided(cmd, &bringUndecided)
	return printing(cmd, func(args []string) (imported, error) {
		return runImport(cmd, args[0], args[1], *allRefs, bringUndecided, *unlist)
	}, showImport)
}

// addBringUndecided adds a flag that is off because such a file may be a secret that was deleted. Give it once each of
// those has been deleted again. See journal/bugs/files-from-before-format-4.md.
func addBringUndecided(cmd *cobra.Command, to *bool) {
	cmd.Flags().BoolVar(to, "bring-undecided", false, "bring files in Git LFS into a repository from before format 4, which may have deleted them")
}

// imported is what an import did.
type imported struct {
	URL     string  `json:"url"`
	Trunk   string  `json:"trunk"`
	Refs    int     `json:"refs"`
	Seconds float64 `json:"seconds"`
	// LFSFiles counts the source's files in Git LFS that the server now has.
	LFSFiles int `json:"lfs_files,omitempty"`
	// Left is what the source has that was not brought.
	Left importer.Left `json:"left_behind,omitzero"`
}

func runImport(cmd *cobra.Command, name, path string, allRefs, bringUndecided bool, unlist []string) (imported, error) {
	ctx, start := cmd.Context(), time.Now()
	client, err := dial()
	if err != nil {
		return imported{}, err
	}
	source, err := importer.Open(ctx, path)
	if err == nil {
		err = cmp.Or(importer.CheckName(name), source.CheckWhole(ctx))
	}
	if err == nil && allRefs {
		err = source.IncludeAllRefs(ctx)
	}
	if err != nil {
		return imported{}, err
	}
	left, err := source.Left(ctx)
	if err != nil {
		return imported{}, err
	}
	showLeft(cmd.ErrOrStderr(), "This import will leave behind", left)
	repo, err := importer.ReadyRepo(ctx, client, name, source)
	if err != nil {
		return imported{}, err
	}
	// The refs of a damaged repository are "already there", so pushing them would mend nothing.
	_, err = mendLost(cmd, client, name, source, presentHistories)
	refusal, refused := errors.AsType[*api.Error](err)
	forbidden := refused && refusal.Status == http.StatusForbidden
	if err != nil && !forbidden {
		return imported{}, err
	}
	target := importer.TargetOf(client, repo)
	target.User = mirror.ImportUser(ctx, source)
	if err := target.Unlist(ctx, unlist); err != nil {
		return imported{}, err
	}
	if warning, err := target.CheckListing(ctx, source); err != nil {
		return imported{}, err
	} else if warning != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), warning)
	}
	isOld, err := mirror.PredatesFormat4(ctx, client, name)
	if err != nil {
		return imported{}, err
	}
	wary := isOld && !bringUndecided
	var progress importer.Progress
	tell, stop := showBar(cmd.ErrOrStderr(), func(bool) string { return importBar(&progress, int64(len(source.Refs))) })
	progress.Tell = tell
	files, missing, err := lfscopy.Import(ctx, source, target, &progress, wary) // first, so that no ref points to a file that has yet to come
	if err == nil && len(missing) > 0 {
		err = mirror.NoteLackingImport(ctx, client, name, source)
	}
	if err == nil {
		err = importer.Import(ctx, source, target, &progress)
	}
	left.LFSFiles = missing
	stop(err == nil)
	if ctx.Err() != nil {
		return imported{}, errors.New("the import was interrupted; run the same command to resume it")
	}
	if errors.Is(err, lfscopy.ErrUndecided) {
		return imported{}, fmt.Errorf("nothing was imported: %w", lfscopy.Undecided(name, missing, "which `git lfs ls-files --all --long` lists"))
	}
	if errors.Is(err, importer.ErrRefsDiffer) {
		showLeft(cmd.ErrOrStderr(), "This import has left behind", importer.Left{LFSFiles: missing})
		return imported{}, fmt.Errorf("%w. Every other ref has been imported", err)
	}
	if err != nil {
		return imported{}, fmt.Errorf("%w\nWhat was imported is kept; run the same command to resume", err)
	}
	return imported{
		URL: target.URL, Trunk: repo.Trunk, Refs: len(source.Refs), LFSFiles: files, Seconds: time.Since(start).Seconds(), Left: left,
	}, nil
}

func importBar(p *importer.Progress, allRefs int64) string {
	refs := p.Refs.Load()
	percent := 100 * (refs + p.Commits.Load()) / max(allRefs+p.TotalCommits.Load(), 1)
	return fmt.Sprintf("%s  %s sent, %d of %d refs", bar(int(percent)), inBytes(p.Bytes.Load()), refs, allRefs)
}

func showImport(w io.Writer, done imported) {
	fmt.Fprintf(w, "Imported %s into %s in %.1fs. Its trunk is %s.\n", counted(done.Refs, "ref"), done.URL, done.Seconds, done.Trunk)
	if done.LFSFiles > 0 {
		fmt.Fprintf(w, "It has the source's %s in Git LFS.\n", english.Plural(done.LFSFiles, "file", ""))
	}
	showLeft(w, "Keep the source, since this import has left behind", done.Left)
}

func showLeft(w io.Writer, heading string, left importer.Left) {
	var lines []string
	if len(left.LFSFiles) > 0 {
		lines = append(lines, lfscopy.Describe(left.LFSFiles, "which --json lists"),
			"  The source has only their pointers, or damaged copies. Delete such copies, run `git lfs fetch --all` there, and import again.")
	}
	for _, kind := range slices.Sorted(maps.Keys(left.Refs)) {
		lines = append(lines, fmt.Sprintf("%s in %s", english.Plural(left.Refs[kind], "ref", ""), kind))
	}
	if len(lines) > 0 {
		fmt.Fprintf(w, "%s:\n  %s\n", heading, strings.Join(lines, "\n  "))
	}
	if left.Refs["refs/remotes"] > 0 {
		fmt.Fprintln(w, "To bring all of a remote's branches, import a `git clone --mirror` of it.")
	} else if len(left.Refs) > 0 {
		fmt.Fprintln(w, "With --all-refs, an import brings every ref but the stash, and those with the merge queue's names. To bring one of those, make it a branch.")
	}
}
