package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

// blocksPerRead is how much of a pack is read back at a time.
const blocksPerRead = 32

var errSilent = errors.New("does not answer")

// checkCopies checks the packs that a proof has yet to reach.
func (k *check) checkCopies(ctx context.Context, l *line.Line, p *proof) error {
	for _, pack := range l.Packs[l.PackAt(p.upTo+1):] {
		if p.packs[pack.Name] {
			continue
		}
		sound, faults := k.verify(ctx, pack.Location)
		if sound == 0 {
			// It is in the bucket, or the good blocks of damaged copies may still add up to a whole.
			if err := k.readBack(ctx, pack.Location); err != nil {
				return fmt.Errorf("pack %s cannot be read: %w", pack.Name, err)
			}
		}
		p.packs[pack.Name] = true
		k.tally.packs.Add(1)
		k.tally.bytes.Add(pack.Size)
		state := k.catalog.State()
		if zones := state.Zones(pack.Nodes); !pack.InBucket() && (sound < state.Replicas || zones < state.MinZones()) {
			k.tally.shortPacks.Add(1)
			summary := fmt.Sprintf("pack %s has %d sound copies of %d", pack.Name, sound, state.Replicas)
			if zones < state.MinZones() {
				faults = append(faults, fmt.Sprintf("its nodes are in %d zones, and should be in %d", zones, state.MinZones()))
			}
			k.tally.warn(l.Ref, strings.Join(append([]string{summary}, faults...), "; "))
		}
	}
	return nil
}

// verify has each node that should hold a pack read its copy, and says what is wrong with which.
func (k *check) verify(ctx context.Context, at packstore.Location) (sound int, faults []string) {
	errs := make([]error, len(at.Nodes))
	var asking sync.WaitGroup
	for i, id := range at.Nodes {
		asking.Go(func() { errs[i] = k.verifyOn(ctx, id, at) })
	}
	asking.Wait()
	for i, err := range errs {
		if err == nil {
			sound++
			continue
		}
		node := k.catalog.State().Nodes[at.Nodes[i]]
		faults = append(faults, fmt.Sprintf("%s %v", cmp.Or(node.Name, "a former node"), err))
	}
	return sound, faults
}

func (k *check) verifyOn(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if last, ok := k.silent.Load(id); ok && time.Since(last.(time.Time)) < outagePatience {
		return errSilent
	}
	switch err := k.disks.Verify(ctx, id, at); {
	case err == nil:
		return nil
	case errors.Is(err, packstore.ErrGone):
		return errors.New("has none")
	case errors.Is(err, packstore.ErrDamaged):
		return errors.New("has a damaged one")
	case ctx.Err() == nil:
		k.silent.Store(id, time.Now()) // so that a hung node does not hold up every pack
	}
	return errSilent
}

func (k *check) readBack(ctx context.Context, at packstore.Location) error {
	ctx = packstore.Uncached(ctx)
	for first := int64(0); first < at.Blocks(); first += blocksPerRead {
		if _, err := k.history.Packs.ReadBlocks(ctx, at, first, int(min(blocksPerRead, at.Blocks()-first))); err != nil {
			return err
		}
	}
	return nil
}
