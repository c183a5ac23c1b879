package line

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"coppice.dev/coppice/internal/store/packstore"
)

// pushSizes are ways in which the sizes of pushes may run, the last few chosen to defeat merging.
var pushSizes = map[string]func(i int, random *rand.Rand) float64{
	"Equal":     func(int, *rand.Rand) float64 { return 20 << 10 },
	"Typical":   func(_ int, r *rand.Rand) float64 { return (20 << 10) * math.Exp(0.8*r.NormFloat64()) },
	"Wild":      func(_ int, r *rand.Rand) float64 { return min((20<<10)*math.Exp(2.5*r.NormFloat64()), 1<<30) },
	"Shrinking": func(i int, _ *rand.Rand) float64 { return (16 << 20) * math.Pow(0.7, float64(i%32)) },
	"Lumpy":     func(i int, _ *rand.Rand) float64 { return float64(300 + int64(max(0, i%50-48))*LargePackBytes) },
}

// simulate pushes to a line, and makes at once each merge that is due. It returns the most packs that
// the line had, and how many times the average byte was written.
func simulate(pushes int, size func(int, *rand.Rand) float64, due func(*Line) []Pack) (most int, writes float64) {
	l, random := New("ref"), rand.New(rand.NewPCG(1, 2))
	var written int64
	for i := range pushes {
		l = l.Append(packstore.Location{Size: 1 + int64(size(i, random))}, 1)
		most = max(most, len(l.Packs))
		for run := due(l); run != nil; run = due(l) {
			written += Size(run)
			l, _ = l.Replace(run, packstore.Location{Size: Size(run)})
		}
	}
	return most, 1 + float64(written)/float64(Size(l.Packs))
}

func workers(l *Line) []Pack {
	if run := l.SmallCompaction(); run != nil {
		return run
	}
	return l.LargeCompaction()
}

func TestMergingKeepsALineShortAndWritesEachByteAFewTimes(t *testing.T) {
	for name, size := range pushSizes {
		most, writes := simulate(30_000, size, workers)
		if most >= overflowPacks || writes > 9 {
			t.Errorf("%s: up to %d packs, and each byte written %.1f times", name, most, writes)
		}
		if most, writes := simulate(30_000, size, (*Line).Overflow); most > overflowPacks || writes > 9 {
			t.Errorf("%s, with no workers: up to %d packs, and each byte written %.1f times", name, most, writes)
		}
	}
}

func BenchmarkMerging(b *testing.B) {
	for name, size := range pushSizes {
		for _, pushes := range []int{1000, 30_000, 1_000_000} {
			b.Run(fmt.Sprint(name, "/", pushes), func(b *testing.B) {
				for b.Loop() {
					most, writes := simulate(pushes, size, workers)
					b.ReportMetric(float64(most), "most-packs")
					b.ReportMetric(writes, "writes/byte")
				}
			})
		}
	}
}
