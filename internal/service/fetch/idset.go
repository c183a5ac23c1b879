package fetch

import (
	"bufio"
	"bytes"
	"cmp"
	"maps"
	"os"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// maxIDs is how many ids an idSet has in memory (I7).
var maxIDs = limit.Of[int64](4<<20, 96)

// idsPerBlock is how many ids one lookup reads of a run.
var idsPerBlock = limit.Of(128, 4)

// idSet is a set of any size. It is a log-structured merge tree that never merges: whenever its memory is full, it
// writes the ids to a temporary file as one sorted run. So a mirror of millions of branches costs disk, and is not
// refused. The caller must close it, and may trust its answers only if that succeeds.
type idSet struct {
	scratchDir string
	recent     set
	// count includes the ids in the file.
	count int64

	file *os.File
	runs []idRun
	// block is what was last read.
	block   []byte
	failure error
}

// idRun is the ids between two offsets of the file.
type idRun struct {
	from, to int64
	// firsts has the first id of each block.
	firsts []object.ID
}

func newIDSet(scratchDir string) *idSet { return &idSet{scratchDir: scratchDir, recent: set{}} }

func (s *idSet) has(id object.ID) bool {
	return s.recent.has(id) || slices.ContainsFunc(s.runs, func(run idRun) bool { return s.inRun(run, id) })
}

func (s *idSet) inRun(run idRun, id object.ID) bool {
	next, found := slices.BinarySearchFunc(run.firsts, id, object.ID.Compare)
	if found || next == 0 {
		return found
	}
	from := run.from + int64((next-1)*len(s.block))
	block := s.block[:min(int64(len(s.block)), run.to-from)]
	_, err := s.file.ReadAt(block, from)
	s.failure = cmp.Or(s.failure, err)
	for stored := range slices.Chunk(block, object.IDBytes) {
		if order := bytes.Compare(stored, id[:]); order >= 0 {
			return order == 0
		}
	}
	return false
}

func (s *idSet) add(id object.ID) error {
	if s.recent.add(id) {
		s.count++
	}
	if int64(len(s.recent)) >= maxIDs && s.failure == nil {
		s.failure = s.spill()
	}
	return s.failure
}

func (s *idSet) spill() (err error) {
	var run idRun
	if s.file == nil {
		if s.file, err = space.NamelessFile(s.scratchDir); err != nil {
			return err
		}
		s.block = make([]byte, idsPerBlock*object.IDBytes)
	} else {
		run.from = s.runs[len(s.runs)-1].to
	}
	ids := slices.AppendSeq(make([]object.ID, 0, len(s.recent)), maps.Keys(s.recent))
	slices.SortFunc(ids, object.ID.Compare)
	out := bufio.NewWriter(s.file)
	for i := range ids {
		if i%idsPerBlock == 0 {
			run.firsts = append(run.firsts, ids[i])
		}
		_, _ = out.Write(ids[i][:]) // Flush reports any failure.
	}
	run.to = run.from + int64(len(ids)*object.IDBytes)
	s.runs = append(s.runs, run)
	clear(s.recent)
	return out.Flush()
}

// close returns the first failure to read or write the file.
func (s *idSet) close() error {
	if s.file != nil {
		_ = s.file.Close() // It has no name, and nothing more is read.
	}
	return s.failure
}
