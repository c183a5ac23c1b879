package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
)

const (
	reposAtOnce = 16
	// squashesWithin bounds the search of squashes. It reads packs, which may be lost, and no status is worth keeping pushes out for.
	squashesWithin = 30 * time.Second
)

// Changes migrates the changes that one repository's merge queues have, in a cluster or from a backup. No queue may be running.
type Changes struct {
	Store   *objectdb.Store
	Catalog checks.Catalog
	Repo    *cluster.Repo
	// Permit may be nil.
	Permit refdb.Permit
}

func eachRepo(ctx context.Context, stores Stores, work func(context.Context, Changes) error) error {
	working, ctx := errgroup.WithContext(ctx)
	working.SetLimit(reposAtOnce)
	for repo := range stores.Catalog.State().Repos.All() {
		if !repo.Is(cluster.Purging) {
			working.Go(func() error { return work(ctx, Changes{Store: stores.ObjectDB, Catalog: stores.Catalog, Repo: repo}) })
		}
	}
	return working.Wait()
}

func holdUnvouched(ctx context.Context, stores Stores) error {
	return eachRepo(ctx, stores, func(ctx context.Context, changes Changes) error {
		if !changes.Repo.PredatesFormat4() { // Release 0.3 has neither served nor restored it.
			return nil
		}
		_, err := changes.Hold(ctx, true)
		return err
	})
}

func examineChanges(ctx context.Context, stores Stores) error {
	until := time.Now().Add(squashesWithin)
	return eachRepo(ctx, stores, func(ctx context.Context, changes Changes) error { return changes.examineUntil(ctx, until) })
}

// Hold keeps each waiting change from landing if release 0.3 has lost what would show its credential to be sound. To drop it
// would lose a change that most likely is. mayBeOurs says that this cluster may have revoked a restored change's credential
// while that left no epitaph. Hold returns a line on each change that is held.
func (m Changes) Hold(ctx context.Context, mayBeOurs bool) (held []string, _ error) {
	changes, err := checks.AllWaiting(ctx, m.Store.RefDB, m.Repo.ID)
	if err != nil {
		return nil, err
	}
	checks.Rebind(changes, m.Repo, m.Catalog) // One that can be bound ends with its record.
	for _, c := range changes {
		if doubt := m.doubtOf(c, mayBeOurs); c.Held == "" && doubt != "" {
			c.Held = fmt.Sprintf("%s; to let it land, fetch %s and run: git push %s", doubt, c.Ref, pushArguments(c))
			if err := m.queue(c.Branch).Admit(ctx, c); err != nil {
				return nil, err
			}
		}
		if c.Held != "" {
			slog.Warn("a change is held until it is pushed again", "repo", m.Repo.Title(), "commit", c.Commit, "reason", c.Held)
			held = append(held, fmt.Sprintf("the change %s is held: %s", c.Commit, c.Held))
		}
	}
	return held, nil
}

func (m Changes) doubtOf(c *checks.Change, mayBeOurs bool) string {
	record := m.Catalog.Credential(c.Credential.ID)
	if record == nil {
		isLoose := c.RestoredFrom != m.Repo.RestoredFrom
		if mayBeOurs && isLoose && !c.Credential.HasEpitaph(m.Catalog) {
			return "its credential is gone, and release 0.3 did not record whether that was revoked"
		}
		return ""
	}
	restsOnIssuersKey := record.Trust != nil && record.Trust.Keys == nil
	if savedByRelease3 := c.Cluster == ""; savedByRelease3 && restsOnIssuersKey && !c.Credential.HasSigner() {
		return "release 0.3 did not record which key signed its token, and the issuer may have withdrawn that"
	}
	return ""
}

func pushArguments(c *checks.Change) string {
	arguments := fmt.Sprintf("origin %s:refs/for/%s", c.Commit, strings.TrimPrefix(c.Branch, "refs/heads/"))
	if option := mergequeue.Style(c.Style).Option(); option != "" {
		return "-o " + option + " " + arguments
	}
	return arguments
}

// Examine corrects the changes that landed beneath a squash unnoticed. What is not done in squashesWithin is left to the queues' rounds.
func (m Changes) Examine(ctx context.Context) error {
	return m.examineUntil(ctx, time.Now().Add(squashesWithin))
}

func (m Changes) examineUntil(ctx context.Context, until time.Time) error {
	searching, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	lander := mergequeue.New(mergequeue.Config{Store: m.Store, Pusher: push.New(m.Store, push.Config{})})
	branches, err := checks.Branches(ctx, m.Store.RefDB, m.Repo.ID)
	for _, branch := range branches {
		if lander.FindOverlooked(searching, m.Repo, m.queue(branch)) != nil {
			err = errors.Join(err, m.queue(branch).SetMayOverlook(ctx, true))
		}
	}
	return err
}

func (m Changes) queue(branch string) *checks.Queue {
	return &checks.Queue{DB: m.Store.RefDB, Repo: m.Repo.ID, Branch: branch, Permit: m.Permit}
}
