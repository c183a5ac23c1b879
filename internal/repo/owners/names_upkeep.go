package owners

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// storedNames is one tier of a caller's set at a place.
type storedNames struct {
	Namer
	set   refstore.Set
	value []byte
}

func (s storedNames) members() []refstore.Member {
	return refstore.DecodeMembers(s.value, len(s.value))
}

// scanNames visits a shard's names, a few sets at a time. It returns the slots that it covered.
func scanNames(
	ctx context.Context, db *refdb.DB, shard cluster.ShardID, kind refstore.Kind, visit func([]storedNames) error,
) (map[cluster.Slot]refstore.Fence, error) {
	const bytesAtOnce = 256 << 10
	var some []storedNames
	size := 0
	slots, err := db.Store().ScanShard(ctx, shard, kind, func(e refstore.Entry) (err error) {
		if who, at, err := parseNamesKey(e.Key); err == nil { // No reader asks for any other.
			some = append(some, storedNames{who, who.setAt(kind, at), e.Value})
		}
		if size += len(e.Key.Name) + len(e.Value); size >= bytesAtOnce {
			err, some, size = visit(some), nil, 0
		}
		return err
	})
	if err == nil && len(some) > 0 {
		err = visit(some)
	}
	return slots, err
}

// spread copies some names to all their homes, and then drops those that lie elsewhere. One that fails holds up no other.
func spread(ctx context.Context, db *refdb.DB, state *cluster.State, some []storedNames) (failure error) {
	var loads, removals []refstore.Merge
	ends := make([]int, len(some)+1)
	for i, s := range some {
		for _, home := range s.homesOf(&state.Rows) {
			if home != s.set {
				loads = append(loads, refstore.Merge{Set: home, How: refstore.Load, Members: s.members(), Policy: state.Revision, Partial: true})
			}
		}
		ends[i+1] = len(loads)
	}
	loaded := db.Store().Merge(ctx, loads...)
	for i, s := range some {
		if err := firstFailure(loaded[ends[i]:ends[i+1]]); err != nil {
			failure = err
		} else if !s.isAtHome(state) {
			removals = append(removals, refstore.Merge{Set: s.set, How: refstore.Remove, Members: s.members(), Policy: state.Revision})
		}
	}
	return cmp.Or(failure, firstFailure(db.Store().Merge(ctx, removals...)))
}

func (s storedNames) isAtHome(state *cluster.State) bool {
	return slices.Contains(s.homesOf(&state.Rows), s.set)
}

func firstFailure(results []refstore.Merged) (failure error) {
	for _, result := range results {
		failure = cmp.Or(failure, result.Err)
	}
	return failure
}

// sendNamesHome moves those of a shard that are at a spare, or at what is no longer a home.
func sendNamesHome(ctx context.Context, db *refdb.DB, shard cluster.ShardID, kind refstore.Kind) (failure error) {
	state := db.State()
	_, err := scanNames(ctx, db, shard, kind, func(some []storedNames) error {
		failure = cmp.Or(spread(ctx, db, state, slices.DeleteFunc(some, func(s storedNames) bool { return s.isAtHome(state) })), failure)
		return nil
	})
	return cmp.Or(err, failure)
}

// spreadAllNames gives every home what any other has.
func spreadAllNames(ctx context.Context, db *refdb.DB, state *cluster.State) error {
	return ScanEveryShard(state, func(shard cluster.ShardID) (map[cluster.Slot]refstore.Fence, error) {
		return scanNames(ctx, db, shard, refstore.KindNames, func(some []storedNames) error { return spread(ctx, db, state, some) })
	})
}

// ForgetIdle drops a shard's names from before a time, if their refs are gone.
func (n Names) ForgetIdle(ctx context.Context, shard cluster.ShardID, before time.Time) error {
	_, err := scanNames(ctx, n.DB, shard, refstore.KindNames, func(some []storedNames) error {
		var removals []refstore.Merge
		for _, s := range some {
			idle := slices.DeleteFunc(s.members(), func(m refstore.Member) bool { return m.Stamp >= before.UnixMicro() })
			refs := make([]string, len(idle))
			for i, m := range idle {
				refs[i] = m.Text
			}
			removal := refstore.Merge{Set: s.set, How: refstore.Remove}
			for i, result := range readRefs(ctx, n.DB, s.Repo, refs, refstore.Query{HeadBytes: 1, Partial: true}) {
				if result.Err == nil && result.Version == refstore.Absent {
					removal.Members = append(removal.Members, idle[i])
				}
			}
			if len(removal.Members) > 0 {
				removals = append(removals, removal)
			}
		}
		return firstFailure(n.DB.Store().Merge(ctx, removals...))
	})
	return err
}

// scanCredentials visits the names of every credential, at homes and spares, in several shards at once.
func (n Names) scanCredentials(ctx context.Context, visit func([]storedNames) error) error {
	state := n.DB.State()
	for _, kind := range []refstore.Kind{refstore.KindSpareNames, refstore.KindNames} { // in the order in which names move
		err := ScanEveryShard(state, func(shard cluster.ShardID) (map[cluster.Slot]refstore.Fence, error) {
			return scanNames(ctx, n.DB, shard, kind, func(some []storedNames) error {
				return visit(slices.DeleteFunc(some, func(s storedNames) bool { return s.Credential == "" }))
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s storedNames) bytes() int64 {
	return int64(len(s.set.Family.Name) + len(s.set.Name) + len(s.value))
}

// Weigh returns about how many bytes each credential's names take, in all their copies.
func (n Names) Weigh(ctx context.Context) (map[string]int64, error) {
	var mu sync.Mutex
	weights := map[string]int64{}
	err := n.scanCredentials(ctx, func(some []storedNames) error {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range some {
			weights[strings.Clone(refstore.HolderOf(s.Credential))] += s.bytes() // It must not keep the page.
		}
		return nil
	})
	return weights, err
}

// ForgetCredential drops a credential's names, under every user name, and returns their weight.
func (n Names) ForgetCredential(ctx context.Context, credential string) (int64, error) {
	var weight atomic.Int64
	err := n.scanCredentials(ctx, func(some []storedNames) error {
		var removals []refstore.Merge
		for _, s := range some {
			if refstore.HolderOf(s.Credential) == credential {
				removals = append(removals, refstore.Merge{Set: s.set, How: refstore.Remove, Members: s.members()})
				weight.Add(s.bytes())
			}
		}
		return firstFailure(n.DB.Store().Merge(ctx, removals...))
	})
	return weight.Load(), err
}

// Saved is all of one caller's names, as a backup has them.
type Saved struct{ Key, Value []byte }

// savedKey sorts as the caller's keys do in the store.
func (who Namer) savedKey() string {
	return strconv.FormatUint(who.firstHome().name, 36) + ".\x00" + who.User + "\x00" + who.Credential
}

// Save returns the next few of a repository's sets, after the key of one, and none at the end.
func (n Names) Save(ctx context.Context, repo cluster.RepoID, after []byte) ([]Saved, error) {
	const setsPerSave, pageBytes = 128, 2 << 20
	user, _, _ := strings.Cut(string(after), ".")
	var callers []Namer
	for e, err := range n.DB.Store().List(ctx, refstore.Range{Kind: refstore.KindNames, Repo: repo, After: user, HeadBytes: 1}) {
		who, _, malformed := parseNamesKey(e.Key)
		if err != nil {
			return nil, err
		} else if len(callers) >= setsPerSave && who.User != callers[len(callers)-1].User {
			break
		} else if malformed == nil && who.savedKey() > string(after) && !slices.Contains(callers, who) {
			callers = append(callers, who)
		}
	}
	slices.SortFunc(callers, func(a, b Namer) int { return strings.Compare(a.savedKey(), b.savedKey()) })
	page, p := make([]Saved, min(len(callers), setsPerSave)), newPass(n.DB)
	for i := range page {
		p.tasks.Go(func() error {
			found, err := n.Recall(ctx, NameQuery{Namer: callers[i], Own: math.MaxInt})
			members := make([]refstore.Member, len(found.Names))
			for j, name := range found.Names {
				members[j] = refstore.Member{Text: name.Ref, Stamp: name.Stamp}
			}
			page[i] = Saved{[]byte(callers[i].savedKey()), refstore.EncodeMembers(members)}
			return err
		})
	}
	err, size := p.wait(), 0
	return slices.DeleteFunc(page, func(s Saved) bool { size += len(s.Value); return size-len(s.Value) > pageBytes }), err
}

// ErrNotSaved means that Save did not make some Saved.
var ErrNotSaved = errors.New("it is no set of names")

// Restore loads what Save has returned into some repository.
func (n Names) Restore(ctx context.Context, repo cluster.RepoID, page []Saved) error {
	var names []Name
	for _, s := range page {
		texts := strings.Split(string(s.Key), "\x00")
		if len(texts) != 3 || texts[1] == "" {
			return ErrNotSaved
		}
		for _, m := range refstore.DecodeMembers(s.Value, len(s.Value)) {
			names = append(names, Name{Namer{repo, texts[1], texts[2]}, m.Text, m.Stamp})
		}
	}
	return n.Load(ctx, names)
}
