package shards

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStreamOfReadsRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 10 * time.Millisecond
		var bucket leakyBucket
		for _, c := range []struct {
			reads, rested int
			gap           time.Duration
		}{{quietReads, 0, 0}, {100, 0, usual}, {100, 100 - quietReads, 0}, {quietReads, 0, 0}} {
			rested := 0
			for range c.reads {
				rested += int(bucket.restOf(usual) / usual)
				time.Sleep(c.gap)
			}
			if rested != c.rested {
				t.Errorf("of %d reads that were %v apart, %d rested", c.reads, c.gap, rested)
			}
			time.Sleep(2 * quietReads * usual)
		}
	})
}
