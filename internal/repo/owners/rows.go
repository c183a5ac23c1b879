package owners

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

// An owner's refs lie on every shard. So that a push need not ask them all, the owner has a row for each, with its name and tip.
// The rows are one record, with a copy in each of two slots, the homes of the owner's user name. A third slot is the spare.
//
//  1. Before a swap, its writer puts a notice for the ref at both homes of each owner, or at the spare for a home that is down.
//     The notice is stamped with the epoch, and the swap relies on that. Later swaps use the same notice (notify.go).
//  2. Once the ref's watermark has passed the stamp, a worker swaps the notice for the ref's row. The spare's notices are handed to
//     the homes (settle.go).
//  3. A reader believes a row that both homes have, unless either has a notice for it. It reads the other refs' records (shown.go).
//
// The invariant: while the spare has no notice for a ref, each home has a notice for it or the right row. Check tests that, and
// test/model/rows.pml has the protocol.
//
// A wide notice stands for all the refs of an owner, and is settled from the owner tables. One whose owner has too many refs for
// rows stays, and says that the owner is large.

// MaxRows bounds the rows of one credential under one user name (I7).
var MaxRows = 4096

const (
	maxRowsBytes = 256 << 10
	rowsFormat   = 1
	// maxSalts bounds the search for a slot in some domain.
	maxSalts = 8 * cluster.Slots
)

// place is where one copy of a user name's rows and notices is. Their keys are named
//
//	user name, salt, NUL, layout, credential, ref
//
// The salt chooses the slot. Rows and wide notices have no ref.
type place struct {
	repo   cluster.RepoID
	layout cluster.Epoch
	name   uint64
	salt   int
}

// places are a user name's. A writer tells two of the three and a reader hears two, so they always meet. The spare is in a third
// domain, or else in the first home's, which the user name then cannot do without.
type places struct {
	homes [2]place
	spare place
}

func placesOf(layout *cluster.RowLayout, repo cluster.RepoID, name uint64) (p places) {
	p.homes = homesIn(layout, repo, name)
	first, second := layout.Domains[p.homes[0].slot()], layout.Domains[p.homes[1].slot()]
	if layout.Count == 2 { // Release 0.5 has a second spare before it, whose salt fixes this one's.
		p.spare = p.homes[1].nextOutside(layout, first).nextOutside(layout, second)
	} else {
		p.spare = p.homes[1].nextOutside(layout, first, second)
	}
	return p
}

// homesIn is placesOf without the spare, which most requests do not need.
func homesIn(layout *cluster.RowLayout, repo cluster.RepoID, name uint64) [2]place {
	first := place{repo: repo, layout: layout.ID, name: name}
	return [2]place{first, first.nextOutside(layout, layout.Domains[first.slot()])}
}

// nextOutside returns the place of the next salt that is in none of some domains.
func (p place) nextOutside(layout *cluster.RowLayout, domains ...uint16) place {
	for p.salt++; p.salt < maxSalts && slices.Contains(domains, layout.Domains[p.slot()]); {
		p.salt++
	}
	return p
}

func (p place) slot() cluster.Slot { return refstore.Key{Repo: p.repo, Name: p.head()}.Slot() }

func (p place) head() string {
	name := strconv.AppendUint(make([]byte, 0, 32), p.name, 36)
	return string(strconv.AppendInt(append(name, '.'), int64(p.salt), 10))
}

// prefix begins the names of all the place's keys.
func (p place) prefix() string {
	return string(binary.BigEndian.AppendUint64(append([]byte(p.head()), 0), uint64(p.layout)))
}

// ownPrefix begins those of one credential, whether or not its owner is verified.
func (p place) ownPrefix(group uint32) string {
	return p.prefix() + string(binary.BigEndian.AppendUint32(nil, group&^verifiedBit))
}

// holding is one owner's keys at a place.
type holding struct {
	place
	group uint32
}

func (h holding) key(kind refstore.Kind, ref string) refstore.Key {
	return refstore.Key{Kind: kind, Repo: h.repo, Name: h.ownPrefix(h.group) + string([]byte{byte(h.group & verifiedBit)}) + ref}
}

func (h holding) rowsKey() refstore.Key { return h.key(refstore.KindRows, "") }

// parseKey undoes holding.key.
func parseKey(key refstore.Key) (h holding, ref string, err error) {
	const fixedBytes = 8 + 4 + 1
	head, rest, _ := strings.Cut(key.Name, "\x00")
	name, salt, _ := strings.Cut(head, ".")
	if h.name, err = strconv.ParseUint(name, 36, 64); err == nil {
		h.salt, err = strconv.Atoi(salt)
	}
	if err != nil || len(rest) < fixedBytes {
		return h, "", fmt.Errorf("the key %q: %w", key.Name, wire.ErrMalformed)
	}
	fixed := []byte(rest[:fixedBytes])
	h.repo, h.layout = key.Repo, cluster.Epoch(binary.BigEndian.Uint64(fixed))
	h.group = binary.BigEndian.Uint32(fixed[8:]) | uint32(fixed[12])
	return h, rest[fixedBytes:], nil
}

// allRefs is the ref of a wide notice.
const allRefs = ""

// notice says that swaps of a ref may come, until its watermark has passed the stamp.
type notice struct {
	holding
	ref     string
	version refstore.Version
	stamp   cluster.Epoch
	// size is that of a wide notice's owner, when it was last counted.
	size size
}

// size is how many refs an owner has.
type size byte

const (
	small size = iota // Its rows would fit, or it has not been counted.
	large
	huge // It has over MaxOthers.
)

func (n notice) key() refstore.Key { return n.holding.key(refstore.KindNotice, n.ref) }

func (n notice) exists() bool { return n.version != refstore.Absent }

// put is the step that replaces the notice that was read, or any narrow one with an earlier stamp. So values sort by their stamps.
func (n notice) put() refstore.Step {
	value := append(binary.BigEndian.AppendUint64([]byte{rowsFormat}, uint64(n.stamp)), byte(n.size))
	return refstore.Step{Key: n.key(), Expect: n.version, Put: value, Raises: n.ref != allRefs}
}

func (n notice) remove() refstore.Step {
	return refstore.Step{Key: n.key(), Expect: n.version, Delete: true}
}

func decodeNotice(e refstore.Entry) (n notice, err error) {
	if n.holding, n.ref, err = parseKey(e.Key); err != nil || e.Version == refstore.Absent {
		return n, err
	}
	if len(e.Value) != 1+8+1 || e.Value[0] != rowsFormat {
		return n, fmt.Errorf("the notice %q: %w", e.Key.Name, wire.ErrMalformed)
	}
	n.version, n.stamp, n.size = e.Version, cluster.Epoch(binary.BigEndian.Uint64(e.Value[1:])), size(e.Value[9])
	return n, nil
}

// row is an owner's ref.
type row struct {
	ref         string
	tip, peeled object.ID
	// time is when the ref last moved, as in a label.
	time uint64
}

func byRef(a, b row) int { return strings.Compare(a.ref, b.ref) }

func rowOf(r *refdb.Record) row { return row{r.Ref(), r.Tip, r.Peeled, timeOf(r)} }

// encodeRows takes them in order of ref, and stores of each name only what differs from the last.
func encodeRows(rows []row) []byte {
	w, last := wire.Writer{rowsFormat}, ""
	w.Len(len(rows))
	for _, r := range rows {
		same := 0
		for same < min(len(last), len(r.ref)) && last[same] == r.ref[same] {
			same++
		}
		w.Uint(uint64(same))
		w.Text(r.ref[same:])
		w.Uint(r.time)
		writeID(&w, r.tip)
		writeID(&w, r.peeled)
		last = r.ref
	}
	return w
}

func writeID(w *wire.Writer, id object.ID) {
	if id.IsZero() {
		w.Bytes(nil)
	} else {
		w.Bytes(id.Format().Bytes(&id))
	}
}

// decodeRows takes an empty value for no rows.
func decodeRows(value []byte) ([]row, error) {
	if len(value) == 0 {
		return nil, nil
	}
	in, last := wire.NewReader(value), ""
	if in.Byte() != rowsFormat {
		return nil, fmt.Errorf("an owner's rows: %w", wire.ErrMalformed)
	}
	rows := make([]row, in.Len())
	for i := range rows {
		r, same := &rows[i], in.Uint()
		if same > uint64(len(last)) {
			return nil, fmt.Errorf("an owner's rows: %w", wire.ErrMalformed)
		}
		r.ref, r.time = last[:same]+string(in.Bytes()), in.Uint()
		copy(r.tip[:], in.Bytes())
		copy(r.peeled[:], in.Bytes())
		last = r.ref
	}
	return rows, in.Done()
}

// putRows is the step that replaces an owner's rows, unless they are too many.
func (h holding) putRows(version refstore.Version, rows []row) (_ refstore.Step, fits bool) {
	step := refstore.Step{Key: h.rowsKey(), Expect: version, Delete: true}
	if len(rows) == 0 || len(rows) > MaxRows {
		return step, len(rows) == 0
	}
	slices.SortFunc(rows, byRef)
	value := encodeRows(rows)
	if len(value) > maxRowsBytes {
		return step, false
	}
	step.Put, step.Delete = value, false
	return step, true
}
