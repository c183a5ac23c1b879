package push

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// refWorkBytes is what it costs to open a ref's packs.
const refWorkBytes = 24 * budget.StepBytes

// refsPerRead bounds one read of the ref store.
var refsPerRead = limit.Of(256, 2)

// maxListedSearched bounds a search that the URL did not ask for (I7). A push is shown only 1,000 listed refs, so this
// allows for those that others create meanwhile.
const maxListedSearched = 4096

// A shallow client, or one with bitmaps, leaves out whatever is in the tree of any tip that it was shown.
// A *holder* is a ref whose history has such an object.

// holders are those that a push has found, which its other refs try first.
type holders struct {
	mu   sync.Mutex
	refs []string
}

func (h *holders) note(ref string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.refs) < refsPerRead && !slices.Contains(h.refs, ref) {
		h.refs = append(h.refs, ref)
	}
}

func (h *holders) found() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.refs)
}

// addScopeHolder searches all the refs below the push's Scope.
func (s *stored) addScopeHolder(ctx context.Context, id object.ID) {
	s.note(s.addHolder(ctx, id, s.reader.RefDB.List(ctx, refstore.Range{Repo: s.push.Repo.ID, Prefix: s.push.Scope})))
}

// addListedHolder searches the listed refs that this push does not create. The caller may have been shown them, and they
// have since become too many to show. No failure counts, since a client that pushes again is not shown them.
func (s *stored) addListedHolder(ctx context.Context, id object.ID) {
	created := map[string]bool{}
	for _, command := range s.push.Commands {
		created[command.Ref] = command.Old.IsZero()
	}
	failure := s.failure
	_ = s.addHolder(ctx, id, func(yield func(refdb.Tip, error) bool) {
		left := maxListedSearched
		for tip, err := range s.push.Lister.ListedRefs(ctx, s.push.Repo) {
			if left == 0 || cmp.Or(err, budget.Work(ctx, budget.StepBytes)) != nil {
				return
			}
			if created[tip.Ref] {
				continue
			}
			if !yield(tip, nil) {
				return
			}
			left--
		}
	})
	s.failure = failure
}

// addHolder takes in the line of one of some refs that holds an object, if one does.
func (s *stored) addHolder(ctx context.Context, id object.ID, tips iter.Seq2[refdb.Tip, error]) error {
	searched := map[line.ID]line.Position{}
	for _, span := range s.scope {
		searched[span.Line.ID] = span.Last
	}
	if found := s.push.holders.found(); len(found) > 0 {
		if added, err := s.addHolderAmong(ctx, found, id, searched); added || err != nil {
			return err
		}
	}
	var refs []string
	for tip, err := range tips {
		if err != nil {
			return err
		}
		if refs = append(refs, tip.Ref); len(refs) < refsPerRead {
			continue
		}
		if added, err := s.addHolderAmong(ctx, refs, id, searched); added || err != nil {
			return err
		}
		refs = refs[:0]
	}
	_, err := s.addHolderAmong(ctx, refs, id, searched)
	return err
}

func (s *stored) addHolderAmong(
	ctx context.Context, refs []string, id object.ID, searched map[line.ID]line.Position,
) (added bool, _ error) {
	if err := budget.Work(ctx, len(refs)*refWorkBytes); err != nil {
		return false, err
	}
	reader := s.reader.NewReader(s.push.Repo) // The lines that it opens are not kept.
	records, errs := reader.RefDB.ReadAll(ctx, s.push.Repo.ID, refs)
	for i, record := range records {
		s.note(errs[i])
		if errs[i] != nil || !record.Exists() {
			continue
		}
		closure, err := reader.Open(record.Line).Closure(ctx)
		s.note(err)
		for j, span := range closure {
			closure[j].After = searched[span.Line.ID]
			if span.Line.Shared() {
				searched[span.Line.ID] = max(span.Last, closure[j].After)
			}
		}
		_, found, err := closure.FindEntry(ctx, id)
		s.note(err)
		if found {
			s.push.holders.note(refs[i])
			return true, s.add(ctx, record.Line)
		}
	}
	return false, nil
}
