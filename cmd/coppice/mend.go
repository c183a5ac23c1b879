package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/server/api"
)

func mendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mend REPO PATH",
		Short: "Rebuild lost packs from a local clone",
		Long: `Rebuild lost packs from a local clone, using the git on this machine.

Only the commits that were lost are sent. No ref moves, so the clone need not be up to date, and need not
have the branches that merely rest on them. If no one clone has all that was lost, run this with each.
No clone has the ref log, so any part of that which no node has is given up.
It ends by checking the repository as ` + "`coppice fsck`" + ` does, and fails unless that passes.`,
		Args: cobra.ExactArgs(2),
	}
	return printing(cmd, func(args []string) (fsck.Report, error) { return runMend(cmd, args[0], args[1]) }, showReport)
}

func runMend(cmd *cobra.Command, repo, path string) (report fsck.Report, _ error) {
	client, err := dial()
	if err != nil {
		return report, err
	}
	source, err := importer.Open(cmd.Context(), path)
	if err != nil {
		return report, err
	}
	// A check cannot see past a lost pack to the lines that borrow it, so the two take turns.
	for checked := false; ; checked = true {
		mended, err := mendLost(cmd, client, repo, source)
		givenUp, refusal := giveUpLog(cmd, client, repo)
		if checked && mended+givenUp == 0 {
			showReport(cmd.ErrOrStderr(), report)
			return report, errors.Join(err, refusal, fmt.Errorf("%s is still damaged; try another clone, or give up what "+
				"is lost by deleting those refs or force-pushing them", repo))
		}
		if report, err = followCheck(cmd, repo); err != nil || report.OK {
			return report, err
		}
	}
}

// mendsAtOnce is how many lines that no other borrows are mended at a time.
const mendsAtOnce = 8

// mendLost mends what it can of the lines that are known to have lost packs, and returns how many those were.
func mendLost(cmd *cobra.Command, client *api.Client, repo string, source *importer.Source) (mended int, failure error) {
	var mu sync.Mutex
	mend := func(l api.LostLine) {
		path := repoPath(repo, "/lost/"+l.Line+"/"+(&url.URL{Path: l.Ref}).EscapedPath())
		err := mendLine(cmd.Context(), client, path, source)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil:
			mended++
			fmt.Fprintf(cmd.ErrOrStderr(), "mended the history of %s\n", l.Ref)
		case l.Former: // It matters only if a ref borrows it, and a check will then say so.
			fmt.Fprintf(cmd.ErrOrStderr(), "an earlier history of %s: %v\n", l.Ref, err)
		default:
			failure = errors.Join(failure, fmt.Errorf("%s: %w", l.Ref, err))
		}
	}
	// A mend may be the first to find that some other line has lost a pack, and the rest may be waiting for that one.
	var lost api.Lost
	tried := map[string]bool{}
	for before := -1; len(tried) > before; {
		if err := client.Do(cmd.Context(), http.MethodGet, repoPath(repo, "/lost"), nil, &lost); err != nil {
			return mended, errors.Join(failure, err)
		}
		before = len(tried)
		for _, l := range lost.Lines {
			if l.Borrowed && !tried[l.Line] {
				tried[l.Line] = true
				mend(l)
			}
		}
	}
	var mends errgroup.Group
	mends.SetLimit(mendsAtOnce)
	for _, l := range lost.Lines {
		if !tried[l.Line] {
			mends.Go(func() error {
				mend(l)
				return nil
			})
		}
	}
	_ = mends.Wait()
	return mended, failure
}

// giveUpLog gives up the lost packs of the ref log, and returns how many those were.
func giveUpLog(cmd *cobra.Command, client *api.Client, repo string) (int, error) {
	var given api.GivenUp
	if err := client.Do(cmd.Context(), http.MethodDelete, repoPath(repo, "/lost/log"), nil, &given); err != nil {
		return 0, err
	}
	for _, upTo := range given.UpTo {
		fmt.Fprintf(cmd.ErrOrStderr(), "gave up a lost part of the ref log, with some entries from before %s\n",
			upTo.UTC().Format(time.RFC3339))
	}
	if given.Refusal != "" {
		return len(given.UpTo), errors.New(given.Refusal)
	}
	return len(given.UpTo), nil
}

// maxMendTries is how often a line is tried while packs keep being moved or lost under it.
const maxMendTries = 4

// mendLine does not leave an overtaken mend for the next round, since the lines that follow may rest on this one.
func mendLine(ctx context.Context, client *api.Client, path string, source *importer.Source) error {
	for try := 1; ; try++ {
		err := mendGaps(ctx, client, path, source)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Status != http.StatusConflict || try == maxMendTries {
			return err
		}
	}
}

func mendGaps(ctx context.Context, client *api.Client, path string, source *importer.Source) error {
	for done := (api.Mended{More: true}); done.More; {
		var wanted api.Wanted
		if err := client.Do(ctx, http.MethodGet, path, nil, &wanted); err != nil {
			return err
		}
		err := source.Pack(ctx, wanted.Wants, wanted.Extras, wanted.Haves, func(pack io.Reader) error {
			return client.Do(ctx, http.MethodPut, path, pack, &done)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
