package push

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// maxStoredLines bounds each source of the lines that a push may build on (I7).
const maxStoredLines = 256

// maxScannedPins bounds the pins that a push reads in search of those (I7).
var maxScannedPins int64 = 4096

// stored is the lines in which a push looks for what it did not send. It starts with the ref's own
// and trunk, which nearly always do, and takes in more only when something is missing.
type stored struct {
	push   *push
	reader *objectdb.Reader
	// scope holds whole lines: the ref's own, then shared ones, then private ones. So the first copy
	// found is the cheapest to build on.
	scope objectdb.Scope
	own   *line.Line
	// trunkLine is the id of trunk's line, if that is known.
	trunkLine line.ID

	// These say which further lines have been taken in.
	hasParents, hasTips, widened, hasFormerLines, hasSharedRefs, hasStandbys bool
	// blocked is set once a shard has failed the search for a commit. What else is missing is most likely on that commit's line.
	blocked bool
	// hopeless is set once the ref, or the pack, that these lines serve is known to lack something. Other refs may be sound.
	hopeless bool
	// fixed keeps findEntry to the lines at hand.
	fixed bool
	// failure is why some line could not be opened. It matters only if something is missing.
	failure error
	// reachKnown is set once isStranded has asked the shards, and stranded is their answer.
	reachKnown, stranded bool
	// damaged says that some line at hand has a lost pack. reading is the copies that lostBase is in the middle of.
	damaged bool
	reading []copyOf
}

func (p *push) openStored(ctx context.Context, reader *objectdb.Reader, own *line.Line) (*stored, error) {
	s := &stored{push: p, reader: reader, own: own}
	reader.SkipLost = true // or one lost pack of trunk would fail every push
	if own != nil {
		if err := s.add(ctx, own); err != nil {
			return nil, err
		}
	}
	// With no ref log, another ref's event knows what trunk had only by what that ref borrows.
	isOnlyWitness := p.Repo.LogRetention == 0 && len(p.Repo.Webhooks) > 0
	if isTrunk := own != nil && own.Ref == p.Repo.Trunk; isOnlyWitness && !isTrunk {
		p.refreshedTrunk.Do(func() {
			brief, cancel := context.WithTimeout(ctx, timeouts.Optional)
			defer cancel()
			_, err := p.store.RefDB.Read(brief, p.Repo.ID, p.Repo.Trunk) // That renews what RecentTrunk returns.
			p.trunkUnread.Store(err != nil)
		})
	}
	if trunk, err := p.store.RefDB.RecentTrunk(ctx, p.Repo); err == nil && trunk.Exists() {
		s.trunkLine = trunk.Line.ID
		s.note(s.add(ctx, trunk.Line))
	}
	if p.salvaging {
		return s, s.beginSalvage(ctx)
	}
	return s, nil
}

// copyFor returns the lines at hand, and no way to take in more, for use on another goroutine.
func (s *stored) copyFor(reader *objectdb.Reader) *stored {
	reader.SkipLost = true
	other := &stored{push: s.push, reader: reader, own: s.own, fixed: true}
	if !s.damaged && s.failure == nil {
		other.trunkLine = s.trunkLine
	}
	for _, span := range s.scope {
		span.Line = reader.Open(span.Line.Line)
		other.scope = append(other.scope, span)
	}
	return other
}

func (s *stored) note(err error) {
	if err != nil {
		s.failure = err
	}
}

// isStranded reports whether a shard has failed the search, and neither trunk's nor that of any ref of the push answers.
// Each further place would then take as long to fail, and the push could not land anyway.
func (s *stored) isStranded(ctx context.Context) bool {
	if !s.reachKnown && errors.Is(s.failure, refstore.ErrUnavailable) {
		_, errs := s.push.store.RefDB.ReadAll(ctx, s.push.Repo.ID, s.ownRefs())
		s.reachKnown, s.stranded = true, !slices.Contains(errs, nil) && len(s.push.Commands) <= maxStoredLines
	}
	return s.stranded
}

// ownRefs returns trunk, and the first refs of the push.
func (s *stored) ownRefs() []string {
	refs := []string{s.push.Repo.Trunk}
	for _, command := range s.push.Commands[:min(len(s.push.Commands), maxStoredLines)] {
		refs = append(refs, command.Ref)
	}
	return refs
}

// add takes in a line and its bases. It leaves out what is severed, unless that is the ref's own.
func (s *stored) add(ctx context.Context, l *line.Line) error {
	open := s.reader.Open(l)
	closure, err := open.Closure(ctx)
	if errors.Is(err, refdb.ErrNoLine) && l != s.own {
		s.note(err)
		closure, err = open.Within(ctx, s.unsevered(ctx, open).Needs())
	}
	if err != nil {
		return err
	}
	for _, span := range closure {
		// What is borrowed is there to build on, even if hidden.
		whole := objectdb.Span{Line: span.Line, Last: max(s.unsevered(ctx, span.Line).Visible(), span.Last)}
		s.note(span.Line.Intact(whole.Last))
		s.damaged = s.damaged || span.Line.FirstLost() != nil
		if s.own != nil && span.Line.ID == s.own.ID {
			// Whatever follows the record that the push is built on is not the ref's yet.
			whole.Last = s.own.Len()
		}
		i := slices.IndexFunc(s.scope, func(have objectdb.Span) bool { return have.Line.ID == whole.Line.ID })
		switch {
		case i >= 0:
			s.scope[i] = objectdb.Span{Line: whole.Line, Last: min(max(whole.Last, s.scope[i].Last), whole.Line.Len())}
		case whole.Line.Shared():
			s.scope = slices.Insert(s.scope, min(1, len(s.scope)), whole)
		default:
			s.scope = append(s.scope, whole)
		}
	}
	return nil
}

// addAll takes in the lines of some records, which may be nil, and opens their packs side by side. Many are the
// bases of others, so all are opened first, or each base would be read again in its turn.
func (s *stored) addAll(ctx context.Context, records []*refdb.Record) {
	records = slices.DeleteFunc(records, func(r *refdb.Record) bool { return r == nil || r.Line == nil })
	for _, record := range records {
		s.reader.Open(record.Line)
	}
	for _, record := range records {
		s.note(s.add(ctx, record.Line))
	}
	s.scope.OpenPacks(ctx)
}

func (s *stored) unsevered(ctx context.Context, l *objectdb.Line) *objectdb.Line {
	sound, err := l.Unsevered(ctx)
	s.note(err)
	return sound
}

// widen takes in every other line that the caller may have left objects out for: trunk as it is
// now, the refs that they were shown or are pushing, as those are and as they were before this push,
// and the shared lines. It reports false if it did so before.
func (s *stored) widen(ctx context.Context) bool {
	if s.widened || s.isStranded(ctx) {
		return false
	}
	s.widened = true
	p, refs := s.push, s.ownRefs()
	if p.Nearby != nil {
		refs = append(refs, p.Nearby(ctx)...)
	}
	records, errs := p.store.RefDB.ReadAll(ctx, p.Repo.ID, refs)
	s.note(errors.Join(errs...))
	if left := p.incoming.linesLeft(); len(left) > 0 {
		held, errs := p.store.RefDB.Lines(ctx, p.Repo.ID, left)
		records = append(records, held...)
		s.note(errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, refdb.ErrNoLine) })...))
	}
	shared, standbys := p.store.RefDB.RecentSharedLines(ctx, p.Repo.ID)
	s.addAll(ctx, slices.Concat(records, shared, standbys))
	return true
}

// addFormerLines takes in the lines that refs have left most lately, since the caller may have been shown one of those
// refs just before. If there are too many pins to read, it also reads those of the refs that the caller is still shown.
// No failure counts, since a client that pushes again is not shown those tips. It reports false if it did so before.
func (s *stored) addFormerLines(ctx context.Context) bool {
	if s.hasFormerLines || s.isStranded(ctx) {
		return false
	}
	s.hasFormerLines = true
	pins, all := s.formerLines(ctx, "")
	if !all && s.push.Nearby != nil {
		refs := s.push.Nearby(ctx)
		for _, ref := range refs[:min(len(refs), maxStoredLines)] {
			more, _ := s.formerLines(ctx, ref)
			pins = append(pins, more...)
		}
	}
	slices.SortFunc(pins, func(a, b *refdb.Record) int { return b.Time.Compare(a.Time) })
	failure := s.failure
	for _, pin := range pins[:min(len(pins), maxStoredLines)] {
		_ = s.add(ctx, pin.Line)
	}
	s.failure = failure
	s.scope.OpenPacks(ctx)
	return true
}

// addSharedRefs takes in the recent shared lines that the cache has forgotten. It reports false if it did so before.
// No failure counts, since a client has no right to leave out what it was not shown.
func (s *stored) addSharedRefs(ctx context.Context) bool {
	if s.hasSharedRefs || s.failure != nil {
		return false
	}
	s.hasSharedRefs = true
	refs, _ := s.reader.RefDB.SharedRefs(ctx, s.push.Repo.ID, refdb.MaxSharedLines)
	cached := s.reader.RefDB.SharedNames(ctx, s.push.Repo.ID)
	refs = slices.DeleteFunc(refs, func(ref string) bool {
		return slices.ContainsFunc(cached, func(name line.Name) bool { return name.Ref == ref })
	})
	if len(refs) > 0 {
		records, _ := s.reader.RefDB.ReadAll(ctx, s.push.Repo.ID, refs)
		s.addAll(ctx, records)
		s.failure = nil
	}
	return true
}

// formerLines returns the pins from which a ref, or any ref if that is empty, could be restored. It reports whether it
// read them all.
func (s *stored) formerLines(ctx context.Context, ref string) (pins []*refdb.Record, all bool) {
	left := maxScannedPins
	for pin, err := range s.reader.RefDB.Pins(ctx, s.push.Repo.ID, ref) {
		left--
		if err != nil || left < 0 {
			return pins, false
		}
		hasTip := pin.Kind == refdb.FormerLine && !pin.Tip.IsZero()
		if hasTip && pin.Line.Intact(pin.Line.Len()) == nil {
			pins = append(pins, pin)
		}
	}
	return pins, true
}

// addParents takes in the lines of all the commits that the pack builds on. Git leaves out whatever those
// hold, even where it is another ref of the push that needs it. It reports false if it did so before.
func (s *stored) addParents(ctx context.Context) bool {
	if s.hasParents {
		return false
	}
	s.hasParents = true
	for _, id := range s.push.incoming.parents(ctx) {
		if !s.mayHaveRoot(ctx, id) {
			s.push.holders.unheld.Store(id, true)
			s.push.holders.lacksParent.Store(true)
		}
	}
	return true
}

// addTips takes in the lines of the stored commits to which the push moves its refs. A shallow client that has negotiated
// those leaves out whatever their trees hold. It reports false if it did so before.
func (s *stored) addTips(ctx context.Context) bool {
	if s.hasTips {
		return false
	}
	s.hasTips = true
	s.addLinesOf(ctx, s.push.unsentTips(ctx))
	return true
}

func (s *stored) addLinesOf(ctx context.Context, tips []object.ID) {
	lacks := func(id object.ID) bool {
		_, found, _ := s.scope.FindRoot(ctx, id)
		return !found
	}
	tips = slices.DeleteFunc(tips, func(id object.ID) bool { return !lacks(id) })
	if len(tips) == 0 || s.isStranded(ctx) {
		return
	}
	search := objectdb.Search{
		IDs: tips, Lacks: lacks,
		Try: func(ctx context.Context, records []*refdb.Record) error {
			s.addAll(ctx, slices.Clone(records))
			return nil
		},
	}
	s.note(s.reader.TryCached(ctx, search))
	if slices.ContainsFunc(tips, lacks) {
		_, err := s.reader.TryShards(ctx, search)
		s.note(err)
	}
}

// rootIn is FindRoot for some of the lines at hand. It prefers a copy that rests on no lost pack, since a line that a
// salvage has left keeps its gaps.
func (s *stored) rootIn(ctx context.Context, scope objectdb.Scope, id object.ID) (objectdb.Root, bool, error) {
	root, found, err := scope.FindRoot(ctx, id)
	if !found || !s.restsOnLoss(ctx, root) {
		return root, found, err
	}
	for i := range scope {
		if other, found, _ := scope[i:i+1].FindRoot(ctx, id); found && !other.RestsOnLoss(ctx) {
			return other, true, nil
		}
	}
	return root, true, nil
}

// entryAtHand is rootIn for any object, on all the lines at hand.
func (s *stored) entryAtHand(ctx context.Context, id object.ID) (objectdb.Entry, bool, error) {
	e, found, err := s.scope.FindEntry(ctx, id)
	for i := 0; found && s.damaged && i < len(s.scope); i++ {
		if other, found, _ := s.scope[i:i+1].FindEntry(ctx, id); found {
			if root, err := other.Line.Root(ctx, other.Position); err == nil && !root.RestsOnLoss(ctx) {
				return other, true, nil
			}
		}
	}
	return e, found, err
}

func (s *stored) restsOnLoss(ctx context.Context, root objectdb.Root) bool {
	return s.damaged && root.RestsOnLoss(ctx)
}

// findRoot looks for a commit or tag: on the lines at hand, and then by objectdb's search. It looks on past a copy that rests on a
// lost pack, unless that is to be salvaged, or is on the ref's own line or trunk's.
//
// That search tries every line that the shards can name, so only these are left. If a table is being built, the lines nearby
// may spare the push a wait for it. If a shard is down, its shared lines have standby copies.
func (s *stored) findRoot(ctx context.Context, id object.ID) (objectdb.Root, bool, error) {
	var doubt error
	locate := func(impatient bool) bool {
		if s.isStranded(ctx) {
			return false
		}
		if errors.Is(s.failure, refstore.ErrUnavailable) {
			s.reader.Awaited.GiveUp() // Each proof would take as long to fail.
		}
		s.reader.Impatient = impatient
		root, found, err := s.reader.LocateRoot(ctx, id)
		s.reader.Impatient = false
		if found {
			err = s.add(ctx, root.Line.Line)
		}
		if doubt = err; !impatient || !errors.Is(err, refstore.ErrBuilding) {
			s.note(err)
		}
		return found && err == nil
	}
	isBuilding := func() bool { return errors.Is(doubt, refstore.ErrBuilding) }
	root, found, err := s.rootIn(ctx, s.scope, id)
	for _, addMore := range []func() bool{
		func() bool { return locate(true) },
		func() bool { return isBuilding() && s.widen(ctx) },
		func() bool { return isBuilding() && locate(false) },
		func() bool { return errors.Is(doubt, refstore.ErrUnavailable) && s.addStandbys(ctx) },
	} {
		if err != nil || found && (s.push.salvaging || !s.restsOnLoss(ctx, root) || s.isOwnOrTrunk(root.Line.ID)) {
			break
		}
		if addMore() {
			root, found, err = s.rootIn(ctx, s.scope, id)
		}
	}
	if !found && err == nil {
		s.blocked = s.blocked || errors.Is(doubt, refstore.ErrUnavailable)
		return objectdb.Root{}, false, s.failure
	}
	return root, found, err
}

// addStandbys takes in the shared lines of the shards that do not answer. It reports false if it did so before.
func (s *stored) addStandbys(ctx context.Context) bool {
	if s.hasStandbys || s.isStranded(ctx) {
		return false
	}
	s.hasStandbys = true
	_, standbys := s.push.store.RefDB.RecentSharedLines(ctx, s.push.Repo.ID)
	s.addAll(ctx, standbys)
	return true
}

func (s *stored) isOwnOrTrunk(id line.ID) bool {
	return id == s.trunkLine || s.own != nil && id == s.own.ID
}

// findEntry looks for any object: on the lines at hand, then on those of the pack's parents, then widely, then on
// those of the push's other tips, and last on those that refs have left.
func (s *stored) findEntry(ctx context.Context, id object.ID) (objectdb.Entry, bool, error) {
	e, found, err := s.entryAtHand(ctx, id)
	if s.fixed {
		return e, found, err
	}
	if !found && err == nil && s.addParents(ctx) {
		e, found, err = s.entryAtHand(ctx, id)
	}
	if !found && err == nil && s.blocked {
		return e, false, s.failure
	}
	looksOn := func() bool { return !found && err == nil && s.isWorthSeeking(id) }
	if looksOn() && s.widen(ctx) {
		e, found, err = s.entryAtHand(ctx, id)
	}
	if looksOn() && s.addTips(ctx) {
		e, found, err = s.entryAtHand(ctx, id)
	}
	if looksOn() && s.push.Scope != "" {
		s.addScopeHolder(ctx, id)
		e, found, err = s.entryAtHand(ctx, id)
	}
	if looksOn() && s.addFormerLines(ctx) {
		e, found, err = s.entryAtHand(ctx, id)
	}
	if looksOn() && s.addSharedRefs(ctx) {
		e, found, err = s.entryAtHand(ctx, id)
	}
	if looksOn() && s.addOwnHolder(ctx, id) {
		e, found, err = s.entryAtHand(ctx, id)
	}
	if looksOn() && s.push.Lister != nil {
		s.addListedHolder(ctx, id)
		e, found, err = s.entryAtHand(ctx, id)
	}
	if !found && err == nil {
		err = s.failure
	}
	return e, found, err
}
