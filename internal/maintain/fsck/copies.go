package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

// What may be wrong with a node that should hold a pack.
var (
	errSilent  = errors.New("does not answer")
	errNone    = errors.New("has none")
	errDamaged = errors.New("has a damaged one")
)

// checkCopies checks the packs that a verification has yet to reach, side by side.
func (k *check) checkCopies(ctx context.Context, l *line.Line, p *verification) error {
	packs := l.Packs[l.PackAt(p.upTo+1):]
	errs := make([]error, len(packs))
	var checking panics.WaitGroup
	for i, pack := range packs {
		if !p.packs[pack.Name] {
			k.reading <- struct{}{}
			checking.Go(func() {
				defer func() { <-k.reading }()
				defer panics.Catch(&errs[i])
				errs[i] = k.checkPack(ctx, l.Name, pack)
			})
		}
	}
	checking.Wait()
	failure := cmp.Or(errs...)
	for i, pack := range packs {
		p.packs[pack.Name] = errs[i] == nil
		if failure != nil {
			k.settled.Store(pack.Name, true)
		}
	}
	return failure
}

// copies is what was found of a pack, which is as well kept as the worst of its extents.
type copies struct {
	sound, zones int
	faults       []string
}

// errPackLost is a pack that has been marked so.
var errPackLost = errors.New("is lost")

// findCopies checks each copy of a pack, and has its record say whether it is lost. It leaves a small one at hand for its verification.
func (k *check) findCopies(ctx context.Context, name line.Name, pack line.Pack) (copies, error) {
	state, at, found := k.catalog.State(), pack.Location, copies{sound: math.MaxInt, zones: math.MaxInt}
	var mu sync.Mutex
	var parts panics.Group
	parts.SetLimit(partsAtOnce)
	for part := range at.Parts {
		found.zones = min(found.zones, state.Zones(part.Resolve(state).Nodes))
		parts.Go(func() error {
			sound, faults, err := k.verifyWhereItIs(ctx, name, part)
			mu.Lock()
			defer mu.Unlock()
			if sound < found.sound {
				found.sound, found.faults = sound, faults
			}
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		return found, err
	}
	// With no sound copy it is in the bucket, or the good blocks of damaged ones may still add up to a whole.
	var outcome error
	if found.sound == 0 || at.Size <= maxFreshPackBytes {
		outcome = k.readBack(ctx, pack, len(found.faults) == 0)
	}
	switch lost, err := k.store.NoteReadBack(ctx, name, pack, outcome); {
	case lost:
		return found, fmt.Errorf("pack %s %w, and cannot be read: %s", at.Name, errPackLost, outcome.Error())
	case errors.Is(err, refdb.ErrOutdated), errors.Is(err, refdb.ErrNoLine):
		return found, fmt.Errorf("pack %s has moved: %w", at.Name, packstore.ErrGone)
	case err != nil:
		return found, fmt.Errorf("pack %s cannot be read: %w", at.Name, err)
	}
	return found, nil
}

// checkPack counts a pack, and warns if it is short of copies.
func (k *check) checkPack(ctx context.Context, name line.Name, pack line.Pack) error {
	ref, at, state := name.Ref, pack.Location, k.catalog.State()
	found, err := k.findCopies(ctx, name, pack)
	if errors.Is(err, errPackLost) {
		k.tally.lostPacks.Add(1)
	}
	if err != nil {
		return err
	}
	sound, zones, faults := found.sound, found.zones, found.faults
	k.tally.packs.Add(1)
	k.tally.bytes.Add(at.Size)
	minZones := k.minZones.Of(state, (*cluster.State).MinZones)
	isRedundant := sound >= state.Replicas && zones >= minZones
	if at.InBucket() || isRedundant {
		return nil
	}
	if zones < minZones {
		faults = append(faults, fmt.Sprintf("its nodes are in %d zones, and should be in %d", zones, minZones))
	}
	summary := fmt.Sprintf("pack %s has %d sound copies of %d", at.Name, sound, state.Replicas)
	k.tally.shortPacks.Add(1)
	k.tally.warn(ref, strings.Join(append([]string{summary}, faults...), "; "))
	return nil
}

// readBack shares a call only if every copy has just been found sound, since a shared call is not hedged.
func (k *check) readBack(ctx context.Context, pack line.Pack, allSound bool) error {
	at := pack.Location
	if allSound && k.ReadSmall != nil {
		if blocks := k.ReadSmall(ctx, at); blocks != nil {
			k.packs.keep(at.Name, 0, blocks)
			return nil
		}
	}
	err := k.packs.readBack(ctx, at)
	for refused := time.Now(); errors.Is(err, packstore.ErrWithheld); err = k.packs.readBack(ctx, at) {
		if pack.Lost || time.Since(refused) >= withheldTimeout {
			return &packstore.NoCopyError{Name: at.Name, Cause: err}
		}
		if !wait.For(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return err
}

// verifyWhereItIs is verify for a part that the mover may have taken elsewhere since its record was read, or that may be on its
// way to a node that lags. Once one has been awaited in vain the report has a warning anyway, and no other is.
func (k *check) verifyWhereItIs(ctx context.Context, name line.Name, part packstore.Location) (sound int, faults []string, _ error) {
	const pause = 100 * time.Millisecond
	isMissing := func(fault string) bool { return strings.HasSuffix(fault, errNone.Error()) }
	began := time.Now()
	if part.Name.Epoch < k.epoch { // Packs from before the check share one wait, or it would wait out a whole repair.
		began = k.began
	}
	for {
		sound, faults = k.verify(ctx, part)
		patient := k.tally.shortPacks.Load() == 0 && time.Since(began) < k.MaxLag
		isEnough := part.OnShard() && sound >= k.catalog.State().Replicas // A former keeper is sent nothing.
		mayCome := patient && sound > 0 && !isEnough && slices.ContainsFunc(faults, isMissing)
		mayHaveMoved := len(faults) > 0 && nodes.Movable(part)
		if !mayHaveMoved && !mayCome {
			return sound, faults, nil
		}
		r, err := k.line(ctx, name)
		if err != nil && !errors.Is(err, refdb.ErrNoLine) {
			return 0, nil, err
		}
		var now packstore.Location
		if err == nil {
			now, _ = r.Line.Part(part.Name)
		}
		switch {
		case now.Name != part.Name:
			return 0, nil, fmt.Errorf("pack %s has left its line: %w", part.Name, packstore.ErrGone)
		case !now.Equal(part):
			part = now
		case !mayCome || !wait.For(ctx, pause):
			return sound, faults, nil
		}
	}
}

// verify has each node that should hold a pack read its copy, says what is wrong with which, and has damaged copies replaced.
func (k *check) verify(ctx context.Context, at packstore.Location) (sound int, faults []string) {
	at = at.Resolve(k.catalog.State())
	errs := make([]error, len(at.Nodes))
	var asking panics.WaitGroup
	for i, id := range at.Nodes {
		asking.Go(func() {
			defer panics.Catch(&errs[i])
			errs[i] = k.verifyOn(ctx, id, at)
		})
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
	for i, err := range errs {
		if sound > 0 && k.Replace != nil && errors.Is(err, errDamaged) {
			_ = k.Replace(ctx, at.Nodes[i], at) // If that fails, the next scan of its shard sees to it.
		}
	}
	return sound, faults
}

func (k *check) verifyOn(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if last, ok := k.silent.Load(id); ok && time.Since(last.(time.Time)) < outageTimeout {
		return errSilent
	}
	switch err := k.disks.Verify(ctx, id, at); {
	case err == nil:
		return nil
	case errors.Is(err, packstore.ErrGone):
		return errNone
	case errors.Is(err, packstore.ErrDamaged):
		return errDamaged
	case ctx.Err() == nil:
		k.silent.Store(id, time.Now()) // so that a hung node does not hold up every pack
	}
	return errSilent
}
