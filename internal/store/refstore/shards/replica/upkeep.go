package replica

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	upkeepInterval = 5 * time.Second

	// Each shard has its turn to compact once in minCompactInterval. A compaction reads every key, so it lets its turns pass
	// until the database has grown by one part in compactedGrowth, or for maxCompactInterval.
	minCompactInterval = time.Minute
	maxCompactInterval = 15 * time.Minute
	compactedGrowth    = 32
	// maxHistory is how long a scan may hold compaction back (I7).
	maxHistory = 30 * time.Minute

	// A member defragments when this much of its file is free, and that is most of it.
	defragFreeBytes = 256 << 20
	// defragLockTTL is how long the other members wait after one has taken the lock to defragment.
	defragLockTTL = 2 * time.Minute
)

// keepUp looks after etcd. Clocks only pace it: acting early or twice costs time, or an error.
func (r *replica) keepUp(ctx context.Context) {
	past := history{phase: phaseOf(r.id)}
	var defragLock defragWatch
	defer forgetGauges(r.id)
	for wait.For(ctx, upkeepInterval) {
		var rev, lockRev int64
		var slots int
		err := r.withSnapshot(brief, 0, func(v snapshot) (err error) {
			rev = v.rev
			lockRev, err = v.modified(proto.DefragKey)
			slots = v.table.Owned.Len()
			return err
		})
		if err != nil {
			continue
		}
		setGauges(r, slots)
		now := time.Now()
		used, _ := r.etcd.Size()
		past.note(now, rev, used)
		pinned := r.pins.oldest(now) // A follower's pins must lapse too, since it may come to lead.
		err = r.checkQuota(ctx)
		if r.leads() {
			err = errors.Join(err, r.compact(ctx, past.due(now, pinned)))
		} else if defragLock.free(now, lockRev) && r.fragmented() {
			err = errors.Join(err, r.defragment(lockRev))
		}
		if err != nil && ctx.Err() == nil {
			r.log.Warn("upkeep failed, and will be tried again", "err", err)
		}
	}
}

// history remembers when the shard was at which revision.
type history struct {
	// phase is when in each minute the shard has its turn. isTurn is set if that came between the last two samples.
	phase  time.Duration
	isTurn bool

	samples   []sample
	compacted sample
	// used is the database's bytes in use, and leastUsed the fewest since the last compaction.
	used, leastUsed int64
}

type sample struct {
	at  time.Time
	rev int64
}

// phaseOf staggers the shards, which all grow alike, and would otherwise compact together. Steps of the golden ratio keep any
// few ids in a row far apart. It goes by the time of day, so a new leader keeps the turns of the old one.
func phaseOf(id cluster.ShardID) time.Duration {
	_, part := math.Modf(float64(id) * math.Phi)
	return time.Duration(part * float64(minCompactInterval))
}

func (h *history) note(now time.Time, rev, used int64) {
	lastTurn := now.Add(-h.phase).Truncate(minCompactInterval).Add(h.phase)
	h.isTurn = len(h.samples) > 0 && h.samples[len(h.samples)-1].at.Before(lastTurn)
	h.samples = append(h.samples, sample{now, rev})
	h.used, h.leastUsed = used, min(h.leastUsed, used)
	for now.Sub(h.samples[0].at) > maxHistory {
		h.samples = h.samples[1:]
	}
}

// due returns the revision to compact to now, or zero. It keeps pinned, unless that is too old.
func (h *history) due(now time.Time, pinned int64) int64 {
	rested, grown := now.Sub(h.compacted.at), h.used > h.leastUsed+h.leastUsed/compactedGrowth
	isDue := rested >= maxCompactInterval || grown
	if !h.isTurn || !isDue {
		return 0
	}
	var rev int64
	for i, s := range h.samples {
		age := now.Sub(s.at)
		pinHasLapsed := i == 0 && age > maxHistory-minCompactInterval
		if age >= proto.History && (s.rev <= pinned || pinHasLapsed) {
			rev = s.rev
		}
	}
	if rev <= h.compacted.rev {
		return 0
	}
	h.compacted, h.leastUsed = sample{now, rev}, h.used
	return rev
}

func (r *replica) compact(ctx context.Context, rev int64) error {
	if rev == 0 {
		return nil
	}
	rev, err := r.spareCursors(rev)
	if err != nil {
		return err
	}
	return r.etcd.Compact(ctx, rev)
}

// pins are the revisions that long scans have read at, within proto.History. Compaction keeps them.
type pins struct {
	mu sync.Mutex
	// lowest is the lowest since oldest was last called, or zero. earlier has what it was at each call.
	lowest  int64
	earlier []sample
}

func (p *pins) pin(rev int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lowest == 0 || rev < p.lowest {
		p.lowest = rev
	}
}

func (p *pins) oldest(now time.Time) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lowest != 0 {
		p.earlier, p.lowest = append(p.earlier, sample{now, p.lowest}), 0
	}
	p.earlier = slices.DeleteFunc(p.earlier, func(s sample) bool { return now.Sub(s.at) > proto.History })
	oldest := int64(math.MaxInt64)
	for _, s := range p.earlier {
		oldest = min(oldest, s.rev)
	}
	return oldest
}

// checkQuota refuses new refs, and then all but deletions, before etcd would refuse everything. It lifts etcd's alarm if
// this member has room.
func (r *replica) checkQuota(ctx context.Context) error {
	used, file := r.etcd.Size()
	r.full.Store(used > r.fullBytes.Load())
	r.rationed.Store(used > r.fullBytes.Load()/3*2)
	r.atLimit.Store(used > r.limitBytes.Load())
	if !r.etcd.OverQuota() {
		return nil
	}
	// No write gets through the alarm, so there is no lock to take and no swap to delay.
	if rewriteMakesRoom(used, file) {
		if err := r.rewriteDatabase(); err != nil {
			return err
		}
		_, file = r.etcd.Size()
	}
	if !hasRoomToDelete(file) {
		return nil
	}
	return r.etcd.ClearOverQuota(ctx)
}

// The alarm refuses deletions too, so it must be lifted even for a shard that is still full.
func hasRoomToDelete(fileBytes int64) bool {
	return fileBytes <= etcdgroup.QuotaBytes-defragFreeBytes/4
}

func rewriteMakesRoom(usedBytes, fileBytes int64) bool {
	return fileBytes > etcdgroup.QuotaBytes/10*9 && fileBytes-usedBytes > defragFreeBytes/2
}

// defragWatch tells from this member's own clock when the lock to defragment has expired.
type defragWatch sample

func (w *defragWatch) free(now time.Time, lockRev int64) bool {
	if lockRev != w.rev {
		*w = defragWatch{now, lockRev}
	}
	return now.Sub(w.at) > defragLockTTL
}

func (r *replica) fragmented() bool {
	used, file := r.etcd.Size()
	return file-used > max(defragFreeBytes, used)
}

// defragment gives free pages back to the disk. The member goes on voting but applies nothing
// meanwhile, so only a follower does it, and one at a time. A leader just reuses its free pages.
func (r *replica) defragment(lockRev int64) error {
	holder := strconv.AppendUint(nil, r.etcd.ID(), 16)
	take := put(proto.DefragKey, proto.AddChecksum(proto.DefragKey, holder))
	_, err := r.write([]etcdgroup.Condition{unchanged(proto.DefragKey, lockRev)}, take)
	if errors.Is(err, errOvertaken) {
		return nil
	} else if err != nil {
		return err
	}
	return r.rewriteDatabase()
}

// rewriteDatabase sends readers to other members meanwhile. They would wait for it, and it for them.
func (r *replica) rewriteDatabase() error {
	r.setOpen(false)
	defer r.setOpen(true)
	began := time.Now()
	_, before := r.etcd.Size()
	if err := r.etcd.Defragment(); err != nil {
		return err
	}
	_, after := r.etcd.Size()
	r.log.Info("defragmented", "before", before, "after", after, "took", time.Since(began))
	return nil
}

// FullShards returns those that this node leads, and that refuse new refs.
func (s *Server) FullShards() (ids []cluster.ShardID) {
	for _, hosted := range s.replicas.Range {
		if r := hosted.(*replica); r.full.Load() && r.leads() {
			ids = append(ids, r.id)
		}
	}
	return ids
}
