package cache

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"coppice.dev/coppice/internal/service/recipe"
)

// partTimeout is how long home may take over the next part of an answer.
const partTimeout = time.Minute

var errDamaged = errors.New("a part was damaged on its way")

// parts fetches what the disk lacks. However many clients want a part at once, it is fetched once.
type parts struct {
	home *home
	disk *disk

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
	return &parts{home: home, disk: disk, flights: map[recipe.Key]*flight{}}
}

// fetch returns a flight for each stored step that the disk lacks, and asks in one request for those that had none.
func (p *parts) fetch(by *expansion, steps []step) []*flight {
	flights := make([]*flight, len(steps))
	var begun []*flight
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, s := range steps {
		if flights[i] = p.flights[s.part.Key]; flights[i] == nil && s.literal == nil && !p.disk.has(s.part.Key) {
			flights[i] = &flight{part: s.part, by: by, done: make(chan struct{})}
			p.flights[s.part.Key], begun = flights[i], append(begun, flights[i])
		}
	}
	if len(begun) > 0 {
		go p.fly(by.ticket(), begun)
	}
	return flights
}

func (p *parts) fly(ticket string, flights []*flight) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	stall := time.AfterFunc(partTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stall.Stop()
	body, err := p.ask(ctx, ticket, flights)
	if err == nil {
		defer body.Close()
	}
	for i, f := range flights {
		if err == nil {
			f.data, err = p.receive(body, f.part)
			stall.Reset(partTimeout)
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
