package mend

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// No clone has the ref log, so a lost pack of it can only be given up. Until then, repair waits for that pack as for
// any other. No worker may give it up, since a pack is also marked as lost while its nodes are merely dead.

// maxDropTries is how often a pack is taken out of an archive that workers keep changing.
const maxDropTries = 8

// GiveUpLog drops those lost packs of a repository's ref log that are chosen, and returns for each a time up to which it
// held some refs' entries. It leaves any pack that a silent member of the cluster may have, and then fails.
func (m *Mender) GiveUpLog(
	ctx context.Context, repo *cluster.Repo, state *cluster.State, disks fsck.Disks, chosen func(packstore.Name) bool,
) (missing []time.Time, refusal error) {
	var lost []line.Pack
	for r, err := range m.store.RefDB.Archives(ctx, repo.ID) {
		if err != nil {
			return nil, err
		}
		if r.Kind == refdb.Archive {
			lost = append(lost, slices.DeleteFunc(slices.Clone(r.Line.Packs), func(k line.Pack) bool { return !k.Lost || !chosen(k.Name) })...)
		}
	}
	for _, k := range lost {
		if gone, err := m.isGone(ctx, k.Location, state, disks); !gone {
			refusal = cmp.Or(refusal, err)
			continue
		}
		upTo, err := m.drop(ctx, k)
		if err != nil {
			return missing, err
		}
		missing = append(missing, upTo)
	}
	return missing, refusal
}

// isGone reports whether every node that a pack lists has said that it has no sound copy, or is being removed.
func (m *Mender) isGone(ctx context.Context, at packstore.Location, state *cluster.State, disks fsck.Disks) (bool, error) {
	for _, id := range at.Resolve(state).Nodes {
		node, member := state.Nodes[id]
		if !member {
			continue
		}
		err := disks.Verify(ctx, id, at)
		knownAbsent := errors.Is(err, packstore.ErrGone) || errors.Is(err, packstore.ErrDamaged)
		switch {
		case err == nil:
			return false, nil
		case !knownAbsent && !node.Leaving:
			return false, cannot("%s does not answer, and may have a lost part of the ref log; start that node, or "+
				"run `coppice node remove %[1]s`", node.Name)
		}
	}
	// The good blocks of damaged copies may still add up to a whole.
	if err := packstore.ReadBack(ctx, m.store.Packs, at, func([][]byte) {}); !packstore.NoCopy(err) {
		return false, err
	}
	return true, nil
}

// drop takes a pack out of its archive, if it is still lost there and lists the same nodes.
func (m *Mender) drop(ctx context.Context, k line.Pack) (time.Time, error) {
	for range maxDropTries {
		archive, err := m.store.RefDB.Archive(ctx, k.Name.Repo, k.Name.Slot)
		if err != nil {
			return time.Time{}, err
		}
		i := slices.IndexFunc(archive.Line.Packs, func(now line.Pack) bool {
			return now.Name == k.Name && now.Lost && slices.Equal(now.Nodes, k.Nodes)
		})
		if i < 0 {
			break
		}
		upTo, err := reflog.Drop(ctx, m.store.RefDB, archive, i)
		if _, conflict := errors.AsType[*refstore.ConflictError](err); !conflict {
			return upTo, err
		}
	}
	return time.Time{}, refdb.ErrOutdated
}
