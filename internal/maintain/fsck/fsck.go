// Package fsck verifies a repository while it is in use. It changes nothing but damaged copies, the index and the marks on
// lost packs, and takes nothing from the gateway's cache of objects.
//
// Each line is verified once, however many refs rest on it: every entry is inflated and hashed, unless an exact
// copy has been, and every object that it links to is found within what its root needs. A tip is then closed (I1)
// if it is within its record's frontier, and that frontier includes the needs of all that it holds. Each copy of
// each pack is read back from its disk.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	objectCacheBytes = 128 << 20
	progressEvery    = time.Second
	// packsAtOnce leaves pushes half of the connections to a bucket. With no bucket there are maxPacksAtOnce, which share calls.
	packsAtOnce, maxPacksAtOnce = 128, 512
	// The extents of a pack lie on many nodes, so partsAtOnce of them are checked at a time.
	partsAtOnce = 8
	// A ref's check is mostly a few waits in a row, which are long on a busy cluster. Only some are for its packs.
	refsPerPack = 2
	// waitingStretches may be under way beside those that have a core. Each holds an object or two.
	waitingStretches = 96
)

// Each page of refs is twice the last, since one with fewer than are checked at once leaves the check waiting for the next.
const maxRefsPerPage = 1024

var firstRefsPerPage = limit.Of(refsPerPack*packsAtOnce, 3)

// Disks checks the copies that pack nodes hold. *nodes.Client is one.
type Disks interface {
	Verify(ctx context.Context, id cluster.NodeID, at packstore.Location) error
}

// Checker checks one repository at a time.
type Checker struct {
	// MaxLag is how long a copy that may still be on its way is awaited.
	MaxLag time.Duration
	// Replace, if set, is called to give a node a sound copy of a pack, in place of a damaged one. The check reports
	// the damage all the same. It leaves a missing copy to repair, which finds that unaided.
	Replace func(ctx context.Context, id cluster.NodeID, at packstore.Location) error
	// ReadSmall, if set, is tried before a pack is read back by itself.
	ReadSmall func(context.Context, packstore.Location) [][]byte

	store   *objectdb.Store
	disks   Disks
	catalog cluster.Catalog
	running chan struct{}
}

// New returns a Checker of what a store holds.
func New(store *objectdb.Store, disks Disks, catalog cluster.Catalog) *Checker {
	return &Checker{store: store, disks: disks, catalog: catalog, running: make(chan struct{}, 1)}
}

// check is one run of a Checker.
type check struct {
	*Checker
	repo    *cluster.Repo
	packs   *fresh
	objects *objectdb.Store
	proofs  *proofs
	tally   tally
	// began is when the check was asked for, and epoch the one that was then current.
	began time.Time
	epoch cluster.Epoch
	// verifications holds a *verification for each shared line, and silent each node that has failed to answer.
	verifications, silent sync.Map
	// marked holds a *sync.Once for each line that markLosses has come to. It passes over the packs in settled, which a
	// verification checked before it failed.
	marked, settled sync.Map
	// hashing bounds the cores that the check takes from pushes, verifying the stretches that are under way,
	// reading the packs that it reads back, and auditing its questions to the tables of commits.
	hashing, verifying, reading, auditing chan struct{}
	// window bounds the bytes that have been read back, and not yet verified, and work the large objects in hand.
	window, work *semaphore.Weighted
	minZones     cluster.Memo[int]
	// exhausted is set once an outage has outlasted the check's timeout.
	exhausted atomic.Bool
	// indexIsOut is set once the check has given up on the index.
	indexIsOut atomic.Bool
}

func (c *Checker) begin(repo *cluster.Repo) *check {
	packs, cores := newFresh(c.store.Packs), (cores.Count+1)/2
	return &check{
		Checker: c, repo: repo, packs: packs, proofs: newProofs(), began: time.Now(), epoch: c.catalog.State().Epoch,
		objects: objectdb.NewStore(c.store.RefDB, packs, objectCacheBytes),
		hashing: make(chan struct{}, cores), verifying: make(chan struct{}, cores+waitingStretches),
		reading: make(chan struct{}, readersFor(c.catalog.State())), window: semaphore.NewWeighted(windowBytes()),
		work: semaphore.NewWeighted(maxWorkBytes), auditing: make(chan struct{}, auditsAtOnce),
	}
}

// readersFor returns how many packs a check of this cluster reads at once.
func readersFor(state *cluster.State) int {
	if state.Bucket != "" {
		return packsAtOnce
	}
	return maxPacksAtOnce
}

// Check returns what it found in a repository. Meanwhile it calls progress about once a second.
func (c *Checker) Check(ctx context.Context, repo *cluster.Repo, progress func(Report)) Report {
	return c.begin(repo).follow(ctx, progress)
}

func (k *check) follow(ctx context.Context, progress func(Report)) Report {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := panics.Guard(func() error { return k.run(ctx) }); err != nil {
			k.tally.fail("", fmt.Errorf("the check did not finish: %w", err))
		}
		if k.tally.lostPacks.Load()+k.tally.lostFormerPacks.Load() > 0 {
			k.objects.RefDB.AwaitCopies(ctx) // From now on, no push that rests on them is acknowledged.
		}
	}()
	for {
		select {
		case <-done:
			return k.tally.report(true)
		case <-time.After(progressEvery):
			progress(k.tally.report(false))
		}
	}
}

// awaitMemory pays in advance, since a charge that failed midway would be reported as damage. Other work may be using
// the memory, which says nothing of the repository. So the check waits for that as it does for its turn.
func awaitMemory(ctx context.Context, bytes int64) (context.Context, error) {
	for {
		if paid, err := budget.Prepay(ctx, bytes); !errors.Is(err, admit.ErrOverloaded) {
			return paid, err
		}
		if !wait.For(ctx, progressEvery) {
			return ctx, ctx.Err()
		}
	}
}

func (k *check) run(ctx context.Context) error {
	select {
	case k.running <- struct{}{}:
		defer func() { <-k.running }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, err := awaitMemory(ctx, objectCacheBytes+freshBytes)
	if err != nil {
		return fmt.Errorf("this node has no memory for it just now: %w", err)
	}
	var refs panics.Group
	refs.SetLimit(refsPerPack * cap(k.reading))
	defer refs.Wait() //nolint:errcheck // each ref's failure is in the tally
	var beside panics.WaitGroup
	defer beside.Wait()
	beside.Go(func() { k.checkOwners(ctx) })
	var names refdb.Clashes
	for after, size := "", firstRefsPerPage; ; size = min(2*size, maxRefsPerPage) {
		page, err := k.page(ctx, after, size)
		if err != nil {
			return err
		}
		for _, tip := range page {
			if k.tally.failures.Load() >= maxFindings {
				return errors.New("there were too many failures to go on")
			}
			if with := names.Add(tip.Ref); with != "" {
				k.checkClash(ctx, with, tip.Ref)
			}
			refs.Go(func() error {
				if err := panics.Guard(func() error { k.checkRef(ctx, tip.Ref); return nil }); err != nil {
					k.tally.fail(tip.Ref, err)
				}
				return nil
			})
			after = tip.Ref
		}
		if len(page) < size {
			return cmp.Or(k.checkArchives(ctx, &refs), k.checkLFSFiles(ctx), k.checkFormerLines(ctx))
		}
	}
}

// checkOwners compares the shards' tables of owners and the owners' rows with the records. Each of the two reads every record,
// a page at a time, so on a busy cluster it mostly waits. Wrong tables would explain wrong rows.
func (k *check) checkOwners(ctx context.Context) {
	var rows panics.Group
	rows.Go(func() error {
		return k.retrying(ctx, func() error { return owners.Check(ctx, k.objects.RefDB, k.repo.ID) })
	})
	err := panics.Guard(func() error {
		return k.retrying(ctx, func() error { return k.objects.RefDB.CheckLabels(ctx, k.repo.ID, owners.Labels) })
	})
	if err = cmp.Or(err, rows.Wait()); err != nil && ctx.Err() == nil {
		k.tally.fail("", err)
	}
}

// checkArchives has a group check the copies of the packs that hold the ref log. There may be an archive for each slot.
func (k *check) checkArchives(ctx context.Context, group *panics.Group) error {
	var archives []*refdb.Record
	err := k.retrying(ctx, func() error {
		archives = nil
		for r, err := range k.objects.RefDB.Archives(ctx, k.repo.ID) {
			if err != nil {
				return err
			}
			if r.Kind == refdb.Archive && len(r.Line.Packs) > 0 {
				archives = append(archives, r)
			}
		}
		return nil
	})
	for _, r := range archives {
		group.Go(func() error {
			err := panics.Guard(func() error { return k.checkPacksOf(ctx, r) })
			isFault := err != nil && !errors.Is(err, errReclaimed)
			if isFault && ctx.Err() == nil {
				k.tally.fail(r.Ref(), fmt.Errorf("the ref log: %w", err))
			}
			return nil
		})
	}
	return cmp.Or(err, group.Wait(), ctx.Err())
}

// checkPacksOf checks the copies of a line whose packs hold no Git objects.
func (k *check) checkPacksOf(ctx context.Context, r *refdb.Record) error {
	checked := &verification{packs: map[packstore.Name]bool{}}
	return k.onLine(ctx, r, func(_ *objectdb.Reader, open *objectdb.Line) error { return k.checkCopies(ctx, open.Line, checked) })
}

func (k *check) page(ctx context.Context, after string, size int) (page []refdb.Tip, err error) {
	err = k.retrying(ctx, func() error {
		page = nil
		for tip, err := range k.objects.RefDB.List(ctx, refstore.Range{Repo: k.repo.ID, After: after, Limit: size}) {
			if err != nil {
				return err
			}
			page = append(page, tip)
		}
		return nil
	})
	return page, err
}

func (k *check) read(ctx context.Context, ref string) (r *refdb.Record, err error) {
	err = k.retrying(ctx, func() error {
		r, err = k.objects.RefDB.Read(ctx, k.repo.ID, ref)
		return err
	})
	return r, err
}

func (k *check) checkRef(ctx context.Context, ref string) {
	r, err := k.read(ctx, ref)
	if err == nil && r.Exists() {
		err = k.verifyRef(ctx, r)
	}
	k.tally.refs.Add(1)
	isFault := err != nil && !errors.Is(err, errReclaimed)
	if isFault && ctx.Err() == nil {
		k.tally.fail(ref, err)
	}
}

// checkClash fails only if the two refs existed at one moment, which a listing does not show.
func (k *check) checkClash(ctx context.Context, directory, ref string) {
	var seen [3]*refdb.Record
	for i, name := range [...]string{directory, ref, directory} {
		var err error
		if seen[i], err = k.read(ctx, name); err != nil || !seen[i].Exists() {
			return
		}
	}
	if seen[0].Line.ID == seen[2].Line.ID {
		k.tally.fail(ref, fmt.Errorf("%s exists too; delete one of them", directory))
	}
}
