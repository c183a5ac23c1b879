package migrate

// Before format 5, the pack nodes kept a second replicated store, the index, in the Pebble that lists their packs. It is
// read here straight from those disks, and then deleted.
//
// A key is 'h', two bytes of partition, a kind, four bytes of repository, and a name. Its value is a list of entries, and
// of those for one member the latest counts. Each write reached a majority of the key's nodes.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	oldPrefix, oldPartitions, oldKeyHeadBytes = 'h', 4096, 8

	methodOldSets rpc.Method = "migrate.old_sets" // oldQuery, oldPage

	// The sets of partitionsPerRead are merged at a time, readsAtOnce times over. They travel in pages of about oldPageBytes.
	partitionsPerRead, readsAtOnce, oldPageBytes = 32, 8, 1 << 20
	oldPageTimeout                               = 30 * time.Second
)

type oldEntry struct {
	member, value string
	stamp         time.Time
	ttl           time.Duration
	removed       bool
}

// latest returns the entry that counts for each member of an encoded list, latest first.
func latest(encoded []byte) (set []oldEntry) {
	for r := wire.NewReader(encoded); r.More(); {
		e := oldEntry{r.Text(), r.Text(), time.Unix(r.Int(), int64(r.Uint())), time.Duration(r.Int()), r.Bool()}
		if r.Err() == nil {
			set = append(set, e)
		}
	}
	slices.SortStableFunc(set, func(a, b oldEntry) int { return cmp.Or(b.stamp.Compare(a.stamp), cmp.Compare(a.member, b.member)) })
	seen := map[string]bool{}
	return slices.DeleteFunc(set, func(e oldEntry) bool {
		beaten := seen[e.member]
		seen[e.member] = true
		return beaten
	})
}

func (e oldEntry) write(w *wire.Writer) {
	w.Text(e.member)
	w.Text(e.value)
	w.Int(e.stamp.Unix())
	w.Uint(uint64(e.stamp.Nanosecond()))
	w.Int(int64(e.ttl))
	w.Bool(e.removed)
}

func (e oldEntry) isDead() bool {
	return e.removed || e.ttl > 0 && clock.Earliest().Sub(e.stamp) >= e.ttl
}

func firstOldKey(partition int) []byte {
	return binary.BigEndian.AppendUint16([]byte{oldPrefix}, uint16(partition))
}

// oldQuery asks for the sets of some kinds, between two keys.
type oldQuery struct {
	Kinds       string
	From, Until []byte
}

// oldPage has Next, unless it is the last.
type oldPage struct {
	Keys, Sets [][]byte
	Next       []byte
}

// ServeOldIndex lets the cluster's migration read a node's share.
func ServeOldIndex(calls *rpc.Server, db *pebble.DB) {
	rpc.HandleJSON(calls, methodOldSets, func(_ context.Context, q oldQuery) (page oldPage, _ error) {
		iter, err := db.NewIter(&pebble.IterOptions{LowerBound: q.From, UpperBound: q.Until})
		if err != nil {
			return page, err
		}
		for size, ok := 0, iter.First(); ok && page.Next == nil; {
			switch key := bytes.Clone(iter.Key()); {
			case len(key) < oldKeyHeadBytes:
				ok = iter.Next()
			case !slices.Contains([]byte(q.Kinds), key[3]):
				ok = iter.SeekGE(append(key[:3], key[3]+1))
			case size >= oldPageBytes:
				page.Next = key
			default:
				var set wire.Writer
				for _, e := range latest(iter.Value()) {
					if !isPushed(key[3], e) {
						e.write(&set)
					}
				}
				page.Keys, page.Sets, size, ok = append(page.Keys, key), append(page.Sets, set), size+len(key)+len(set), iter.Next()
			}
		}
		return page, iter.Close()
	})
}

// DeleteOldIndex frees a node's share. It is for a cluster whose migration has ended.
func DeleteOldIndex(ctx context.Context, db *pebble.DB) error {
	span := pebble.KeyRange{Start: []byte{oldPrefix}, End: []byte{oldPrefix + 1}}
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	if isThere := iter.First(); iter.Close() == nil && !isThere {
		return nil
	}
	if err := db.DeleteRange(span.Start, span.End, pebble.Sync); err != nil {
		return err
	}
	return db.Compact(ctx, span.Start, span.End, false)
}

// oldSet is the live members of one key, latest first.
type oldSet struct {
	kind    byte
	repo    cluster.RepoID
	name    string
	entries []oldEntry
}

// scanOldIndex visits the sets of some kinds, by whole partitions and side by side. It leaves out those of deleted repositories.
func (s Stores) scanOldIndex(ctx context.Context, kinds string, visit func(context.Context, []oldSet) error) error {
	state := s.Catalog.State()
	reads, ctx := panics.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for first := 0; first < oldPartitions; first += partitionsPerRead {
		reads.Go(func() error {
			lists, err := s.readOldLists(ctx, state, oldQuery{kinds, firstOldKey(first), firstOldKey(first + partitionsPerRead)})
			if err != nil {
				return err
			}
			var sets []oldSet
			for key, encoded := range lists {
				set := oldSet{key[3], cluster.RepoID(binary.BigEndian.Uint32([]byte(key[4:]))), key[oldKeyHeadBytes:], nil}
				set.entries = slices.DeleteFunc(latest(encoded), oldEntry.isDead)
				if len(set.entries) > 0 && state.RepoByID(set.repo) != nil {
					sets = append(sets, set)
				}
			}
			return visit(ctx, sets)
		})
	}
	return reads.Wait()
}

// readOldLists joins every node's lists. It fails unless the nodes that it could not read are too few to be all that a write reached.
func (s Stores) readOldLists(ctx context.Context, state *cluster.State, q oldQuery) (map[string][]byte, error) {
	var holders, silent []cluster.Node
	for _, node := range state.Nodes {
		if node.Roles.Has(cluster.RolePacks) && !node.Dead {
			holders = append(holders, node)
		}
	}
	pages, errs := make([][]oldPage, len(holders)), make([]error, len(holders))
	var asking panics.WaitGroup
	for i, node := range holders {
		asking.Go(func() { pages[i], errs[i] = s.readOldPages(ctx, node, q) })
	}
	asking.Wait()
	sets := map[string][]byte{}
	for i, node := range holders {
		if errs[i] != nil {
			silent = append(silent, node)
		}
		for _, page := range pages[i] {
			for j, key := range page.Keys {
				sets[string(key)] = append(sets[string(key)], page.Sets[j]...)
			}
		}
	}
	if len(silent) >= min(state.Replicas/2+1, max(len(holders), 1)) && cluster.CountZones(silent) >= state.MinZones() {
		return nil, errors.Join(errs...)
	}
	return sets, ctx.Err()
}

func (s Stores) readOldPages(ctx context.Context, node cluster.Node, q oldQuery) (pages []oldPage, _ error) {
	for q.From != nil {
		brief, cancel := context.WithTimeout(ctx, oldPageTimeout)
		watched, stop := rpc.WhileHealthy(brief, s.Calls.Alive, node.Addr, 0)
		page, err := rpc.CallJSON[oldPage](watched, s.Calls, node.Addr, methodOldSets, q)
		stop()
		cancel()
		if err != nil {
			return pages, fmt.Errorf("reading the old index of %s: %w", node.Name, err)
		}
		pages, q.From = append(pages, page), page.Next
	}
	return pages, nil
}
