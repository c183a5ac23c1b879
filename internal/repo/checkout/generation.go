package checkout

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/space"
)

// A row is 48 bytes, then 4 for each child, padded to a multiple of 16:
//
//	0         4      5      9    29       34       38               42     46  48
//	checksum  kind   repo   id   offset   length   entry checksum   size       children
//
// In the row of a tree's graph, length counts the children.
const (
	headerBytes, childBytes, alignBytes = 48, 4, 16

	// maxRowsBytes bounds the rows of a generation, at about 18 million, and so its index at about 300 MB (I7).
	// It counts as full at half of that, which leaves the other half to the checkouts that are being added.
	maxRowsBytes = 1 << 30

	// The names of a generation's files end in these. A new format needs new ones.
	rowsSuffix, entriesSuffix = ".rows", ".entries"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// kind says what a row holds.
type kind byte

const (
	// kindWhole and kindDelta are entries that were kept by themselves.
	kindWhole kind = iota + 1
	kindDelta
	// kindObject is a tree or blob of a checkout. It has no entry if that was too large, or found no room.
	kindObject
	// kindStructure reaches a tree and all the trees below it, and kindFiles all the blobs below it. They
	// are apart so that a blobless clone reads no blob.
	kindStructure
	kindFiles
)

func (k kind) hasChildren() bool { return k >= kindStructure }

type rowKey struct {
	kind kind
	repo cluster.RepoID
	id   object.ID
}

// address is where a row starts, in units of alignBytes.
type address uint32

// row is the fixed part of a row.
type row struct {
	rowKey
	address address
	// The entry has length bytes from offset. Size is that of the object, and stops at 4 GiB.
	offset                 int64
	length, checksum, size uint32
}

// newRow has an entry, or children, or neither.
type newRow struct {
	key      rowKey
	size     int64
	entry    []byte
	children []address
}

// generation is two append-only files. A row follows its children, so every prefix of the rows is closed.
type generation struct {
	path          string
	room          *space.Guard
	maxBytes      int64
	born          time.Time
	rows, entries *os.File
	// mapped is the file of rows. The collector unmaps it, so whatever reads it must defer survive.
	mapped []byte
	// damaged is set once a read or a write has failed. The next clone then starts another generation.
	damaged atomic.Bool

	// appending is held while the files are written, so that a slow disk holds up no reader.
	appending               sync.Mutex
	rowsBytes, entriesBytes atomic.Int64

	mu   sync.RWMutex
	seed maphash.Seed
	// index leads from the hash of a key to its row. A row whose hash is taken has the next that is free.
	index map[uint32]address
}

// openGeneration creates the files, or else indexes the rows up to the first that is not sound.
func openGeneration(path string, room *space.Guard, maxBytes int64) (_ *generation, err error) {
	g := &generation{path: path, room: room, maxBytes: maxBytes, seed: maphash.MakeSeed(), index: map[uint32]address{}}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if g.rows, err = openFile(path+rowsSuffix, &g.rowsBytes); err != nil {
		return nil, err
	}
	if g.entries, err = openFile(path+entriesSuffix, &g.entriesBytes); err != nil {
		return nil, errors.Join(err, g.rows.Close())
	}
	if g.mapped, err = syscall.Mmap(int(g.rows.Fd()), 0, maxRowsBytes, syscall.PROT_READ, syscall.MAP_SHARED); err != nil {
		return nil, errors.Join(err, g.rows.Close(), g.entries.Close())
	}
	runtime.AddCleanup(g, func(mapped []byte) { _ = syscall.Munmap(mapped) }, g.mapped)
	for at := address(0); at < g.end(); {
		r, sound := g.row(at)
		if !sound {
			break
		}
		g.insert(r.rowKey, at)
		at += address(r.bytes() / alignBytes)
		if r.offset+int64(r.length) > g.entriesBytes.Load() && !r.kind.hasChildren() {
			g.damaged.Store(true)
		}
	}
	return g, nil
}

func openFile(path string, size *atomic.Int64) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	size.Store(info.Size())
	return file, nil
}

func removeFiles(path string) {
	_, _ = os.Remove(path+rowsSuffix), os.Remove(path+entriesSuffix) // If they stay, the next start tries again.
}

// discard gives back the disk of the entries at once. A clone that is still being sent some gets them from the packs.
func (g *generation) discard() {
	removeFiles(g.path)
	panics.Go(func() {
		_, _ = g.rows.Close(), g.entries.Close() // which may free gigabytes
	})
}

// end is the address of the next row.
func (g *generation) end() address {
	return address((min(g.rowsBytes.Load(), maxRowsBytes) + alignBytes - 1) / alignBytes)
}

func (g *generation) isFull() bool {
	rows := g.rowsBytes.Load()
	return rows+g.entriesBytes.Load() >= g.maxBytes || rows >= maxRowsBytes/2
}

// isSpent reports whether another generation should take its place.
func (g *generation) isSpent() bool {
	return g.damaged.Load() || g.isFull() && time.Since(g.born) >= minGenerationAge
}

// bytes is the length of the row with its children.
func (r *row) bytes() int64 {
	if !r.kind.hasChildren() {
		return headerBytes
	}
	return (headerBytes + childBytes*int64(r.length) + alignBytes - 1) / alignBytes * alignBytes
}

// row reads a row, and reports whether it is sound.
func (g *generation) row(at address) (r row, sound bool) {
	defer g.survive(debug.SetPanicOnFault(true))
	b := g.mapped[:min(g.rowsBytes.Load(), maxRowsBytes)]
	if b = b[min(int(at)*alignBytes, len(b)):]; len(b) >= headerBytes {
		r = row{
			rowKey: rowKey{kind(b[4]), cluster.RepoID(le.Uint32(b[5:])), object.ID(b[9:])}, address: at,
			offset: int64(b[29])<<32 | int64(le.Uint32(b[30:])),
			length: le.Uint32(b[34:]), checksum: le.Uint32(b[38:]), size: le.Uint32(b[42:]),
		}
		// The address is part of the checksum, so a row that has come to lie elsewhere fails.
		sound = r.bytes() <= int64(len(b)) && crc32.Update(uint32(at), castagnoli, b[4:r.bytes()]) == le.Uint32(b)
	}
	if !sound {
		g.damaged.Store(true)
	}
	return r, sound
}

// appendChildren appends the addresses of a sound row's children, last first, and reports whether it could read them.
func (g *generation) appendChildren(to []address, r *row) (_ []address, sound bool) {
	defer g.survive(debug.SetPanicOnFault(true))
	children := g.mapped[int(r.address)*alignBytes+headerBytes:]
	for i := int(r.length) - 1; i >= 0; i-- {
		to = append(to, address(le.Uint32(children[i*childBytes:])))
	}
	return to, true
}

// survive is deferred by whatever reads the mapped file. A disk that fails to read a page raises a signal, which
// would otherwise end the process.
func (g *generation) survive(panickedOnFault bool) {
	debug.SetPanicOnFault(panickedOnFault)
	switch fault := recover(); fault.(type) {
	case nil:
	case interface{ Addr() uintptr }:
		g.damaged.Store(true)
	default:
		panic(fault)
	}
	runtime.KeepAlive(g)
}

// verify reports whether some bytes are a row's entry.
func (g *generation) verify(r row, entry []byte) bool {
	sound := len(entry) == int(r.length) && crc32.Checksum(entry, castagnoli) == r.checksum
	if !sound {
		g.damaged.Store(true)
	}
	return sound
}

func (g *generation) hash(key rowKey) uint32 {
	return uint32(maphash.Bytes(g.seed, key.id[:])) + uint32(key.repo)<<16 + uint32(key.kind)<<8
}

func (g *generation) lookUp(hash uint32) (address, bool) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	at, taken := g.index[hash]
	return at, taken
}

func (g *generation) find(key rowKey) (row, bool) {
	for hash := g.hash(key); ; hash++ {
		at, taken := g.lookUp(hash)
		if !taken {
			return row{}, false
		}
		if r, sound := g.row(at); sound && r.rowKey == key {
			return r, true
		}
	}
}

func (g *generation) insert(key rowKey, at address) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for hash := g.hash(key); ; hash++ {
		if _, taken := g.index[hash]; !taken {
			g.index[hash] = at
			return
		}
	}
}

// append adds the rows whose keys are new, which must all differ. So an object has one row, and is sent once (I6).
func (g *generation) append(batch []newRow) error {
	g.appending.Lock()
	defer g.appending.Unlock()
	var entryBytes int
	for _, next := range batch {
		entryBytes += len(next.entry)
	}
	added, rows, entries := make([]row, 0, len(batch)), make([]byte, 0, len(batch)*headerBytes), make([]byte, 0, entryBytes)
	for _, next := range batch {
		if _, found := g.find(next.key); found {
			continue
		}
		r := row{
			rowKey: next.key, address: g.end() + address(len(rows)/alignBytes), offset: g.entriesBytes.Load() + int64(len(entries)),
			length: uint32(len(next.entry) + len(next.children)), checksum: crc32.Checksum(next.entry, castagnoli),
			size: uint32(min(next.size, math.MaxUint32)),
		}
		added, rows, entries = append(added, r), r.appendTo(rows, next.children), append(entries, next.entry...)
	}
	if err := g.write(rows, entries); err != nil {
		return errors.Join(ErrUnavailable, err)
	}
	for _, r := range added {
		g.insert(r.rowKey, r.address)
	}
	return nil
}

func (g *generation) write(rows, entries []byte) error {
	// A row that fails its checksum is not found, and must not get a twin.
	if g.damaged.Load() || g.rowsBytes.Load()+int64(len(rows)) > maxRowsBytes {
		return fmt.Errorf("%s is damaged or full", g.path)
	}
	if err := g.room.Take(len(rows) + len(entries)); err != nil {
		return err
	}
	_, err := g.entries.WriteAt(entries, g.entriesBytes.Load())
	if err == nil {
		_, err = g.rows.WriteAt(rows, g.rowsBytes.Load())
	}
	if err != nil {
		g.damaged.Store(true)
		return err
	}
	g.entriesBytes.Add(int64(len(entries)))
	g.rowsBytes.Add(int64(len(rows)))
	return nil
}

func (r *row) appendTo(b []byte, children []address) []byte {
	start := len(b)
	b = append(le.AppendUint32(append(b, 0, 0, 0, 0, byte(r.kind)), uint32(r.repo)), r.id[:]...)
	b = append(b, byte(r.offset>>32))
	for _, field := range [...]uint32{uint32(r.offset), r.length, r.checksum, r.size} {
		b = le.AppendUint32(b, field)
	}
	b = append(b, 0, 0)
	for _, child := range children {
		b = le.AppendUint32(b, uint32(child))
	}
	b = append(b, make([]byte, start+int(r.bytes())-len(b))...)
	le.PutUint32(b[start:], crc32.Update(uint32(r.address), castagnoli, b[start+4:]))
	return b
}
