package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// maxAttempts is how often an answer is planned, if packs keep being compacted away under it.
const maxAttempts = 3

// heldBytes is how much of an answer is held back. Until more is written it can be taken back,
// and a small answer costs one write.
var heldBytes = limit.Of(64<<10, 4<<10)

var heldBuffers = sync.Pool{New: func() any { return new(held) }}

// exchange is the answers to one Request: one over HTTP, and one for each round over SSH.
type exchange struct {
	*Fetcher
	request Request
	client  io.Writer
	reader  *objectdb.Reader
	usage   usage
	// session is nil until the first answer, and again after its records prove outdated.
	session *session
	served  Served
	// gone counts the plans of this answer that have found a pack gone.
	gone int

	held    *held
	packets *protocol.Writer
	// band is set while a pack is being sent.
	band *protocol.Sideband
}

// held gathers the writes of one answer. It splits none, so the client is only ever given whole packets.
type held struct {
	client io.Writer
	buf    []byte
	// begun is set once any of the answer has left.
	begun bool
	err   error
}

func (h *held) reset(client io.Writer) { *h = held{client: client, buf: h.buf[:0]} }

func (h *held) Write(p []byte) (int, error) {
	if len(h.buf)+len(p) <= heldBytes {
		h.buf = append(h.buf, p...)
	} else if h.Flush() == nil {
		h.send(p)
	}
	return len(p), h.err
}

func (h *held) Flush() error {
	h.send(h.buf)
	h.buf = h.buf[:0]
	return h.err
}

func (h *held) send(p []byte) {
	if h.err == nil && len(p) > 0 {
		h.begun = true
		_, h.err = h.client.Write(p)
	}
}

func (f *Fetcher) newExchange(w io.Writer, request Request) *exchange {
	x := &exchange{Fetcher: f, request: request, client: w, reader: f.store.NewReader(request.Repo)}
	return x
}

// answer runs write, and tells the client if it fails. If a pack is gone and nothing has left yet,
// it starts again from fresh records (I5).
func (x *exchange) answer(ctx context.Context, write func(context.Context, *session) error) (err error) {
	x.held, x.gone = heldBuffers.Get().(*held), 0
	x.usage = usage{planners: x.planners, caller: x.request.Caller, long: x.long}
	defer func() {
		x.held.reset(nil)
		heldBuffers.Put(x.held)
	}()
	ctx, endLease := x.reader.LeaseIfSlow(ctx)
	defer endLease()
	err = x.reader.Replan(ctx, maxAttempts, func(ctx context.Context) error { return x.attempt(ctx, write) }, x.dropPlan)
	if err != nil {
		countFailure(err)
		x.fail(err)
	}
	failure := errors.Join(x.packets.Send(), x.held.Flush())
	if err == nil {
		err = failure
	}
	return err
}

// dropPlan forgets an attempt that found a pack gone. It is too late for another if any of the answer has left.
func (x *exchange) dropPlan() (again bool) {
	return x.dropSession() && !x.held.begun
}

// dropSession forgets records that led to a pack which is gone, and reports whether there is an attempt left.
func (x *exchange) dropSession() (again bool) {
	x.forgetRecords(x.request.Repo, x.request.Args.Wants)
	x.session = nil
	x.gone++
	return x.gone < maxAttempts
}

// beginAttempt returns the context of the next. The last one doubts the copies of records.
func (x *exchange) beginAttempt(ctx context.Context) context.Context {
	if x.gone > 0 {
		replans.Inc()
	}
	if x.gone == maxAttempts-1 {
		return refdb.Patiently(ctx)
	}
	return ctx
}

// planWhileAnswering is session.plan for an answer that keep-alives may have begun. If a pack is gone, it goes on from
// fresh records, provided that they bear out what the client may have been told. It returns the session of the plan.
func (x *exchange) planWhileAnswering(ctx context.Context, told *session) (*session, *plan, error) {
	s := told
	p, err := s.plan(ctx)
	for told.linked.Line == nil && x.reader.RestartIfGone(err) && x.dropSession() {
		ctx, gone := x.beginAttempt(ctx), err
		if s, err = x.reopen(ctx, told); err != nil {
			continue
		}
		if told.boundary != nil && !told.boundary.equals(s.boundary) {
			return nil, nil, gone
		}
		p, err = s.plan(ctx)
	}
	return s, p, err
}

// reopen returns a new session that has been offered what an old one found the client to have.
func (x *exchange) reopen(ctx context.Context, old *session) (*session, error) {
	s, err := x.open(ctx, x.request, x.reader, &x.usage)
	ids := make([]object.ID, len(old.haves))
	for i, root := range old.haves {
		ids[i] = root.ID
	}
	for round := range slices.Chunk(slices.Compact(ids), maxHaves) {
		if err == nil {
			_, err = s.offer(ctx, round)
		}
	}
	return s, err
}

func (x *exchange) attempt(ctx context.Context, write func(context.Context, *session) error) (err error) {
	x.takeBack()
	ctx = x.beginAttempt(ctx)
	if x.session == nil {
		if x.session, err = x.open(ctx, x.request, x.reader, &x.usage); err != nil {
			return err
		}
	}
	return write(ctx, x.session)
}

func (x *exchange) takeBack() {
	x.held.reset(x.client)
	x.packets, x.band = protocol.NewWriter(x.held), nil
}

func (x *exchange) fail(err error) {
	message := err.Error()
	if refusal := new(Refusal); !errors.As(err, &refusal) &&
		!errors.Is(err, protocol.ErrMalformed) && !errors.Is(err, budget.ErrSpent) {
		message = fmt.Sprintf("the fetch failed, and can be tried again: %s", message)
	}
	if x.request.ID != "" {
		message += " (request " + x.request.ID + ")"
	}
	if !x.held.begun {
		x.takeBack()
	}
	if x.band != nil {
		_ = x.band.AbandonPack(message) // the client may be what failed
		return
	}
	x.packets.Error(message)
}
