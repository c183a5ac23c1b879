// Package trace records where one request's time goes, for the log of slow requests. A trace travels in the request's context.
//
// It notes nothing until the request is quietAge old, so a fast one pays for no lock and no memory.
package trace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	quietAge = 5 * time.Millisecond
	// maxSpans bounds the pairs of name and peer (I7). Past it, spans are summed by name alone.
	maxSpans, usualSpans = 32, 4
)

// Client is the stage in which a request waits for its client, or because its client has asked it to.
const Client = "client"

// Trace is a context that sums the time of each stage, and of each kind of call to each peer. Those may nest and overlap.
// It is safe for concurrent use, and the nil Trace notes nothing.
type Trace struct {
	context.Context
	began time.Time

	mu    sync.Mutex
	spans []span
}

type span struct {
	name, peer string
	count      int
	took       time.Duration
}

type key struct{}

// Start makes t the context of a request that began at some time.
func (t *Trace) Start(parent context.Context, began time.Time) context.Context {
	t.Context, t.began = parent, began
	return t
}

// Value implements context.Context.
func (t *Trace) Value(k any) any {
	if k == (key{}) {
		return t
	}
	return t.Context.Value(k)
}

// Of returns a request's trace, or nil.
func Of(ctx context.Context) *Trace {
	t, _ := ctx.Value(key{}).(*Trace)
	return t
}

// Listens reports whether a note would now be kept, for a caller to whom one costs something.
func (t *Trace) Listens() bool { return t != nil && time.Since(t.began) >= quietAge }

// Stage notes a stage that ends now.
func (t *Trace) Stage(name string, began time.Time) { t.Call(name, "", began) }

// Call notes a wait for a peer that ends now.
func (t *Trace) Call(name, peer string, began time.Time) {
	if !t.Listens() {
		return
	}
	took := time.Since(began)
	t.mu.Lock()
	defer t.mu.Unlock()
	at := t.find(name, peer)
	if at < 0 && peer != "" && len(t.spans) >= maxSpans {
		peer = "others"
		at = t.find(name, peer)
	}
	if t.spans == nil {
		t.spans = make([]span, 0, usualSpans)
	}
	if at < 0 {
		at, t.spans = len(t.spans), append(t.spans, span{name: name, peer: peer})
	}
	t.spans[at].count++
	t.spans[at].took += took
}

func (t *Trace) find(name, peer string) int {
	return slices.IndexFunc(t.spans, func(s span) bool { return s.name == name && s.peer == peer })
}

// Took returns the time that has been spent in a stage.
func (t *Trace) Took(stage string) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := t.find(stage, ""); at >= 0 {
		return t.spans[at].took
	}
	return 0
}

// Describe lists the stages and the calls, longest first, as in "swap:81.2ms check:0.9ms" and "read@10.0.0.7:7401:12.0ms/3".
// A count follows a sum of several.
func (t *Trace) Describe() (stages, peers string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	slices.SortStableFunc(t.spans, func(a, b span) int { return cmp.Compare(b.took, a.took) })
	var ofStages, ofPeers []string
	for _, s := range t.spans {
		text := fmt.Sprintf(":%.1fms", s.took.Seconds()*1000)
		if s.count > 1 {
			text += fmt.Sprint("/", s.count)
		}
		if s.peer == "" {
			ofStages = append(ofStages, s.name+text)
		} else {
			ofPeers = append(ofPeers, s.name+"@"+s.peer+text)
		}
	}
	return strings.Join(ofStages, " "), strings.Join(ofPeers, " ")
}
