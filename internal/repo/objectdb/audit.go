package objectdb

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// auditedPerCall bounds one query (I7).
const auditedPerCall = 128

// AuditRoots returns for how many of some roots of a line a miss would pass for proof. If any, it has the table built again.
func (r *Reader) AuditRoots(ctx context.Context, name line.Name, roots []pack.Root) (denied int, _ error) {
	var missing []pack.Root
	for some := range slices.Chunk(roots, auditedPerCall) {
		more, err := r.unfiled(ctx, name, some)
		if err != nil {
			return 0, err
		}
		missing = append(missing, more...)
	}
	if len(missing) == 0 {
		return 0, nil
	}
	now, err := r.RefDB.Line(ctx, r.Repo.ID, name) // Roots leave the table only after their positions.
	if errors.Is(err, refdb.ErrNoLine) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	missing = slices.DeleteFunc(missing, func(root pack.Root) bool {
		return root.Position > now.Line.Visible() || now.Line.Intact(root.Position) != nil
	})
	if len(missing) == 0 {
		return 0, nil
	}
	return len(missing), r.RefDB.RebuildTables(ctx, now.Key.Slot())
}

// unfiled returns those of some roots for which the shard of a line does not name it.
func (r *Reader) unfiled(ctx context.Context, name line.Name, roots []pack.Root) ([]pack.Root, error) {
	q, filed := refstore.RootQuery{Repo: r.Repo.ID, Of: name.Ref}, map[object.ID]bool{}
	for _, root := range roots {
		q.Prefixes = append(q.Prefixes, bytesOf(root.ID))
	}
	for answer, err := range r.RefDB.FindRoots(ctx, q) {
		if errors.Is(err, refstore.ErrCrowded) || slices.Contains(answer.Unread, refstore.Line{Ref: name.Ref, ID: name.ID}) {
			return nil, nil // No miss would be proof.
		} else if err != nil {
			return nil, err
		}
		for _, m := range answer.Matches {
			filed[idOf(m.ID)] = filed[idOf(m.ID)] || nameOf(m.Line) == name
		}
	}
	return slices.DeleteFunc(slices.Clone(roots), func(root pack.Root) bool { return filed[root.ID] }), nil
}
