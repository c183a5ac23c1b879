package fetch

import (
	"context"
	"maps"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
)

// A walk must know what it has sent: no object may go twice, and a delta may rest only on what the client will
// have (I6). Most of what it sends is whole positions, and a line's index leads from an id to its position. So a
// long walk forgets those ids, keeps a bit for each position, and looks an id up when it needs it again. Its
// memory then depends on the size of the client's checkout, and not on how far behind that is.

// maxRememberedIDs is how many ids one line adds to a picker's fates before they are forgotten.
var maxRememberedIDs = limit.Of(1<<18, 6)

// memory is what a picker needs to forget and recall.
type memory struct {
	// recent are the positions of one line that have been sent since fates had baseline ids.
	line     *objectdb.Line
	recent   []line.Position
	baseline int
	// forgotten has an item for each line that has had ids forgotten. Those in recalled are in fates again.
	forgotten []*sentPositions
	recalled  []object.ID
}

// sentPositions has a bit set for each position of a line whose entries were all sent, or omitted by the filter.
type sentPositions struct {
	line *objectdb.Line
	bits []uint64
	// last is the highest that is set. The rest of the line may be no one's history, and lost.
	last line.Position
}

func (s *sentPositions) add(at line.Position) {
	s.bits[at/64] |= 1 << (at % 64)
	s.last = max(s.last, at)
}

func (s *sentPositions) has(at line.Position) bool { return s.bits[at/64]&(1<<(at%64)) != 0 }

// of returns the forgotten positions of the line that is being sent.
func (m *memory) of(l *objectdb.Line) *sentPositions {
	if n := len(m.forgotten); n == 0 || m.forgotten[n-1].line != l {
		m.forgotten = append(m.forgotten, &sentPositions{line: l, bits: make([]uint64, l.Len()/64+1)})
	}
	return m.forgotten[len(m.forgotten)-1]
}

// forgetIfMany is called once a root is in the plan.
func (p *picker) forgetIfMany(ctx context.Context, root objectdb.Root) error {
	m := &p.memory
	if m.line != root.Line {
		m.line, m.recent, m.baseline = root.Line, m.recent[:0], len(p.fates)
	}
	m.recent = append(m.recent, root.Position)
	if len(p.fates)-m.baseline < maxRememberedIDs {
		return nil
	}
	sent, ids := m.of(m.line), m.recalled
	for _, at := range m.recent {
		var err error
		if ids, err = p.markIfAllSent(ctx, sent, at, ids); err != nil {
			return err
		}
	}
	for _, id := range ids {
		delete(p.fates, id)
		delete(p.depths, id)
	}
	maps.DeleteFunc(p.fates, func(_ object.ID, f fate) bool { return f == omitted })
	m.recent, m.recalled, m.baseline = m.recent[:0], nil, len(p.fates)
	return nil
}

// markIfAllSent sets a position's bit if it may, and then appends the ids that can be forgotten.
func (p *picker) markIfAllSent(ctx context.Context, sent *sentPositions, at line.Position, ids []object.ID) ([]object.ID, error) {
	others := len(ids)
	for e, err := range allEntries(ctx, objectdb.Span{Line: sent.line, After: at - 1, Last: at}) {
		switch {
		case err != nil:
			return nil, err
		case p.filter.omits(e, p.kept):
		case p.fates[e.ID] != placed:
			return ids[:others], nil
		default:
			ids = append(ids, e.ID)
		}
	}
	sent.add(at)
	return ids, nil
}

// recall puts an object back in fates, if it was sent and has been forgotten. It puts one of the checkout there too.
func (p *picker) recall(ctx context.Context, id object.ID) error {
	return p.recallFromOthers(ctx, nil, id)
}

// recallFromOthers is recall for an entry of the position that is being sent. Its own line holds it only once.
func (p *picker) recallFromOthers(ctx context.Context, own *objectdb.Line, id object.ID) error {
	if p.fates[id] != placed && p.checkout != nil {
		if has, err := p.checkout.Has(ctx, id); err != nil {
			return err
		} else if has {
			p.fates[id], p.memory.recalled = placed, append(p.memory.recalled, id)
		}
	}
	for _, sent := range p.memory.forgotten {
		if sent.line == own || id.IsZero() || p.isPicked(id) {
			continue
		}
		e, found, err := objectdb.Scope{{Line: sent.line, Last: sent.last}}.FindEntry(ctx, id)
		if err != nil {
			return err
		}
		wasSent := found && sent.has(e.Position)
		if wasSent && !p.filter.omits(e, p.kept) {
			p.fates[id], p.memory.recalled = placed, append(p.memory.recalled, id)
		}
	}
	return nil
}
