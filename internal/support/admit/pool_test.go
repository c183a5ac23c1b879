package admit

import (
	"fmt"
	"testing"
)

func TestGreedyCredentialsLeaveSomeOfAPoolForSmallRequestsAndForAnother(t *testing.T) {
	const allowanceBytes, stepBytes = 1 << 30, 64 << 10
	for _, greedy := range []int{1, 3, 100} {
		var p Pool
		p.Allow(allowanceBytes)
		for _, size := range []Size{Large, Small} {
			before := p.Bytes()
			for i := range allowanceBytes / stepBytes {
				p.Take(fmt.Sprint(i%greedy), stepBytes, size)
			}
			if p.Bytes() == before || p.Bytes() > allowanceBytes {
				t.Errorf("%d credentials took it from %d bytes to %d", greedy, before, p.Bytes())
			}
		}
		if !p.Take("modest", stepBytes, Small) {
			t.Errorf("%d credentials left nothing", greedy)
		}
	}
}
