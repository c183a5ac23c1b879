package packfile

import (
	"hash/maphash"
	"math/bits"

	"coppice.dev/coppice/internal/git/object"
)

// A number identifies a record. Entries are numbered from 1 in the order of the pack, and the bases of
// thin deltas come after them. Zero is no record.
type number uint32

// A record is what is kept of an entry. It has no pointers, so millions cost the collector nothing.
type record struct {
	offset int64     // of the entry
	size   int64     // of the object
	id     object.ID // zero, like typ, until the entry is resolved
	// base is zero for a whole object. It was resolved before this entry, so chains have no cycles.
	base number
	// Until they are resolved, the deltas that wait for one base form a list.
	firstDelta, nextDelta number
	deltaBytes            uint32
	depth                 uint16
	typ                   object.Type
	headerBytes           uint8
}

const (
	pageRecords = 1 << 12
	// pageBytes is what a page costs, with its share of the table and of the lists of awaited bases.
	pageBytes = pageRecords * 112
)

// An index finds records by number and by id. It grows by pages as entries arrive, so a pack's claim to
// have many costs nothing, and nothing large is ever copied.
type index struct {
	pages   [][]record
	records number
	table   []number // open addressing
	objects int      // in the table
	exempt  bool     // from indexBudget
}

// tableSeed keeps a sender from grinding ids that collide in the table.
var tableSeed = maphash.MakeSeed()

func (x *index) at(n number) *record { return &x.pages[(n-1)/pageRecords][(n-1)%pageRecords] }

// add appends a record. Pointers to records in the first page do not outlive the call.
func (x *index) add(r record) (number, error) {
	switch {
	case x.records == 0:
		x.pages = append(x.pages, make([]record, 0, 16))
	case x.records%pageRecords == 0:
		if !x.exempt && !indexBudget.TryAcquire(pageBytes) {
			return 0, ErrBusy
		}
		x.pages = append(x.pages, make([]record, 0, pageRecords))
	}
	page := &x.pages[len(x.pages)-1]
	*page = append(*page, r)
	x.records++
	return x.records, nil
}

func (x *index) release() {
	if !x.exempt && len(x.pages) > 1 {
		indexBudget.Release(int64(len(x.pages)-1) * pageBytes)
	}
	*x = index{}
}

// makeTable is called once, when the number of entries is beyond doubt.
func (x *index) makeTable() { x.table = make([]number, 1<<bits.Len32(uint32(x.records+x.records/3))) }

// cell returns the place in the table that holds id, or the empty one that would.
func (x *index) cell(id object.ID) *number {
	mask := uint64(len(x.table) - 1)
	for i := maphash.Bytes(tableSeed, id[:]); ; i++ {
		if cell := &x.table[i&mask]; *cell == 0 || x.at(*cell).id == id {
			return cell
		}
	}
}

// publish makes a resolved record findable. It returns the first record to have been resolved to that
// id, which stands for all its duplicates.
func (x *index) publish(n number) number {
	cell := x.cell(x.at(n).id)
	if *cell == 0 {
		*cell = n
		x.objects++
	}
	return *cell
}

// startingAt returns the entry that starts at offset, if there is one.
func (x *index) startingAt(offset int64) number {
	low, high := number(1), x.records+1
	for low < high {
		switch middle := low + (high-low)/2; {
		case x.at(middle).offset < offset:
			low = middle + 1
		case x.at(middle).offset > offset:
			high = middle
		default:
			return middle
		}
	}
	return 0
}
