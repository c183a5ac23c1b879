package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/pebbledb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// A member keeps its callers' names in three ranges of a Pebble database. The last two are derived from the first.
const (
	byName  = "n" // set, ref: the stamp
	byStamp = "o" // set, the stamp's complement, ref: nothing
	bySet   = "s" // set: how many names it has, and its latest stamp
)

// A page looks at so many names at most, and ends once it has pageNameBytes (I7).
const pageNames, pageNameBytes = 4096, 1 << 20

var errNoNames = fmt.Errorf("%w: its table of names is closed", proto.ErrNotNow)

// nameTable is one member's copy of its shard's names. Each name has the latest stamp that the member was given for it.
type nameTable struct {
	dir string
	// damaged is set, and damage signalled, when a block fails its checksum.
	damaged atomic.Bool
	damage  chan struct{}
	// emptied says that damage has cost the table its contents, until the member has caught up. Only keepNames uses it.
	emptied bool

	// opened is held by every use of db. caughtUp says that the table has every name that the member is counted on for.
	opened   sync.RWMutex
	db       *pebble.DB
	caughtUp atomic.Bool

	writing sync.Mutex
	// added counts the writes that brought new names, and synced those of them that are known to be durable.
	added, synced atomic.Int64
}

func (t *nameTable) isSound() bool {
	return t.use(func() error { return nil }) == nil && !t.damaged.Load()
}

// open starts with an empty table if the stored one is damaged. With no folder, the table is in memory.
func (t *nameTable) open() (err error) {
	t.close()
	t.opened.Lock()
	defer t.opened.Unlock()
	o := pebbledb.Options()
	o.Levels[0].FilterPolicy, o.CacheSize = bloom.FilterPolicy(10), 16<<20
	o.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { t.noteDamage() }}
	if t.dir == "" {
		o.FS = vfs.NewMem()
	}
	if !t.damaged.Swap(false) {
		if t.db, err = pebble.Open(t.dir, o); err == nil || isRefusal(err) {
			return err
		}
	}
	slog.Error("a table of callers' names is damaged, and will be copied afresh", "dir", t.dir, "error", err)
	t.emptied = true
	if err = o.FS.RemoveAll(t.dir); err == nil {
		t.db, err = pebble.Open(t.dir, o)
	}
	return err
}

func (t *nameTable) noteDamage() {
	t.damaged.Store(true)
	select {
	case t.damage <- struct{}{}:
	default:
	}
}

func (t *nameTable) close() {
	t.opened.Lock()
	defer t.opened.Unlock()
	if t.db != nil {
		_ = t.db.Close() // All that was acknowledged has been synced.
	}
	t.db = nil
	t.caughtUp.Store(false)
}

func (t *nameTable) use(work func() error) error {
	t.opened.RLock()
	defer t.opened.RUnlock()
	if t.db == nil {
		return errNoNames
	}
	if err := work(); err != nil {
		return fmt.Errorf("%w: %w", proto.ErrNotNow, err)
	}
	return nil
}

// nameSet is a value of bySet, or with no count a value of byName.
type nameSet struct{ stamp, count int64 }

func (s nameSet) encode() []byte {
	return binary.AppendVarint(binary.AppendVarint(nil, s.stamp), s.count)
}

func decodeNameSet(value []byte) (s nameSet) {
	stamp, n := binary.Varint(value)
	count, _ := binary.Varint(value[max(n, 0):])
	return nameSet{stamp, count}
}

func stampKey(key string, stamp int64) []byte {
	set := proto.SetOf(key)
	return append(binary.BigEndian.AppendUint64([]byte(byStamp+set), ^uint64(stamp)), key[len(set):]...)
}

// write makes some rows visible, but not durable. It stamps, in place, those that have no stamp. If they would take their set past most,
// it writes nothing. It returns the size of the last row's set.
func (t *nameTable) write(rows []proto.NameRow, most int) (held int, isFull bool, _ error) {
	err := t.use(func() error {
		t.writing.Lock()
		defer t.writing.Unlock()
		b, grew := &nameBatch{Batch: t.db.NewBatch(), db: t.db, values: map[string]nameSet{}}, false
		defer b.Close()
		for i := range rows {
			set, isNew, err := b.write(&rows[i])
			if err != nil {
				return err
			}
			held, grew = int(set.count), grew || isNew
			if isFull = isNew && most > 0 && held > most; isFull {
				return nil
			}
		}
		err := b.commit()
		if grew {
			t.added.Add(1)
		}
		return err
	})
	return held, isFull, err
}

// nameBatch is a batch that reads its own writes. No write to a batch fails.
type nameBatch struct {
	*pebble.Batch
	db *pebble.DB
	// values are the keys of byName and bySet that it changes. A zero one is to be deleted.
	values map[string]nameSet
}

func (b *nameBatch) get(key string) (nameSet, error) {
	if value, isChanged := b.values[key]; isChanged {
		return value, nil
	}
	value, closer, err := b.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nameSet{}, nil
	} else if err != nil {
		return nameSet{}, err
	}
	defer closer.Close()
	return decodeNameSet(value), nil
}

func (b *nameBatch) write(row *proto.NameRow) (set nameSet, isNew bool, err error) {
	setKey := bySet + proto.SetOf(row.Key)
	if set, err = b.get(setKey); err != nil {
		return set, false, err
	}
	if row.Stamp == 0 {
		row.Stamp = max(clock.Now().UnixMicro(), set.stamp+1)
	}
	old, err := b.get(byName + row.Key)
	exists, changes := old.stamp != 0, row.Stamp > old.stamp
	if row.Removed {
		changes = exists && row.Stamp >= old.stamp
	}
	if err != nil || !changes {
		return set, false, err
	}
	if exists {
		set.count--
		_ = b.SingleDelete(stampKey(row.Key, old.stamp), nil)
	}
	var name nameSet
	if !row.Removed {
		name, set = nameSet{stamp: row.Stamp}, nameSet{max(set.stamp, row.Stamp), set.count + 1}
		_ = b.Set(stampKey(row.Key, row.Stamp), nil, nil)
	} else if set.count == 0 {
		set = nameSet{}
	}
	b.values[byName+row.Key], b.values[setKey] = name, set
	return set, !exists, nil
}

func (b *nameBatch) commit() error {
	for key, value := range b.values {
		if value == (nameSet{}) {
			_ = b.Delete([]byte(key), nil)
		} else {
			_ = b.Set([]byte(key), value.encode(), nil)
		}
	}
	return b.Commit(pebble.NoSync)
}

// sync returns once every name that has been written is durable. A new stamp alone is not worth an fsync.
func (t *nameTable) sync() error {
	added := t.added.Load()
	if t.synced.Load() >= added {
		return nil
	}
	err := t.use(func() error { return t.db.LogData(nil, pebble.Sync) })
	if err == nil {
		t.synced.Store(added) // To put back a lower count costs only a sync.
	}
	return err
}

// store is write and sync.
func (t *nameTable) store(rows []proto.NameRow) error {
	if _, _, err := t.write(rows, 0); err != nil {
		return err
	}
	return t.sync()
}

// read answers a request that has no rows.
func (t *nameTable) read(req *proto.NamesRequest) (reply proto.NamesReply, _ error) {
	err := t.use(func() error {
		reply.CaughtUp = t.caughtUp.Load()
		it, err := t.db.NewIter(nil)
		if err != nil {
			return err
		}
		defer it.Close()
		if req.IsForPage() {
			return readPage(it, req, &reply)
		}
		for slot := range req.Slots.All {
			err = cmp.Or(err, readUser(it, req, proto.SetKey(req.Caller, slot), &reply))
		}
		return err
	})
	return reply, err
}

// scanNames visits the keys that have a prefix, from one on, for as long as visit returns true.
func scanNames(it *pebble.Iterator, prefix, from string, visit func(key string) bool) error {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	it.SetBounds([]byte(prefix), end)
	for ok := it.SeekGE([]byte(from)); ok && visit(string(it.Key())); ok = it.Next() {
	}
	return it.Error()
}

func readPage(it *pebble.Iterator, req *proto.NamesRequest, page *proto.NamesReply) error {
	seen, bytes := 0, 0
	return scanNames(it, byName+req.Prefix, byName+req.From, func(key string) bool {
		key = key[len(byName):]
		if seen++; seen > pageNames || bytes > pageNameBytes {
			page.Next = key
		} else if req.Slots.Has(proto.SlotOfName(key)) {
			page.Rows, bytes = append(page.Rows, proto.NameRow{Key: key, Stamp: decodeNameSet(it.Value()).stamp}), bytes+len(key)
		}
		return page.Next == ""
	})
}

func readUser(it *pebble.Iterator, req *proto.NamesRequest, own string, found *proto.NamesReply) error {
	user := proto.SetOf(strings.TrimSuffix(own, "\x00"))
	var others []string
	var counts []int
	err := scanNames(it, bySet+user, "", func(key string) bool {
		if set := key[len(bySet):]; set != own {
			others, counts = append(others, set), append(counts, int(decodeNameSet(it.Value()).count))
		}
		return len(others) < refstore.MaxCredentials
	})
	readLatest := func(set string, most int) {
		if err != nil || most == 0 {
			return
		}
		err = scanNames(it, byStamp+set, "", func(key string) bool {
			rest := key[len(byStamp)+len(set):]
			found.Rows = append(found.Rows, proto.NameRow{Key: set + rest[8:], Stamp: int64(^binary.BigEndian.Uint64([]byte(rest[:8])))})
			most--
			return most > 0
		})
	}
	readLatest(own, req.Own)
	if len(others) > 0 {
		slices.Sort(counts)
		share := refstore.FairShare(counts, req.Others)
		found.Crowded = found.Crowded || counts[len(counts)-1] > share || len(others) == refstore.MaxCredentials
		for _, set := range others {
			readLatest(set, share)
		}
	}
	return err
}
