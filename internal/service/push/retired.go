package push

import (
	"context"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
)

// RefuseUnvouched refuses some commits whose signatures are retired, given parents first, unless the repository stores them all.
func RefuseUnvouched(ctx context.Context, reader *objectdb.Reader, retired []pack.Root) error {
	id, err := reader.FindUnvouched(ctx, retired)
	if err != nil || id.IsZero() {
		return err
	}
	return refuse(Policy, "commit %s says that the merge queue made it before release 0.5, which can no longer be proved; "+
		"have an administrator push it to some branch first, or rebase it", id)
}

// vouchesForLandings reports whether the push may bring in commits whose signatures are retired. The queue brings its users' commits.
func (p *push) vouchesForLandings() bool { return p.salvaging || p.Admin && !p.ByQueue }
