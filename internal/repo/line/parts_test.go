package line

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wire"
)

// weighing is a store that keeps only sizes, so a test can grow a line to full size.
type weighing struct {
	packstore.Store
	written int64
	// sections has where the blobs and the structure of each pack end.
	sections map[packstore.Name][3]int64
	zeros    []byte
}

type weighed struct {
	at    packstore.Location
	total *int64
}

func (s *weighing) Create(_ context.Context, name packstore.Name) packstore.Writer {
	return &weighed{packstore.Location{Name: name, Nodes: []cluster.NodeID{10, 20, 30}}, &s.written}
}

func (w *weighed) Write(p []byte) (int, error) {
	w.at.Size += int64(len(p))
	*w.total += int64(len(p))
	return len(p), nil
}

func (w *weighed) Commit() (packstore.Location, error) { return w.at, nil }
func (w *weighed) Abort()                              {}

// store lays out a pack as package pack does, from some others and some new bytes. Of those, 2% are index and 8% structure.
func (s *weighing) store(l *Line, run []Pack, fresh int64) packstore.Location {
	w := packstore.NewExtentWriter(context.Background(), s, packstore.NewName(1, 1, 100_000), Size(l.Packs))
	write := func(from, to int64) error {
		for ; from < to; from += int64(len(s.zeros)) {
			w.Write(s.zeros[:min(to-from, int64(len(s.zeros)))])
		}
		return nil
	}
	var ends [3]int64
	for section, percent := range []int64{90, 8} {
		write(0, fresh*percent/100)
		ends[section+1] = ends[section] + fresh*percent/100
		for _, k := range run {
			from, to := s.sections[k.Name][section], s.sections[k.Name][section+1]
			packstore.Splice(w, k.Location, from, to, write)
			ends[section+1] += to - from
		}
		w.EndSection()
	}
	write(ends[2], Size(run)+fresh)
	at, _ := w.Commit()
	s.sections[at.Name] = ends
	return at
}

func TestATrunkOfFullSizeHasASmallRecordAndItsMergesCopyLittle(t *testing.T) {
	zeros := make([]byte, 64<<20)
	for _, pushBytes := range []int64{8 << 20, 100 << 20, 1 << 30, 8 << 30} {
		t.Run(fmt.Sprint(pushBytes>>20, "MiB"), func(t *testing.T) {
			s, l, random := &weighing{sections: map[packstore.Name][3]int64{}, zeros: zeros}, New("trunk"), rand.New(rand.NewPCG(1, 1))
			var mostCopied, largestPart, largestPack int64
			for Size(l.Packs) < 300e9 {
				l = l.Append(s.store(l, nil, pushBytes/2+random.Int64N(pushBytes)), 1)
				for run := l.LargeCompaction(); run != nil; run = l.LargeCompaction() {
					before := s.written
					l, _ = l.Replace(run, s.store(l, run, 0))
					mostCopied, largestPack = max(mostCopied, s.written-before), max(largestPack, Size(run))
				}
			}
			for _, part := range l.Parts() {
				largestPart = max(largestPart, part.Size)
			}
			var record wire.Writer
			l.Encode(&record)
			t.Logf("%d packs of up to %d MiB, %d parts of up to %d MiB, a record of %d bytes, %.1f writes a byte, up to %d MiB a merge",
				len(l.Packs), largestPack>>20, len(l.Parts()), largestPart>>20, len(record), float64(s.written)/300e9, mostCopied>>20)
			if len(record) > 20<<10 || largestPart > 1<<30 || mostCopied > 8<<30 {
				t.Fail()
			}
			if !reflect.DeepEqual(Decode(wire.NewReader(record), 1, 1, l.Ref).Packs, l.Packs) {
				t.Error("the record does not give back its packs")
			}
		})
	}
}
