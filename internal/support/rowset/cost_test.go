package rowset

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkLarge has far more rows than a core's caches hold, as a node has.
func BenchmarkLarge(b *testing.B) {
	const count = 3_000_000
	rows := make([][]byte, count)
	for i := range rows {
		rows[i] = fmt.Appendf(nil, "k%03x/refs/heads/agents/user-%d/%08x..revision..number", rand.N(300), i%45_000, rand.Uint32())
	}
	s := Of(append([][]byte{}, rows...), 2)
	var row []byte
	b.Run("find", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			for range s.From(rows[i%count], nil) {
				break
			}
		}
	})
	b.Run("add", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			row = append(append(row[:0], rows[i%count]...), byte(i/count))
			s.Add(row)
		}
	})
}
