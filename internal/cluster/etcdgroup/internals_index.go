package etcdgroup

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// The index of keys.
//
// etcd's store reaches its index through an interface that no other package can name or implement, since three methods take
// unexported types. But a call through an interface picks its method by number, so a value of any interface with the same
// methods will do in its place. This assumes that those three serve only a restore and etcd's tests, that Keep serves only
// hashes which nothing here asks for, and that a compaction deletes the rows that it reads unless it is told to keep them.
type storeIndex interface {
	Get(key []byte, revision int64) (modified, created mvcc.Revision, version int64, err error)
	Range(key, end []byte, revision int64, limit int, countAll bool) (keys [][]byte, modified, created []mvcc.Revision, versions []int64, count int)
	Revisions(key, end []byte, revision int64, limit int, countAll bool) (modified []mvcc.Revision, count int)
	CountRevisions(key, end []byte, revision int64) int
	Put(key []byte, at mvcc.Revision)
	Tombstone(key []byte, at mvcc.Revision) error
	Compact(revision int64) (keep map[mvcc.Revision]struct{})
	uncalled
}

type uncalled interface {
	Keep(revision int64) map[mvcc.Revision]struct{}
	Equal()
	Insert()
	KeyIndex()
}

// indexOf returns the field in which a store keeps its index. It panics in an etcd whose interface differs.
func indexOf(store mvcc.KV) *storeIndex {
	field := reflect.ValueOf(store).Elem().FieldByName("kvindex")
	if theirs, ours := methodsOf(field.Type()), methodsOf(reflect.TypeFor[storeIndex]()); !slices.Equal(theirs, ours) {
		panic(fmt.Sprintf("etcdgroup: in this etcd the index has the methods %q, not %q", theirs, ours))
	}
	return (*storeIndex)(field.Addr().UnsafePointer())
}

func methodsOf(index reflect.Type) (methods []string) {
	for method := range index.Methods() {
		if !slices.Contains([]string{"Equal", "Insert", "KeyIndex"}, method.Name) {
			method.Name += method.Type.String()
		}
		methods = append(methods, method.Name)
	}
	return methods
}

// indexAdapter makes a storeIndex of a keyIndex.
type indexAdapter struct {
	keyIndex
	uncalled
	// dropped has, in order, the changes that the compaction under way is yet to delete from the database.
	dropped []keyState
	pace    *pacer
	// database is the one that it indexes.
	database *checkedBackend
}

func (s keyState) at() mvcc.Revision { return mvcc.Revision{Main: s.revision, Sub: s.number} }

// placeBytes is the most that a place takes.
const placeBytes = 18

// appendPlace appends the key of the change's row in the database.
func (s keyState) appendPlace(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(b, uint64(s.revision)), '_'), uint64(s.number))
	if s.deleted {
		b = append(b, 't')
	}
	return b
}

func (x *indexAdapter) Get(key []byte, revision int64) (modified, created mvcc.Revision, version int64, err error) {
	s, found := x.find(key, revision)
	if !found {
		return modified, created, 0, mvcc.ErrRevisionNotFound
	}
	return s.at(), mvcc.Revision{Main: s.created}, s.version, nil
}

func (x *indexAdapter) Range(key, end []byte, revision int64, limit int, countAll bool) (
	keys [][]byte, modified, created []mvcc.Revision, versions []int64, count int,
) {
	if end == nil {
		return x.rangeOfOne(key, revision)
	}
	count = x.visit(key, end, revision, limit, countAll, func(name []byte, s keyState) {
		keys = append(keys, keyOf(name))
		modified, created, versions = append(modified, s.at()), append(created, mvcc.Revision{Main: s.created}), append(versions, s.version)
	})
	return keys, modified, created, versions, count
}

// rangeOfOne allocates once, since every member asks this for each condition of each swap.
func (x *indexAdapter) rangeOfOne(key []byte, revision int64) (keys [][]byte, modified, created []mvcc.Revision, versions []int64, count int) {
	s, found := x.find(key, revision)
	if !found {
		return nil, nil, nil, nil, 0
	}
	one := &struct {
		key               [1][]byte
		modified, created [1]mvcc.Revision
		version           [1]int64
	}{[1][]byte{key}, [1]mvcc.Revision{s.at()}, [1]mvcc.Revision{{Main: s.created}}, [1]int64{s.version}}
	return one.key[:], one.modified[:], one.created[:], one.version[:], 1
}

func (x *indexAdapter) Revisions(key, end []byte, revision int64, limit int, countAll bool) (modified []mvcc.Revision, count int) {
	count = x.visit(key, end, revision, limit, countAll, func(_ []byte, s keyState) { modified = append(modified, s.at()) })
	return modified, count
}

func (x *indexAdapter) CountRevisions(key, end []byte, revision int64) int {
	return x.visit(key, end, revision, 0, true, func([]byte, keyState) {})
}

// visit follows etcd's rules for a range: a nil end asks for one key, whose name is left out, and a limit of zero is none.
func (x *indexAdapter) visit(key, end []byte, revision int64, limit int, countAll bool, see func(name []byte, s keyState)) (count int) {
	if end == nil {
		s, found := x.find(key, revision)
		if !found {
			return 0
		}
		see(nil, s)
		return 1
	}
	x.walk(key, end, revision, func(name []byte, s keyState) bool {
		if limit <= 0 || count < limit {
			see(name, s)
		} else if !countAll {
			return false
		}
		count++
		return true
	})
	return count
}

func (x *indexAdapter) Put(key []byte, at mvcc.Revision) { x.put(key, at) }

// put returns the key's new state.
func (x *indexAdapter) put(key []byte, at mvcc.Revision) keyState {
	before, found := x.find(key, at.Main)
	if !found {
		before = keyState{created: at.Main}
	}
	after := keyState{revision: at.Main, number: at.Sub, created: before.created, version: before.version + 1}
	x.add(key, after)
	return after
}

func (x *indexAdapter) Tombstone(key []byte, at mvcc.Revision) error {
	if _, found := x.find(key, at.Main); !found {
		return mvcc.ErrRevisionNotFound
	}
	x.add(key, keyState{revision: at.Main, number: at.Sub, deleted: true})
	return nil
}

// Compact names nothing to keep, since the compaction is shown only nextDropped. etcd would read every row of the database.
func (x *indexAdapter) Compact(revision int64) map[mvcc.Revision]struct{} {
	x.pace.begin(x.database.SizeInUse())
	x.dropped = x.compact(revision, x.pace.passed)
	slices.SortFunc(x.dropped, func(a, b keyState) int {
		return cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(a.number, b.number))
	})
	return nil
}

// nextDropped returns the places of some more changes to delete.
func (x *indexAdapter) nextDropped(limit int) (places [][]byte) {
	places = make([][]byte, min(limit, len(x.dropped)))
	memory := make([]byte, len(places)*placeBytes)
	for i := range places {
		places[i] = x.dropped[i].appendPlace(memory[i*placeBytes:][:0:placeBytes])
	}
	if x.dropped = x.dropped[len(places):]; len(x.dropped) == 0 {
		x.dropped = nil
	}
	x.pace.spread(len(x.dropped) / limit)
	return places
}
