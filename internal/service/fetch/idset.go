package fetch

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"iter"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// maxIDs is how many ids an idSet has in memory (I7).
var maxIDs = limit.Of[int64](4<<20, 96)

// idsPerBlock is how many ids one lookup reads of a run.
var idsPerBlock = limit.Of(128, 4)

// idSet is a set of any size. It is a log-structured merge tree: whenever its memory is full, it writes the ids to a
// temporary file as one sorted run, together with those of the runs that are no larger. So a mirror of millions of
// branches costs disk, and is not refused. The caller must close it, and may trust its answers only if that succeeds.
type idSet struct {
	scratchDir string
	recent     set
	format     object.Format
	// count includes the ids in the files.
	count int64

	// Each of runs is larger than all the later ones together, so they are few.
	runs []*idRun
	// block is what was last read.
	block   []byte
	failure error
}

// idRun is a file of ids, in order.
type idRun struct {
	file  *space.Scratch
	count int
	// firsts has the first id of each block.
	firsts []object.ID
}

func newIDSet(scratchDir string) *idSet { return &idSet{scratchDir: scratchDir, recent: set{}} }

func (s *idSet) has(id object.ID) bool {
	return s.recent.has(id) || slices.ContainsFunc(s.runs, func(run *idRun) bool { return s.inRun(run, id) })
}

func (s *idSet) inRun(run *idRun, id object.ID) bool {
	next, found := slices.BinarySearchFunc(run.firsts, id, object.ID.Compare)
	if found || next == 0 {
		return found
	}
	first := (next - 1) * idsPerBlock
	block := s.block[:min(idsPerBlock, run.count-first)*s.format.Size()]
	_, err := run.file.ReadAt(block, int64(first*s.format.Size()))
	s.failure = cmp.Or(s.failure, err)
	for stored := range slices.Chunk(block, s.format.Size()) {
		if order := bytes.Compare(stored, s.format.Bytes(&id)); order >= 0 {
			return order == 0
		}
	}
	return false
}

func (s *idSet) add(id object.ID) error {
	if s.recent.add(id) {
		s.count, s.format = s.count+1, max(s.format, id.Format())
	}
	if int64(len(s.recent)) >= maxIDs && s.failure == nil {
		err := s.spill()
		s.failure = cmp.Or(s.failure, err)
	}
	return s.failure
}

func (s *idSet) spill() error {
	file, err := space.NewScratch(s.scratchDir)
	if err != nil {
		return err
	}
	ids, count := slices.Values(slices.SortedFunc(maps.Keys(s.recent), object.ID.Compare)), len(s.recent)
	for len(s.runs) > 0 && s.runs[len(s.runs)-1].count <= count {
		last := s.runs[len(s.runs)-1]
		defer last.file.Close()
		ids, count, s.runs = s.merge(ids, last), count+last.count, s.runs[:len(s.runs)-1]
	}
	run, out := &idRun{file: file}, bufio.NewWriter(file)
	for id := range ids {
		if run.count%idsPerBlock == 0 {
			run.firsts = append(run.firsts, id)
		}
		run.count++
		_, _ = out.Write(s.format.Bytes(&id)) // Flush reports any failure.
	}
	s.runs, s.block = append(s.runs, run), make([]byte, idsPerBlock*s.format.Size())
	clear(s.recent)
	return out.Flush()
}

// merge yields some ids, which are in order, together with those of a run.
func (s *idSet) merge(ids iter.Seq[object.ID], run *idRun) iter.Seq[object.ID] {
	return func(yield func(object.ID) bool) {
		in := bufio.NewReader(io.NewSectionReader(run.file, 0, int64(run.count*s.format.Size())))
		var stored object.ID
		left := run.count
		read := func() bool {
			if left == 0 {
				return false
			}
			left--
			_, err := io.ReadFull(in, s.format.Bytes(&stored))
			s.failure = cmp.Or(s.failure, err)
			return err == nil
		}
		more := read()
		for id := range ids {
			for ; more && stored.Compare(id) < 0; more = read() {
				if !yield(stored) {
					return
				}
			}
			if !yield(id) {
				return
			}
		}
		for more && yield(stored) {
			more = read()
		}
	}
}

// close returns the first failure to read or write a file.
func (s *idSet) close() error {
	for _, run := range s.runs {
		_ = run.file.Close() // It has no name, and nothing more is read.
	}
	return s.failure
}
