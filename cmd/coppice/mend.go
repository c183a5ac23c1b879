package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/backup"
	"coppice.dev/coppice/internal/client/importer"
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
files in Git LFS and the ref log. Any part of the log that is still lost is given up.
It ends by checking the repository as ` + "`coppice fsck`" + ` does, and fails unless that passes.
Run it again to resume after an interruption.`,
		Args: cobra.ExactArgs(2),
	}
	id := cmd.Flags().String("backup", "", "the `id` or number of an older backup")
	return printing(cmd, func(args []string) (fsck.Report, error) { return runMend(cmd, args[0], args[1], *id) }, showReport)
}

// mender mends what it can of all that is known to be lost, and says of how many things.
type mender func() (mended int, failure error)

// errUnusable marks the failure of a source as a whole, as opposed to its lack of something.
var errUnusable = errors.New("mending from the backup has stopped")

func openMender(cmd *cobra.Command, client *api.Client, repo, where, id string) (mender, error) {
	if id == "" && !backup.IsStore(where) {
		source, err := importer.Open(cmd.Context(), where)
		if err != nil {
			return nil, fmt.Errorf("there is no backup in %s, and %w", where, err)
		}
		return func() (int, error) { return mendLost(cmd, client, repo, source) }, nil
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
		return done.Patches, err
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
		if errors.Is(err, errUnusable) { // It may yet give back the ref log.
			return report, err
		}
		givenUp, refusal := giveUpLog(cmd, client, repo)
		stuck, failure := checked && mended+givenUp == 0, errors.Join(err, refusal)
		// Since the last check, another mend may have ended, or a lost pack may have come back.
		if !stuck || report.LostPacks > 0 {
			if report, err = followCheck(cmd, repo); err != nil {
				return report, err
			}
		}
		if report.OK {
			return report, client.Do(cmd.Context(), http.MethodDelete, repoPath(repo, "/lost"), nil, &struct{}{})
		} else if stuck {
			showReport(cmd.ErrOrStderr(), report)
			return report, errors.Join(failure, fmt.Errorf("%s is still damaged; try a clone that has what is missing, or give up what "+
				"is lost by deleting those refs or force-pushing them", repo))
		}
	}
}

// mendsAtOnce is how many lines of one rank are mended at a time.
const mendsAtOnce = 8

// mendLost mends what it can of the lines that are known to have lost packs, and returns how many those were.
func mendLost(cmd *cobra.Command, client *api.Client, repo string, source *importer.Source) (mended int, failure error) {
	r := &mendRound{cmd: cmd, client: client, repo: repo, source: source}
	var todo []api.LostLine
	tried, stale := map[string]bool{}, true
	for stale || len(todo) > 0 {
		peers := todo // those of the lowest rank
		if end := slices.IndexFunc(todo, func(l api.LostLine) bool { return l.Rank != todo[0].Rank }); end >= 0 {
			peers = todo[:end]
		}
		switch alone := slices.IndexFunc(peers, func(l api.LostLine) bool { return l.Borrowed && !l.Salvage }); {
		case alone >= 0:
			// This may be the first to find that some other line has lost a pack, and it decides what becomes of its borrowers.
			r.mend(peers[alone])
			tried[peers[alone].Line], stale = true, true
		case stale:
			var lost api.Lost
			if err := client.Do(cmd.Context(), http.MethodGet, repoPath(repo, "/lost"), nil, &lost); err != nil {
				return r.mended, errors.Join(r.failure, err)
			}
			todo, stale = lost.Lines, false
		default:
			var mends errgroup.Group
			mends.SetLimit(mendsAtOnce)
			for _, l := range peers {
				tried[l.Line] = true
				mends.Go(func() error {
					r.mend(l)
					return nil
				})
			}
			_ = mends.Wait()
		}
		todo = slices.DeleteFunc(todo, func(l api.LostLine) bool { return tried[l.Line] })
	}
	if r.mended > 0 { // Other nodes may still have copies of the damaged records.
		wait.For(cmd.Context(), refdb.CopyTTL)
	}
	return r.mended, r.failure
}

// mendRound is one try at each line.
type mendRound struct {
	cmd    *cobra.Command
	client *api.Client
	repo   string
	source *importer.Source

	mu      sync.Mutex
	mended  int
	failure error
	// postponed is why a former line that refs borrow may yet be mended in place. They are not salvaged until it has been tried.
	postponed atomic.Pointer[api.Error]
}

// mend mends a line in place or, if the server cannot do that, salvages its ref.
func (r *mendRound) mend(l api.LostLine) {
	send := func(how string) error {
		path := repoPath(r.repo, how+l.Line+"/"+(&url.URL{Path: l.Ref}).EscapedPath())
		return mendLine(r.cmd.Context(), r.client, path, r.source)
	}
	var err error
	if !l.Salvage {
		err = send("/lost/")
	}
	refusal, refused := errors.AsType[*api.Error](err)
	switch {
	case refused && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusServiceUnavailable):
		if l.Former && l.Borrowed {
			r.postponed.Store(refusal)
		}
	case l.Former, !refused && !l.Salvage:
	case r.postponed.Load() != nil:
		err = r.postponed.Load()
	default:
		err = send("/salvage/")
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.mended++
		fmt.Fprintf(r.cmd.ErrOrStderr(), "mended the history of %s\n", l.Ref)
	case l.Former: // It matters only if a ref borrows it, and cannot be salvaged.
		fmt.Fprintf(r.cmd.ErrOrStderr(), "an earlier history of %s: %v\n", l.Ref, err)
	default:
		r.failure = errors.Join(r.failure, fmt.Errorf("%s: %w", l.Ref, err))
	}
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
