package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

const (
	meanAssetBytes = 1 << 20
	// A stream has two packs of assetPushBytes in memory: one that it sends, and the next.
	assetPushBytes = 256 << 20
	assetTries     = 10
)

// Places for assets.
const (
	OnTrunk    = "trunk"
	OnBranches = "branches"
	// Merged assets are pushed to branches, which trunk then merges. Trunk itself takes only one push at a time.
	Merged = "merged"
)

// Assets is history that is made of large files, which do not compress.
type Assets struct {
	Gigabytes float64
	// Streams are pushed side by side. Each has a branch, which it continues if it exists. From is the number of the first.
	Streams, From int
	Place         string
}

func (a Assets) check() error {
	switch {
	case !slices.Contains([]string{OnTrunk, OnBranches, Merged}, a.Place):
		return fmt.Errorf("--place must be %s, %s or %s", OnTrunk, OnBranches, Merged)
	case a.Streams < 1 || a.Streams > setupClients:
		return fmt.Errorf("--streams must be from 1 to %d", setupClients)
	case a.Place == OnTrunk && a.Streams > 1:
		return errors.New("trunk takes one stream; for more, use --place merged")
	case a.streamBytes() <= 0:
		return errors.New("--gigabytes must be above 0")
	}
	return nil
}

func (a Assets) streamBytes() int64 { return int64(a.Gigabytes * 1e9 / float64(a.Streams)) }

// AddAssets pushes the history of some assets. It needs no disk.
func AddAssets(ctx context.Context, config Config, a Assets) error {
	r, err := newRun(config)
	if err = errors.Join(err, a.check()); err != nil {
		return err
	}
	if err := r.cloneTrunk(); err != nil {
		return fmt.Errorf("cloning trunk: %w", err)
	}
	tips := make([]synth.Root, a.Streams)
	err = inParallel(ctx, a.Streams, func(i int) (err error) {
		asset := fmt.Sprintf("asset-%d", a.From+i)
		branch := asset
		if a.Place == OnTrunk {
			branch = trunkName
		}
		tips[i], err = r.streamAsset(ctx, branch, asset, a.streamBytes())
		return err
	})
	if err != nil || a.Place != Merged {
		return err
	}
	return r.insist(ctx, func() error { return r.mergeIntoTrunk(tips) })
}

// streamAsset adds so many bytes to a branch. It makes each pack while it sends the one before.
func (r *run) streamAsset(ctx context.Context, branch, asset string, bytes int64) (synth.Root, error) {
	tip, err := r.fetchRoot(branch)
	sent := make(chan error, 1)
	sent <- err
	pack, spare, began := new(synth.Pack), new(synth.Pack), time.Now()
	for made := int64(0); made < bytes; pack, spare = spare, pack {
		pack.Reset()
		old := tip.Head
		for end := min(made+assetPushBytes, bytes); made < end; {
			size := min(1+rand.Int64N(2*meanAssetBytes), end-made)
			tip, made = tip.ReplaceAsset(asset, int(size), newChange(true), pack), made+size
		}
		sealed, update := pack.Seal(), protocol.Update{Ref: "refs/heads/" + branch, Old: old, New: tip.Head}
		if err := <-sent; err != nil {
			return tip, err
		}
		go func(megabytes int64) {
			err := r.insist(ctx, func() error { return r.pushSealed(r.name, sealed, update) })
			if err == nil {
				fmt.Fprintf(r.Progress, "%s: %d of %d MB, %.0f a second\n",
					branch, megabytes, bytes/1e6, float64(megabytes)/time.Since(began).Seconds())
			}
			sent <- err
		}(made / 1e6)
	}
	return tip, <-sent
}

func (r *run) mergeIntoTrunk(tips []synth.Root) error {
	old, err := r.fetchRoot(trunkName)
	if err != nil {
		return err
	}
	var pack synth.Pack
	tip := old.Merge(tips, newChange(true), &pack)
	for range 2 { // The load starts from the last two commits, which must be in a row.
		tip = tip.Merge(nil, newChange(true), &pack)
	}
	return r.pushUntimed(&pack, protocol.Update{Ref: trunkRef, Old: old.Head, New: tip.Head})
}

// fetchRoot returns the zero Root if there is no such branch.
func (r *run) fetchRoot(branch string) (synth.Root, error) {
	s := r.open(r.name, r.Token, untimed())
	defer s.Close()
	got, err := s.Fetch(remote.Fetch{Branch: branch, Depth: 1, Filter: "blob:none", NoTags: true})
	if err != nil || got.Tip.IsZero() {
		return synth.Root{}, err
	}
	objects, err := synth.Unpack(got.Pack, func(object.ID) synth.Object { return synth.Object{} })
	if err != nil {
		return synth.Root{}, err
	}
	return synth.RootOf(objects, got.Tip)
}

// insist repeats a step that fails, and says so each time. One failure should not end an hour of pushing.
func (r *run) insist(ctx context.Context, step func() error) error {
	for try := 1; ctx.Err() == nil; try++ {
		err := step()
		if err == nil || try == assetTries {
			return err
		}
		fmt.Fprintf(r.Progress, "trying again: %v\n", err)
	}
	return ctx.Err()
}
