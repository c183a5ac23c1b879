package line

import (
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/store/packstore"
)

// ErrLost means that some history is in a pack of which no sound copy is left.
var ErrLost = errors.New("the server has lost part of this history")

// Intact fails with ErrLost if the prefix up to p has a pack that is known to be lost.
func (l *Line) Intact(p Position) error {
	for _, k := range l.Packs {
		if k.Lost && k.After < p {
			return fmt.Errorf("%w: pack %s of %s", ErrLost, k.Name, l.Ref)
		}
	}
	return nil
}

// FirstLost returns the line's first run of lost packs, or nil.
func (l *Line) FirstLost() []Pack {
	first := slices.IndexFunc(l.Packs, func(k Pack) bool { return k.Lost })
	if first < 0 {
		return nil
	}
	end := first + 1
	for end < len(l.Packs) && l.Packs[end].Lost {
		end++
	}
	return l.Packs[first:end]
}

// Refill returns the line with a new pack for the positions after after, up to last, and the lost packs that it no longer
// names. It reports false unless they are all lost, and a pack begins at the first.
//
// If they end within a lost pack, that stays for the rest of its positions, since it may come back. It then holds more
// than its line says, and is cut to size before its mark comes off.
func (l *Line) Refill(with packstore.Location, after, last Position) (_ *Line, replaced []Pack, ok bool) {
	first, end := l.PackAt(after+1), l.PackAt(last)+1
	isSound := func(k Pack) bool { return !k.Lost }
	fits := after < last && last <= l.Len()
	if !fits || l.Packs[first].After != after {
		return nil, nil, false
	}
	next, packs := *l, []Pack{{Location: with, After: after, Last: last}}
	replaced = l.Packs[first:end]
	if slices.ContainsFunc(replaced, isSound) {
		return nil, nil, false
	}
	if rest := l.Packs[end-1]; rest.Last > last {
		rest.After = last
		packs, replaced = append(packs, rest), replaced[:len(replaced)-1]
	}
	next.Packs = slices.Concat(l.Packs[:first], packs, l.Packs[end:])
	return &next, replaced, true
}

// Awaited returns the parts that should have their copies. It leaves out a lost pack that is hidden, and all that follow,
// since nothing can come to rest on those.
func (l *Line) Awaited() []Pack {
	if i := slices.IndexFunc(l.Packs, func(k Pack) bool { return k.Lost && k.After >= l.Visible() }); i >= 0 {
		return partsOf(l.Packs[:i])
	}
	return l.Parts()
}

// Newest returns the line with only the packs after the last that is lost, or in the bucket if that is to be
// avoided too. It is good for choosing a compaction that can be done, and for nothing else.
func (l *Line) Newest(avoidBucket bool) *Line {
	for i, k := range slices.Backward(l.Packs) {
		isAvoided := avoidBucket && k.InBucket()
		if k.Lost || isAvoided {
			newest := *l
			newest.Packs = l.Packs[i+1:]
			return &newest
		}
	}
	return l
}
