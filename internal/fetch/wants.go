package fetch

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
)

// recordsPerRead bounds one read of the ref store.
const recordsPerRead = 512

// want is an object that the client asked for, and where it is.
type want struct {
	id   object.ID
	line *history.Line
	// needs holds all that the object reaches.
	needs line.Frontier
	// content says that it is a tree or blob that was asked for by id, as a partial clone does.
	content bool
}

func (s *session) wantTip(record *ledger.Record) want {
	return want{id: record.Tip, line: s.reader.Open(record.Line), needs: record.Line.Needs()}
}

func (w want) scope(ctx context.Context) (history.Scope, error) { return w.line.Within(ctx, w.needs) }

// root returns the root of a want that is not content.
func (w want) root(ctx context.Context) (history.Root, error) {
	scope, err := w.scope(ctx)
	if err != nil {
		return history.Root{}, err
	}
	root, found, err := scope.FindRoot(ctx, w.id)
	if err == nil && !found {
		err = fmt.Errorf("%s is not on the line of %s", w.id, w.line.Ref)
	}
	return root, err
}

func (s *session) addWant(ctx context.Context, w want) error {
	s.wants = append(s.wants, w)
	return s.gap.need(ctx, w.line, w.needs)
}

func (s *session) resolveWants(ctx context.Context) error {
	if err := s.resolveRefs(ctx); err != nil || len(s.Args.Wants) == 0 {
		return err
	}
	search := s.newSearch(s.Args.Wants, func(w want) error { return s.addWant(ctx, w) })
	search.content = true
	if err := search.run(ctx, search.stepsForWants()...); err != nil || len(search.missing) == 0 {
		return err
	}
	if search.failure != nil {
		return search.failure // it may well exist
	}
	return refuse("not our ref %s: no branch or tag of this repository holds that object", search.missing[0])
}

// resolveRefs reads the refs that are wanted by name. Each is served as it is now (I4), whatever the
// client was shown.
func (s *session) resolveRefs(ctx context.Context) error {
	tips := make(map[string]object.ID, len(s.Args.WantRefs))
	names := make([]string, 0, len(s.Args.WantRefs))
	for _, name := range s.Args.WantRefs {
		name = s.unalias(name)
		if _, twice := tips[name]; !twice {
			tips[name], names = object.ID{}, append(names, name)
		}
	}
	for record, err := range s.records(ctx, names) {
		if err != nil {
			return err
		}
		if !record.Exists() {
			return refuse("unknown ref %.200s: it may just have been deleted, so fetch again", record.Ref())
		}
		tips[record.Ref()] = record.Tip
		if err := s.addWant(ctx, s.wantTip(record)); err != nil {
			return err
		}
	}
	for _, name := range s.Args.WantRefs {
		s.refs = append(s.refs, tips[s.unalias(name)])
	}
	return nil
}

func (s *session) unalias(name string) string {
	if name == "HEAD" {
		return s.Repo.Trunk
	}
	return name
}

// records yields the current record of each ref, or the error in reading it.
func (s *session) records(ctx context.Context, refs []string) iter.Seq2[*ledger.Record, error] {
	return func(yield func(*ledger.Record, error) bool) {
		for batch := range slices.Chunk(refs, recordsPerRead) {
			records, errs := s.reader.Ledger.ReadAll(ctx, s.Repo.ID, batch)
			for i, record := range records {
				if errs[i] != nil {
					errs[i] = fmt.Errorf("reading %s: %w", batch[i], errs[i])
				}
				if !yield(record, errs[i]) {
					return
				}
			}
		}
	}
}
