package push

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// refWorkBytes is what it costs to read a ref's record and open its packs.
const refWorkBytes = 32 * budget.StepBytes

// refsPerRead bounds one read of the ref store.
var refsPerRead = limit.Of(256, 2)

// addHolder takes in the line of a ref below the push's Scope that holds an object, if one does. A shallow
// client leaves out whatever is in the tree of any tip that it was shown.
func (s *stored) addHolder(ctx context.Context, id object.ID) error {
	searched := map[line.ID]line.Position{}
	for _, span := range s.scope {
		searched[span.Line.ID] = span.Last
	}
	below := refstore.Range{Repo: s.push.Repo.ID, Prefix: s.push.Scope}
	var refs []string
	for tip, err := range s.reader.RefDB.List(ctx, below) {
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
			return true, s.add(ctx, record.Line)
		}
	}
	return false, nil
}
