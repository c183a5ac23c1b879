package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

// Most lost packets are sent again within a round trip, so a link that loses one in twenty hardly lags on
// average. But a few stall it for 200 ms or more, and a push rides on many. So each end of a link asks
// TCP what share of its packets was lost, and that counts as lag.
const (
	// lagOfTotalLoss makes one packet in a hundred count as 20 ms.
	lagOfTotalLoss = 2 * time.Second
	// Each reading keeps this much of the earlier ones' weight.
	lossMemory = 15.0 / 16
	// A link that has sent little is taken to have sent so many more, and its first loss is forgiven.
	presumedPackets = 100
	// Among many nodes few calls share a round, so each would pay for a system call.
	losslessRounds = 5
)

// lossMeter follows the packets that one end of a link sends.
type lossMeter struct {
	readAt, lag atomic.Int64

	mu sync.Mutex
	// TCP's counts at the last reading, and their recent rises.
	sentInAll, lostInAll uint32
	sent, lost           float64
}

// lossLag returns what this end's lost packets count for. It asks TCP once a round at most, and less often while none are lost.
func (l *link) lossLag() time.Duration {
	every := healthRound
	if l.loss.lag.Load() == 0 {
		every *= losslessRounds
	}
	if claim(&l.loss.readAt, every) {
		if sent, lost, ok := packetCounts(l.socket.Conn); ok {
			l.loss.update(sent, lost)
		}
	}
	return time.Duration(l.loss.lag.Load())
}

func (m *lossMeter) update(sentInAll, lostInAll uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent = m.sent*lossMemory + float64(sentInAll-m.sentInAll)
	m.lost = m.lost*lossMemory + float64(int32(lostInAll-m.lostInAll)) // It falls if a packet turns up after all.
	m.sentInAll, m.lostInAll = sentInAll, lostInAll
	m.lag.Store(int64(float64(lagOfTotalLoss) * max(m.lost-1, 0) / (m.sent + presumedPackets)))
}
