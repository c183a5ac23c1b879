package index

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A gap is a note, in a partition, that entries may have been lost from it. The partition's nodes open one (suspects.go).
// Whoever has asked for all the entries to be written again then closes it. A closed gap stays, so that a reader can tell
// that one was opened and closed while it waited.

// maxGaps is how many a partition remembers. Whatever closes the later ones makes up for the earlier ones too.
const maxGaps = 8

// Gap names one possible loss. Its partitions are closed one by one, but after the same refill.
type Gap string

// Gaps are those of one partition.
type Gaps struct{ Open, Closed []Gap }

func gapKey(on partition) Key {
	return Key{Kind: KindGap, Name: string(binary.BigEndian.AppendUint16(nil, uint16(on)))}
}

func newGap() Gap { return Gap(rand.Text()[:12]) }

// opening returns the entry that opens a gap after some others. Its stamp is a count, so no clock can have it forgotten first.
func (g Gap) opening(on partition, earlier []Entry) Entry {
	last := time.Unix(0, 0)
	if len(earlier) > 0 {
		last = earlier[0].Stamp
	}
	return Entry{Key: gapKey(on), Member: string(g), Stamp: last.Add(time.Second)}
}

func closing(opened Entry) Entry {
	return Entry{Key: opened.Key, Member: opened.Member, Value: []byte{1}, Stamp: opened.Stamp.Add(time.Millisecond)}
}

func isClosing(e Entry) bool { return len(e.Value) > 0 }

// GetWithGaps returns a whole set, and the gaps of its partition. It takes one call to each node.
func GetWithGaps(ctx context.Context, store Store, key Key) (set []Entry, gaps Gaps, _ error) {
	entries, err := store.GetTagged(ctx, FromQuorum, MaxMembers, key, gapKey(partitionOf(key.encode())))
	for _, e := range entries {
		switch {
		case e.Key == key:
			set = append(set, e)
		case isClosing(e):
			gaps.Closed = append(gaps.Closed, Gap(e.Member))
		default:
			gaps.Open = append(gaps.Open, Gap(e.Member))
		}
	}
	return set, gaps, err
}

// AllGaps implements Store. It needs no quorum, since a gap that it misses only stays open.
func (c *Client) AllGaps(ctx context.Context) ([]Entry, error) {
	p, keys, owned := c.placer.current(), make([]Key, partitions), map[cluster.Node][][]byte{}
	for on := range partition(partitions) {
		keys[on] = gapKey(on)
		for _, owner := range p.owners(on) {
			owned[owner] = append(owned[owner], keys[on].encode())
		}
	}
	all := poll{limit: maxGaps, heard: make([][][]byte, partitions)}
	var mu sync.Mutex
	var calls errgroup.Group
	for owner, asked := range owned {
		calls.Go(func() error {
			sets, err := c.gapsAt(ctx, owner, asked)
			mu.Lock()
			defer mu.Unlock()
			for i, set := range sets {
				on := partitionOf(asked[i])
				all.heard[on] = append(all.heard[on], set)
			}
			all.answered++
			return err
		})
	}
	err := calls.Wait()
	return all.members(keys, 0), err
}

func (c *Client) gapsAt(ctx context.Context, node cluster.Node, keys [][]byte) ([][]byte, error) {
	if c.down(node) {
		return nil, ErrUnavailable
	}
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.IndexCall)
	defer cancel()
	encoded, err := c.calls.Call(ctx, node.Addr, methodGet, message.Encode((&getRequest{keys: keys, limit: maxGaps}).fields))
	reply, err := answer{reply: encoded, err: err}.decode(len(keys))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return reply.sets, nil
}

// CloseGaps closes the open gaps of all the partitions that answer, and returns them. If there are any it first calls
// refill, which must see to it that every entry is written again.
func CloseGaps(ctx context.Context, store Store, refill func(context.Context) error) (closed []Gap, _ error) {
	noted, unread := store.AllGaps(ctx)
	entries := slices.DeleteFunc(noted, isClosing)
	if len(entries) == 0 {
		return nil, unread
	}
	if err := refill(ctx); err != nil {
		return nil, err
	}
	for i, e := range entries {
		entries[i], closed = closing(e), append(closed, Gap(e.Member))
	}
	// Each partition may have maxGaps. A busy node would be late with so many at once, and the refill would begin again.
	for some := range slices.Chunk(entries, partitions) {
		if err := store.Put(ctx, some...); err != nil {
			return nil, err
		}
	}
	return closed, nil
}

// openGap returns once some partitions have a new gap on disk.
func (t *table) openGap(in []partition) error {
	if len(in) == 0 {
		return nil
	}
	gap, sets := newGap(), make([]encodedSet, len(in))
	for i, on := range in {
		key := gapKey(on).encode()
		held, err := t.stored(key)
		if err == nil {
			held, err = recode(held, func(earlier []Entry) []Entry { return []Entry{gap.opening(on, earlier)} })
		}
		if err != nil {
			return err
		}
		sets[i] = encodedSet{key, held}
	}
	if err := t.add(sets, true); err != nil {
		return err
	}
	slog.Info("some of the index may be lost, and will be rebuilt", "gap", gap, "partitions", len(in))
	t.ownGap.Store(&ownGap{gap, slices.Max(in), time.Now()})
	return nil
}
