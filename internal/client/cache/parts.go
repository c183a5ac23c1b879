package cache

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/service/recipe"
)

const (
	// A request that a client waits for fails once it has brought no byte for partSilence.
	partSilence = time.Minute
	// One that reads ahead is given up if a part takes aheadTimeout, so that a link which has narrowed is soon rid of it.
	aheadTimeout = 15 * time.Second
)

var errDamaged = errors.New("a part was damaged on its way")

// parts fetches what the disk lacks. However many clients want a part at once, it is fetched once.
type parts struct {
	home   *home
	disk   *disk
	window *window

	mu      sync.Mutex
	flights map[recipe.Key]*flight
}

// flight is a part on its way, as in singleflight. It goes on if the client for whom it was begun leaves.
type flight struct {
	part recipe.Part
	// by is whose link it uses. Its failure says nothing of other clients.
	by *expansion
	// done is closed once data or err is set.
	done chan struct{}
	data []byte
	err  error
}

func newParts(home *home, disk *disk) *parts {
	return &parts{home: home, disk: disk, window: newWindow(), flights: map[recipe.Key]*flight{}}
}

// fetch returns a flight for each stored step that the disk lacks, and asks in one request for those that had none.
func (p *parts) fetch(by *expansion, steps []step) []*flight {
	flights, begun := p.book(by, steps)
	if len(begun) > 0 {
		p.window.begin()
		go func() {
			defer p.window.end()
			p.fly(by.ticket(), begun, nil)
		}()
	}
	return flights
}

// fetchAhead is fetch once the window has room. If the client comes to the batch before that, it does nothing.
func (p *parts) fetchAhead(ctx context.Context, by *expansion, b batch) {
	if !p.lacksAny(b.steps) || !p.window.enter(ctx, b.needed) {
		return
	}
	_, begun := p.book(by, b.steps)
	if len(begun) == 0 {
		p.window.leave()
		return
	}
	p.window.begin()
	go func() {
		defer p.window.end()
		defer p.window.leave()
		p.fly(by.ticket(), begun, b.needed)
	}()
}

func (p *parts) lacksAny(steps []step) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(steps, p.lacks)
}

// lacks reports whether a step's part is neither here nor on its way. It is called with mu held.
func (p *parts) lacks(s step) bool {
	return s.literal == nil && p.flights[s.part.Key] == nil && !p.disk.has(s.part.Key)
}

// book returns the flights of some steps, and those among them that are new.
func (p *parts) book(by *expansion, steps []step) (flights, begun []*flight) {
	flights = make([]*flight, len(steps))
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, s := range steps {
		if flights[i] = p.flights[s.part.Key]; p.lacks(s) {
			flights[i] = &flight{part: s.part, by: by, done: make(chan struct{})}
			p.flights[s.part.Key], begun = flights[i], append(begun, flights[i])
		}
	}
	return flights, begun
}

// fly makes one request. That reads ahead until needed is closed, unless needed is nil.
func (p *parts) fly(ticket string, flights []*flight, needed <-chan struct{}) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	stall := &stallWatch{needed: needed, timer: time.AfterFunc(partSilence, func() { cancel(context.DeadlineExceeded) })}
	defer stall.timer.Stop()
	stall.beginPart()
	body, err := p.ask(ctx, ticket, flights)
	if err == nil {
		defer body.Close()
		stall.body = body
	} else {
		p.window.note(time.Since(stall.due), false)
	}
	for i, f := range flights {
		if err == nil {
			f.data, err = p.receive(stall, f.part)
			p.window.note(time.Since(stall.due), err == nil)
			stall.beginPart()
		}
		p.mu.Lock()
		delete(p.flights, f.part.Key)
		p.mu.Unlock()
		f.err, flights[i] = err, nil
		close(f.done)
	}
	if err == nil {
		_, _ = body.Read(make([]byte, 1)) // A connection lasts only if its answer is read to the end.
	}
}

// stallWatch reads an answer of parts, and puts off the timer that ends it.
type stallWatch struct {
	body   io.Reader
	timer  *time.Timer
	needed <-chan struct{}
	// due is when the wait for the present part began.
	due time.Time
}

func (w *stallWatch) isAhead() bool {
	select {
	case <-w.needed:
		return false
	default:
		return w.needed != nil
	}
}

func (w *stallWatch) beginPart() {
	w.due = time.Now()
	if w.isAhead() {
		w.timer.Reset(aheadTimeout)
	} else {
		w.timer.Reset(partSilence)
	}
}

func (w *stallWatch) Read(p []byte) (int, error) {
	if !w.isAhead() {
		w.timer.Reset(partSilence)
	}
	const stepBytes = 16 << 10 // A read of a chunked body returns only when it is full.
	return w.body.Read(p[:min(len(p), stepBytes)])
}

func (p *parts) ask(ctx context.Context, ticket string, flights []*flight) (io.ReadCloser, error) {
	wanted := make([]recipe.Part, len(flights))
	for i, f := range flights {
		wanted[i] = f.part
	}
	url := p.home.url.JoinPath(recipe.PartsPath).String()
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(recipe.Request(wanted))) // The URL has been parsed.
	r.Header.Set(recipe.TicketHeader, ticket)
	answer, err := p.home.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode != http.StatusOK {
		defer answer.Body.Close()
		return nil, refusalOf(answer)
	}
	return answer.Body, nil
}

func (p *parts) receive(body io.Reader, part recipe.Part) ([]byte, error) {
	sealed := make([]byte, part.Bytes+recipe.SealBytes)
	if _, err := io.ReadFull(body, sealed); err != nil {
		return nil, err
	}
	data := part.Unseal(sealed)
	if data == nil {
		return nil, errDamaged
	}
	p.disk.put(part.Key, sealed)
	return data, nil
}
