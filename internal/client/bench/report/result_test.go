package report

import (
	"encoding/json"
	"errors"
	"testing"
	"time"
)

func TestMissesCountAsEndlessWaits(t *testing.T) {
	var s Series
	for ms := range 98 {
		s.add(time.Duration(ms+1)*time.Millisecond, nil)
	}
	s.add(0, errors.New("refused"))
	s.add(0, errors.New("timed out"))
	if p50 := *s.Quantile(0.5); p50 < 50 || p50 > 50*bucketRatio {
		t.Errorf("p50 is %v ms", p50)
	}
	if p99 := s.Quantile(0.99); p99 != nil {
		t.Errorf("p99 is %v ms with two misses in a hundred", p99)
	}
}

func TestWaitRunsFromWhenDueAndWarmupIsLeftOut(t *testing.T) {
	now := time.Now()
	r := NewRecorder(now.Add(-time.Minute), now.Add(time.Hour))
	r.Ended("push/create", "a", now.Add(-2*time.Minute), nil)
	r.Ended("push/create", "a", now.Add(-30*time.Second), nil)
	if s := r.Result().Series[Push]; s.Micros.Count != 1 || *s.Quantile(1) < 30_000 {
		t.Errorf("recorded %+v", s)
	}
}

func TestResultsMergeThroughJSON(t *testing.T) {
	now, sum := time.Now(), NewResult()
	for _, load := range []struct {
		pushes int
		wait   time.Duration
	}{{990, time.Minute}, {10, time.Hour}} {
		r := NewRecorder(now.Add(-2*time.Hour), now.Add(time.Hour))
		for range load.pushes {
			r.Ended(Push, "a", time.Now().Add(-load.wait), nil)
		}
		r.Failed("final check", ErrWrong)
		r.Tick(now, 0, 0)
		text, _ := json.Marshal(r.Result())
		var one Result
		if err := json.Unmarshal(text, &one); err != nil {
			t.Fatal(err)
		}
		sum.Merge(&one)
	}
	push := sum.Series[Push]
	if *push.Quantile(0.99) > 120_000 || *push.Quantile(0.991) < 3_600_000 || sum.Done[Push] != 1000 ||
		sum.Wrong != 2 || len(sum.Timeline) != 1 || sum.Timeline[0].Pushes != 1000 {
		t.Errorf("the sum is:\n%v", sum)
	}
}
