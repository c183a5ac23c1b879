package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// About once in each sweepInterval, a member drops the names that have not been used for idleAge, and whose refs are gone.
	sweepInterval, idleAge = 24 * time.Hour, 90 * 24 * time.Hour
	maxCatchUpPause        = time.Second
)

var errNamesUnsure = errors.New("a member that may have some names is away")

// isRefusal is true of what an operator can mend, such as a lack of permission, and false of damage.
func isRefusal(err error) bool {
	errno, refused := errors.AsType[syscall.Errno](err)
	return refused && errno != syscall.ENOENT
}

// keepNames has the member catch up, and again whenever its table is found damaged. A member that started on an operator's word
// that its disk is not old has nothing to catch up with.
func (r *replica) keepNames(ctx context.Context) {
	defer r.names.caughtUp.Store(false)
	for pause := time.Duration(0); wait.For(ctx, pause); {
		err := r.openNames()
		if err == nil && !r.names.caughtUp.Load() {
			if !r.etcd.StartedOnTrust() || r.names.emptied {
				err = r.catchUpNames(ctx)
			}
			r.names.caughtUp.Store(err == nil)
		}
		if err != nil {
			r.log.Debug("cannot catch up with callers' names yet", "err", err)
			pause = min(pause+pause/2+taskRetry/2, maxCatchUpPause)
			continue
		}
		r.etcd.NoteFilled(true)
		select {
		case <-r.names.damage:
		case <-time.After(sweepInterval/2 + rand.N(sweepInterval)):
			if err := r.sweepNames(ctx, r.refs, clock.Earliest().Add(-idleAge)); err != nil {
				r.log.Debug("the sweep of callers' names is left for the next", "err", err)
			}
		case <-ctx.Done():
		}
		pause = 0
	}
}

func (r *replica) openNames() error {
	if r.names.isSound() {
		return nil
	}
	r.etcd.NoteFilled(false)
	return r.names.open()
}

// catchUpNames copies every name of the shard. A learner is not written to, so it must first have become a voter.
func (r *replica) catchUpNames(ctx context.Context) error {
	read := func(req proto.NamesRequest) (page proto.NamesReply, err error) {
		err = r.pool.Shard(r.id).Call(ctx, req.Sized(proto.MethodNames), message.Encode(req.Fields), page.Fields)
		if !slices.Contains(page.Claim.Voters, r.etcd.ID()) {
			page.Verdict = proto.NamesUnsure
		} else if len(page.Claim.Voters) == 1 && r.names.emptied {
			page.Verdict = proto.NamesLost
		}
		return page, err
	}
	if err := r.copyNames(ctx, cluster.AllSlots(), read, r.names.store); err != nil {
		return err
	}
	r.names.emptied = false
	return nil
}

// copyNames reads all the names of some slots. If some may be lost for good it tells the catalog, so that callers are told.
func (r *replica) copyNames(
	ctx context.Context, slots cluster.SlotSet, read func(proto.NamesRequest) (proto.NamesReply, error), write func([]proto.NameRow) error,
) error {
	lost := false
	for req := (proto.NamesRequest{Slots: slots, Leftovers: true}); ; {
		page, err := read(req)
		if err == nil && page.Verdict > proto.NamesLost {
			err = errNamesUnsure
		}
		if err == nil && len(page.Rows) > 0 {
			err = write(page.Rows)
		}
		if err != nil {
			return err
		}
		lost = lost || page.Verdict == proto.NamesLost
		if req.From = page.Next; req.From == "" {
			break
		}
	}
	if lost && r.recoveries != nil {
		r.log.Warn("some callers' names may have been only on members that are gone")
		return r.recoveries.NoteNamesLost(ctx)
	}
	return nil
}

// arrived returns the slots that a migration, which may be nil, has brought and has yet to bring the names of.
func (m *migration) arrived() (slots cluster.SlotSet) {
	if m != nil && m.Phase == phaseRelease {
		slots = m.Set()
	}
	return slots
}

func (r *replica) sourceNames(ctx context.Context, m *migration, req proto.NamesRequest) (proto.NamesReply, error) {
	req.Leftovers, req.Forwarded, req.Slots = true, false, req.Slots.And(m.Set())
	source := migrationSource{r.pool.Shard(m.From), r}
	reply, err := askSource(ctx, source, req.Sized(proto.MethodNames), message.Encode(req.Fields), (*proto.NamesReply).Fields)
	if err != nil {
		return proto.NamesReply{}, err
	}
	return *reply, nil
}

// bringNames copies those of the slots that have arrived. The source has frozen them, and so takes no more.
func (r *replica) bringNames(ctx context.Context, m *migration) error {
	read := func(req proto.NamesRequest) (proto.NamesReply, error) { return r.sourceNames(ctx, m, req) }
	return r.copyNames(ctx, m.Set(), read, func(rows []proto.NameRow) error {
		_, err := r.writeNames(ctx, &proto.NamesRequest{Rows: rows})
		return err
	})
}

// sweepNames drops from this member's table the names of repositories that are gone, and those from before a time whose refs are.
func (r *replica) sweepNames(ctx context.Context, refs refstore.Store, before time.Time) error {
	for req := (proto.NamesRequest{Slots: cluster.AllSlots()}); ; {
		page, err := r.names.read(&req)
		if err != nil {
			return err
		}
		state := r.pool.Catalog.State()
		var idle, spent []proto.NameRow
		var queries []refstore.Query
		for _, row := range page.Rows {
			row.Removed = true
			if n := row.Name(); n.Repo <= state.LastRepo && state.RepoByID(n.Repo) == nil {
				spent = append(spent, row)
			} else if n.Stamp < before.UnixMicro() {
				key := refstore.Key{Kind: refstore.KindRef, Repo: n.Repo, Name: n.Ref}
				idle, queries = append(idle, row), append(queries, refstore.Query{Key: key, HeadBytes: 1, Unhurried: true})
			}
		}
		for i, result := range refs.Read(ctx, queries...) {
			if result.Err == nil && result.Version == refstore.Absent {
				spent = append(spent, idle[i])
			}
		}
		if err := r.names.store(spent); err != nil {
			return err
		}
		if req.From = page.Next; req.From == "" || !wait.For(ctx, taskRetry) {
			return ctx.Err()
		}
	}
}
