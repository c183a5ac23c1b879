package refdb

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
)

// StandIns returns the pins that keep what a line's packs in the bucket were made from.
func (db *DB) StandIns(ctx context.Context, repo cluster.RepoID, name line.Name) (pins []*Record, _ error) {
	for r, err := range db.Pins(ctx, repo, name.Ref) {
		if err != nil {
			return nil, err
		}
		if r.Successor != nil && r.Successor.Line == name.ID {
			pins = append(pins, r)
		}
	}
	return pins, nil
}

// RelocateStandIns is Relocate for the packs of a line's StandIns. It reports which of the relocations are done, even if it fails.
func (db *DB) RelocateStandIns(ctx context.Context, name line.Name, relocations ...Relocation) (done []bool, _ error) {
	done = make([]bool, len(relocations))
	pins, err := db.StandIns(ctx, relocations[0].Pack.Name.Repo, name)
	for _, pin := range pins {
		packs, changed := &line.Line{}, false
		for _, at := range pin.Packs {
			packs.Packs = append(packs.Packs, line.Pack{Location: at})
		}
		for _, rel := range relocations {
			if next, ok := packs.Relocate(rel.Pack.Location, rel.To); ok {
				packs, changed = next, true
			}
		}
		if changed {
			for i, k := range packs.Packs {
				pin.Packs[i] = k.Location
			}
			if _, err := db.replace(ctx, *pin); err != nil {
				return done, err
			}
		}
		for i, rel := range relocations {
			done[i] = done[i] || rel.Done(packs)
		}
	}
	return done, err
}

// DismissStandIns leaves a pin's packs to slow readers alone, if the pin is still as it was read.
func (db *DB) DismissStandIns(ctx context.Context, pin *Record) error {
	next := *pin
	next.Successor = nil
	_, err := db.replace(ctx, next)
	return err
}
