package push

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// refWorkBytes is what it costs to open a ref's packs.
const refWorkBytes = 24 * budget.StepBytes

// refsPerRead bounds one read of the ref store.
var refsPerRead = limit.Of(32, 2)

// searchesAtOnce is how many reads' refs are searched side by side, and maxHolders how many holders a push remembers.
const searchesAtOnce, maxHolders = 32, 256

// maxListedSearched bounds a search that the URL did not ask for (I7). A push is shown only 1,000 listed refs, so this
// allows for those that others create meanwhile.
var maxListedSearched int64 = 4096

// A shallow client, or one with bitmaps, leaves out whatever is in the tree of any tip that it was shown.
// A *holder* is a ref whose history has such an object.

// holders are those that a push has found, which its other refs try first.
type holders struct {
	mu   sync.Mutex
	refs []string
	// unheld has the ids that no holder is sought for: missing parents, and what the listed refs have lacked.
	unheld      sync.Map
	lacksParent atomic.Bool
}

func (h *holders) note(ref string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.refs) < maxHolders && !slices.Contains(h.refs, ref) {
		h.refs = append(h.refs, ref)
	}
}

func (h *holders) found() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.refs)
}

// mayHaveRoot takes in a line that holds a commit. It reports false if none does, or none but in a lost pack or a severed part.
func (s *stored) mayHaveRoot(ctx context.Context, id object.ID) bool {
	_, found, err := s.findRoot(ctx, id)
	s.note(err)
	isGone := err == nil || errors.Is(err, line.ErrLost) || errors.Is(err, refdb.ErrNoLine)
	return found || !isGone || s.blocked
}

// isWorthSeeking reports whether a long search for an object could save the update.
func (s *stored) isWorthSeeking(id object.ID) bool {
	_, unheld := s.push.holders.unheld.Load(id)
	return !unheld && !s.hopeless
}

// maxDoomedRoots bounds the walk of restsWhollyOn (I7).
const maxDoomedRoots = 4096

// restsWhollyOn reports whether every ref of a push is known to need one of some parents of its pack.
func (p *push) restsWhollyOn(ctx context.Context, parents []object.ID) bool {
	rests := map[object.ID]bool{}
	for _, id := range parents {
		rests[id] = true
	}
	var reaches func(object.ID) bool
	reaches = func(id object.ID) bool {
		_, known := rests[id]
		if e, sent := p.incoming.find(id); sent && !known && len(rests) < maxDoomedRoots {
			rests[id] = false
			rests[id] = slices.ContainsFunc(p.incoming.parentsOf(ctx, e), reaches)
		}
		return rests[id]
	}
	return len(p.Commands) == 1 || !slices.ContainsFunc(p.Commands, func(u protocol.Update) bool { return !reaches(u.New) })
}

// addScopeHolder searches all the refs below the push's Scope.
func (s *stored) addScopeHolder(ctx context.Context, id object.ID) {
	_, err := s.addHolder(ctx, id, s.reader.RefDB.List(ctx, refstore.Range{Repo: s.push.Repo.ID, Prefix: s.push.Scope}))
	s.note(err)
}

// addOwnHolder searches all the caller's own refs, since it was shown them all, and reports whether one holds the object.
// It does not if a missing parent, or a line that is lost or severed, explains the lack. A shard that is down is no such sign.
func (s *stored) addOwnHolder(ctx context.Context, id object.ID) bool {
	isDoomed := s.push.holders.lacksParent.Load() || s.failure != nil && !errors.Is(s.failure, refstore.ErrUnavailable)
	if s.push.Owned == nil || isDoomed || s.isStranded(ctx) {
		return false
	}
	added, err := s.addHolder(ctx, id, func(yield func(refdb.Tip, error) bool) {
		for _, ref := range s.push.Owned(ctx) {
			if !yield(refdb.Tip{Ref: ref}, nil) {
				return
			}
		}
	})
	if !errors.Is(err, errHeld) {
		s.note(err)
	}
	return added
}

// addListedHolder searches the listed refs that this push does not create. The caller may have been shown them, and they
// have since become too many to show. No failure counts, since a client that pushes again is not shown them.
//
// The unlisted refs are searched only if nothing else explains the lack: no missing parent, and no line that is out of reach, lost or
// severed. After a disaster every push may have such a cause, and each would read thousands of refs in vain.
func (s *stored) addListedHolder(ctx context.Context, id object.ID) {
	failure := s.failure
	unlistedToo := failure == nil && !s.push.holders.lacksParent.Load()
	if added, _ := s.addHolder(ctx, id, s.push.onceShown(ctx, unlistedToo)); !added {
		s.hopeless = true
		s.push.holders.unheld.Store(id, true)
	}
	s.failure = failure
}

// onceShown yields the refs that the push does not create, and may have been shown: the listed ones, and then those of each
// unlisted prefix, which may have been listed when it began. It passes over any of these sets that is too large to have been shown.
func (p *push) onceShown(ctx context.Context, unlistedToo bool) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		created := map[string]bool{}
		for _, command := range p.Commands {
			created[command.Ref] = command.Old.IsZero()
		}
		sets := []iter.Seq2[refdb.Tip, error]{p.Lister.ListedRefs(ctx, p.Repo)}
		for _, u := range p.Lister.Unlisted(p.Repo) {
			if unlistedToo {
				sets = append(sets, p.store.RefDB.List(ctx, refstore.Range{Repo: p.Repo.ID, Prefix: u.Prefix, Partial: true}))
			}
		}
		room := int(maxListedSearched)
		for _, set := range sets {
			for _, tip := range allIfFew(ctx, set, created, room) {
				if !yield(tip, nil) {
					return
				}
				room--
			}
		}
	}
}

// allIfFew returns the refs of a set but for some, or none if they are more than most.
func allIfFew(ctx context.Context, set iter.Seq2[refdb.Tip, error], except map[string]bool, most int) (tips []refdb.Tip) {
	for tip, err := range set {
		if err != nil || budget.Work(ctx, budget.StepBytes) != nil {
			break
		}
		if !except[tip.Ref] {
			tips = append(tips, tip)
		}
		if len(tips) > most {
			return nil
		}
	}
	return tips
}

// addHolder takes in the line of one of some refs that holds an object, if one does.
func (s *stored) addHolder(ctx context.Context, id object.ID, tips iter.Seq2[refdb.Tip, error]) (added bool, _ error) {
	search := &holderSearch{stored: s, id: id, searched: map[line.ID]line.Position{}}
	for _, span := range s.scope {
		search.searched[span.Line.ID] = span.Last
	}
	err := search.among(ctx, s.push.holders.found())
	if err == nil {
		err = search.amongAll(ctx, tips)
	}
	holder := search.holder.Load()
	if holder == nil {
		return false, err
	}
	s.push.holders.note(holder.Ref())
	return true, s.add(ctx, holder.Line)
}

// errHeld ends a holderSearch that has succeeded.
var errHeld = errors.New("a holder was found")

// holderSearch looks for one object on many refs, side by side.
type holderSearch struct {
	stored *stored
	id     object.ID
	holder atomic.Pointer[refdb.Record]

	// mu guards stored's failure, and searched, which is how much of each shared line some goroutine has taken on.
	mu       sync.Mutex
	searched map[line.ID]line.Position
}

func (h *holderSearch) amongAll(ctx context.Context, tips iter.Seq2[refdb.Tip, error]) error {
	searches, ctx := panics.WithContext(ctx)
	searches.SetLimit(searchesAtOnce)
	begin := func(refs []string) { searches.Go(func() error { return h.among(ctx, refs) }) }
	var refs []string
	for tip, err := range tips {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(searches.Wait(), err, ctx.Err())
		}
		if refs = append(refs, tip.Ref); len(refs) == refsPerRead {
			begin(refs)
			refs = nil
		}
	}
	begin(refs)
	return searches.Wait()
}

func (h *holderSearch) among(ctx context.Context, refs []string) error {
	if err := budget.Work(ctx, len(refs)*refWorkBytes); err != nil || len(refs) == 0 {
		return err
	}
	repo := h.stored.push.Repo
	reader := h.stored.reader.NewReader(repo) // The lines that it opens are not kept.
	records, errs := reader.RefDB.ReadAll(ctx, repo.ID, refs)
	for i, record := range records {
		found, err := false, errs[i]
		if err == nil && record.Exists() {
			found, err = h.on(ctx, reader, record)
		}
		switch {
		case found:
			h.holder.Store(record)
			return errHeld
		case ctx.Err() != nil:
			return ctx.Err()
		}
		h.mu.Lock()
		h.stored.note(err)
		h.mu.Unlock()
	}
	return nil
}

// on searches a line, and as much of its bases as is new.
func (h *holderSearch) on(ctx context.Context, reader *objectdb.Reader, record *refdb.Record) (found bool, _ error) {
	closure, err := reader.SoundClosure(ctx, record)
	if err != nil {
		return false, err
	}
	h.mu.Lock()
	for i, span := range closure {
		closure[i].After = h.searched[span.Line.ID]
		if span.Line.Shared() {
			h.searched[span.Line.ID] = max(span.Last, closure[i].After)
		}
	}
	h.mu.Unlock()
	_, found, err = closure.FindEntry(ctx, h.id)
	return found, err
}
