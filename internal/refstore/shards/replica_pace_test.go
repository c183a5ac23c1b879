package shards

import (
	"runtime"
	"testing"
	"time"
)

func TestTheGapBringsReadsDownToTheLimitAndThenGoes(t *testing.T) {
	limit := callsPerCore * runtime.GOMAXPROCS(0)
	var p pacer
	now := time.Now()
	// run has gateways read for two seconds, each as often as the gap and its round trip allow.
	run := func(gateways int, roundTrip time.Duration) (perSecond int) {
		for end := now.Add(2 * time.Second); now.Before(end); {
			between := max(p.current(), roundTrip) / time.Duration(gateways)
			now, perSecond = now.Add(between), int(time.Second/between)
			p.count(now, callsPerCore)
		}
		return perSecond
	}
	if rate := run(limit/50, 2*time.Millisecond); rate > limit*11/10 || rate < limit*9/10 {
		t.Errorf("%d reads a second, with a limit of %d", rate, limit)
	}
	if run(1, 2*time.Millisecond); p.current() != 0 {
		t.Errorf("a quiet member still asks for a gap of %v", p.current())
	}
}
