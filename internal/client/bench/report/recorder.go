package report

import (
	"errors"
	"regexp"
	"strings"
	"sync"
	"time"
)

// ErrWrong marks an answer that breaks a promise, as opposed to a failure to answer.
var ErrWrong = errors.New("wrong answer")

// maxMessages bounds the distinct errors that a result spells out.
const maxMessages = 50

// Recorder gathers a Result from many goroutines.
type Recorder struct {
	mu         sync.Mutex
	from, to   time.Time
	result     *Result
	examples   map[string]string // the first message of each shape
	interval   Interval
	pushMicros Histogram // of the current interval
}

// NewRecorder returns a recorder that measures the operations due in the given span.
func NewRecorder(from, to time.Time) *Recorder {
	r := &Recorder{from: from, to: to, result: NewResult(), examples: map[string]string{}}
	r.result.Seconds = to.Sub(from).Seconds()
	return r
}

func (r *Recorder) measures(t time.Time) bool { return !t.Before(r.from) && t.Before(r.to) }

// Ended records an operation that has just ended, on the given node.
func (r *Recorder) Ended(series, node string, due time.Time, err error) {
	now := time.Now()
	wait := now.Sub(due)
	family, _, isPart := strings.Cut(series, "/")
	if err != nil {
		r.Failed(series, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.measures(due) {
		entry(r.result.Series, series).add(wait, err)
		if isPart {
			entry(r.result.Series, family).add(wait, err)
		}
		if family == Push {
			entry(r.result.Nodes, node).add(wait, err)
		}
	}
	if err == nil && r.measures(now) {
		r.result.Done[series]++
		if isPart {
			r.result.Done[family]++
		}
	}
	switch {
	case err != nil:
		r.interval.Misses++
	case family == Push:
		r.pushMicros.Add(wait.Microseconds())
	case family == Fetch:
		r.interval.Fetches++
	}
}

// particulars matches the ids, counts and addresses in which errors of one cause differ.
var particulars = regexp.MustCompile(`\S*\d\S*`)

// Failed records an error, under the first message that had the same shape.
func (r *Recorder) Failed(during string, err error) {
	message := during + ": " + err.Error()
	shape := particulars.ReplaceAllString(message, "")
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, ErrWrong) {
		r.result.Wrong++
	}
	if example, ok := r.examples[shape]; ok {
		message = example
	} else if len(r.examples) < maxMessages {
		r.examples[shape] = message
	} else {
		message = "others"
	}
	r.result.Errors[message]++
}

// Size records a byte count or another tally.
func (r *Recorder) Size(name string, value int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.measures(time.Now()) {
		entry(r.result.Sizes, name).Add(int64(value))
	}
}

// Listed records a listing that left out so many of its caller's own branches.
func (r *Recorder) Listed(missing int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.OwnRefs.merge(OwnRefs{Listings: 1, Incomplete: int64(min(missing, 1)), Missing: int64(missing)})
}

// Tick closes the current interval, given the servers' memory and disk in bytes, and returns it.
func (r *Recorder) Tick(now time.Time, memory, disk int64) Interval {
	r.mu.Lock()
	defer r.mu.Unlock()
	in, pushes := r.interval, r.pushMicros
	r.interval, r.pushMicros = Interval{}, Histogram{}
	in.Unix, in.Memory, in.Disk = now.Unix(), memory, disk
	in.Pushes, in.P99, in.Max = pushes.Count, Millis(pushes.Quantile(0.99))/1000, Millis(pushes.Max)/1000
	r.result.Timeline = append(r.result.Timeline, in)
	return in
}

// Result returns what was recorded. Nothing may be recorded afterwards.
func (r *Recorder) Result() *Result { return r.result }
