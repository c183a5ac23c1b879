package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/backup"
	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

func mendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mend REPO SOURCE",
		Short: "Put back lost packs, from a backup or a clone",
		Long: `Put back lost packs. SOURCE is the folder or the bucket of some backups, or else a clone on this machine.

Only what was lost is sent, and no ref moves, so SOURCE need not be up to date. If no one source has all
that was lost, run this with each, and with the backup first: it is much the quicker, and also has the
files in Git LFS and the ref log. Any lost part of the log that SOURCE is found to lack is given up.
It ends by checking the repository as ` + "`coppice fsck`" + ` does, and fails unless that passes.
Run it again to resume after an interruption.`,
		Args: cobra.ExactArgs(2),
	}
	id := cmd.Flags().String("backup", "", "the `id` or number of an older backup")
	return printing(cmd, func(args []string) (fsck.Report, error) { return runMend(cmd, args[0], args[1], *id) }, showReport)
}

// mender mends what it can of all that is known to be lost, gives up the part of the ref log that its source
// has been found to lack, and says how many things it dealt with.
type mender func() (mended int, failure error)

// errUnusable marks the failure of a source as a whole, as opposed to its lack of something.
var errUnusable = errors.New("mending from the backup has stopped")

func openMender(cmd *cobra.Command, client *api.Client, repo, where, id string) (mender, error) {
	if id == "" && !backup.IsStore(where) {
		source, err := importer.Open(cmd.Context(), where)
		if err != nil {
			return nil, fmt.Errorf("there is no backup in %s, and %w", where, err)
		}
		return func() (int, error) {
			mended, err := mendLost(cmd, client, repo, source, presentHistories)
			earlier, lacking := mendLost(cmd, client, repo, source, earlierHistories)
			if lacking != nil {
				lacking = fmt.Errorf("some refs that were lately deleted or forced cannot be restored:\n%w", lacking)
			}
			givenUp, refusal := giveUpLog(cmd, client, repo, http.MethodDelete, nil) // No clone has any of the log.
			return mended + earlier + givenUp, errors.Join(err, lacking, refusal)
		}, nil
	}
	store, err := backup.OpenStore(cmd.Context(), where)
	return func() (int, error) {
		job := &backup.Job{Cluster: client, Repo: repo, Store: store}
		stop := showProgress(cmd.ErrOrStderr(), job)
		done, err := job.Mend(cmd.Context(), id)
		stop(err == nil && done.Patches > 0)
		if err != nil {
			return 0, fmt.Errorf("%w, and what it did is kept: %w", errUnusable, err)
		}
		if done.Patches > 0 { // Other nodes may still have copies of the damaged records.
			wait.For(cmd.Context(), refdb.CopyTTL)
		}
		if more := done.Unmet - len(done.Lacking); more > 0 {
			done.Lacking = append(done.Lacking, fmt.Sprintf("and it lacks %d more", more))
		}
		if done.Unmet > 0 {
			err = errors.New(strings.Join(done.Lacking, "\n"))
		}
		if err != nil && done.Foreign {
			err = fmt.Errorf("%w: %w", errUnusable, err)
		}
		mended := done.Patches
		for packs := range slices.Chunk(done.Exhausted, logPacksPerCall) {
			givenUp, refusal := giveUpLog(cmd, client, repo, http.MethodPost, api.LogPacks{Packs: packs})
			mended, err = mended+givenUp, errors.Join(err, refusal)
		}
		return mended, err
	}, err
}

func runMend(cmd *cobra.Command, repo, where, id string) (report fsck.Report, _ error) {
	client, err := dial()
	if err != nil {
		return report, err
	}
	mend, err := openMender(cmd, client, repo, where, id)
	if err != nil {
		return report, err
	}
	// A check cannot see past a lost pack to the lines that borrow it, so the two take turns.
	for checked := false; ; checked = true {
		mended, err := mend()
		if errors.Is(err, errUnusable) {
			return report, err
		}
		stuck, failure := checked && mended == 0, err
		// Since the last check, another mend may have ended, or a lost pack may have come back.
		if !stuck || report.LostPacks > 0 {
			if report, err = followCheck(cmd, repo); err != nil {
				return report, err
			}
		}
		if report.OK && (stuck || report.LostFormerPacks == 0) {
			if failure != nil && stuck { // No ref needs what is left.
				fmt.Fprintln(cmd.ErrOrStderr(), failure)
			}
			return report, api.Persist(func() error {
				return client.Do(cmd.Context(), http.MethodDelete, repoPath(repo, "/lost"), nil, &struct{}{})
			})
		} else if stuck || report.LostPacks+report.LostFormerPacks == 0 { // Another round would read every ref for nothing.
			showReport(cmd.ErrOrStderr(), report)
			return report, errors.Join(failure, fmt.Errorf("%s is still damaged; try a clone that has what is missing, or give up what "+
				"is lost by deleting those refs or force-pushing them", repo))
		}
	}
}

const (
	// salvagesAtOnce is how many refs of one rank are salvaged at a time.
	salvagesAtOnce = 16
	// maxFailuresTold bounds the refs whose failures are reported (I7).
	maxFailuresTold = 100
	// logPacksPerCall keeps a list of packs well within the size of a request.
	logPacksPerCall = 512
)

// histories says which to salvage: the query that lists them, and what to call each.
type histories struct{ query, name string }

var (
	presentHistories = histories{"", "the history"}
	earlierHistories = histories{"restorable=true&", "an earlier history"}
)

// mendLost salvages what it can of the histories that are known to rest on lost packs, and returns how many those were.
func mendLost(cmd *cobra.Command, client *api.Client, repo string, source *importer.Source, which histories) (mended int, _ error) {
	var mu sync.Mutex
	var failures []error
	salvageOne := func(l api.LostLine) {
		err := salvage(cmd.Context(), client, repoPath(repo, "/salvage/"+l.Line+"/"+(&url.URL{Path: l.Ref}).EscapedPath()), source)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			mended++
			fmt.Fprintf(cmd.ErrOrStderr(), "mended %s of %s\n", which.name, l.Ref)
		} else if len(failures) < maxFailuresTold {
			failures = append(failures, fmt.Errorf("%s: %w", l.Ref, err))
		}
	}
	for after, more := "", true; more; {
		var lost api.Lost
		if err := client.Do(cmd.Context(), http.MethodGet, repoPath(repo, "/lost?"+which.query+"after="+url.QueryEscape(after)), nil, &lost); err != nil {
			failures = append(failures, err)
		}
		inTurn(lost.Lines, salvageOne)
		after, more = lost.Next, lost.Next != ""
	}
	if mended > 0 { // Other nodes may still have copies of the damaged records.
		wait.For(cmd.Context(), refdb.CopyTTL)
	}
	return mended, errors.Join(failures...)
}

// inTurn takes the first line alone, since that may be trunk's, and then those of each rank side by side.
func inTurn(lines []api.LostLine, salvage func(api.LostLine)) {
	var peers errgroup.Group
	peers.SetLimit(salvagesAtOnce)
	for i, l := range lines {
		peers.Go(func() error { salvage(l); return nil })
		endsRank := i+1 == len(lines) || lines[i+1].Rank != l.Rank
		if endsRank || i == 0 {
			_ = peers.Wait()
		}
	}
}

// giveUpLog gives up lost packs of the ref log, all or some, and returns how many those were.
func giveUpLog(cmd *cobra.Command, client *api.Client, repo, method string, which any) (int, error) {
	var given api.GivenUp
	giveUp := func() error { return client.Do(cmd.Context(), method, repoPath(repo, "/lost/log"), which, &given) }
	if err := api.Persist(giveUp); err != nil {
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

// maxSalvageTries is how often a ref is tried while packs keep being moved or lost under it.
const maxSalvageTries = 4

// salvage does not leave an overtaken try for the next round, since the refs that follow may rest on this one.
func salvage(ctx context.Context, client *api.Client, path string, source *importer.Source) error {
	for try := 1; ; try++ {
		err := api.Persist(func() error { return salvageOnce(ctx, client, path, source) })
		if !hasStatus(err, http.StatusConflict) || try == maxSalvageTries {
			return err
		}
	}
}

// salvageOnce sends only the lost commits, unless the server turns out to need its extras too.
func salvageOnce(ctx context.Context, client *api.Client, path string, source *importer.Source) (err error) {
	var wanted api.Wanted
	if err := client.Do(ctx, http.MethodGet, path, nil, &wanted); err != nil {
		return err
	}
	send := func(pack io.Reader) error { return client.Do(ctx, http.MethodPut, path, pack, &api.Mended{}) }
	if len(wanted.Wants) > 0 {
		err = source.Pack(ctx, wanted.Wants, nil, wanted.Haves, send)
	} else { // Most refs merely rest on the loss, and to run Git for each would take longest.
		var empty bytes.Buffer
		_ = packfile.NewWriter(source.Format, &empty, 0).Close() // A Buffer does not fail.
		err = send(&empty)
	}
	if hasStatus(err, http.StatusUnprocessableEntity) {
		err = source.Pack(ctx, wanted.Wants, wanted.Extras, wanted.Haves, send)
	}
	return err
}

func hasStatus(err error, status int) bool {
	answer, answered := errors.AsType[*api.Error](err)
	return answered && answer.Status == status
}
