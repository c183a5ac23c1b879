package cache

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/wait"
)

// A recipe is expanded by three goroutines, so that neither home nor the link waits for the client:
//
//	listen  --spool-->  plan  --batches-->  send
//	keeps the ticket    fetches ahead,      reads the disk, and
//	                    onto the disk       writes to the client
const (
	// A batch is one request for parts. It ends at batchBytes, of which batchLiteralBytes may be in memory.
	batchBytes, batchLiteralBytes = 4 << 20, 128 << 10
	// batchesAhead sets the pace of a cold clone on a wide link: 64 MiB a round trip. On a small disk, they take a quarter of it at most.
	batchesAhead = 16

	// An open recipe pauses once home has been silent for pauseAfter, and fails after failAfter. That outlasts home's own pause.
	pauseAfter, failAfter = 3 * recipe.Heartbeat, time.Minute
	// A client's own requests for a part may fail so often, with a pause between that doubles.
	maxAttempts, firstPause = 6, 100 * time.Millisecond
	keepAliveEvery          = 2 * time.Second

	bandData, bandProgress, bandFatal = 1, 2, 3
)

var (
	errBrokeOff  = errors.New("its answer broke off")
	errMalformed = errors.New("its answer is malformed")
	checksums    = map[int]func() hash.Hash{sha1.Size: sha1.New, sha256.Size: sha256.New}
)

// expansion turns one answer of home's into what the client would have been sent directly.
type expansion struct {
	parts *parts
	room  *room
	// isFile is set for a file of Git LFS, which the client takes with no framing.
	isFile   bool
	upstream io.Closer
	in       *bufio.Reader
	packets  *protocol.Reader
	out      *bufio.Writer
	position protocol.Position

	// band frames the content, once the recipe has started.
	band       content
	keepAlives <-chan time.Time
	staysOpen  bool
	lastTicket atomic.Pointer[string]
	lastHeard  atomic.Pointer[time.Time]
}

// step is bytes, or else a part.
type step struct {
	literal []byte
	part    recipe.Part
}

// batch is the steps of one request for parts. needed is closed once the client has come to them.
type batch struct {
	steps  []step
	needed chan struct{}
}

// expand returns the body to give the client. A fetch that fails says why, and a file is cut short.
func (c *Cache) expand(answer *http.Response, isFile bool) io.ReadCloser {
	expanded, out := io.Pipe()
	x := &expansion{parts: c.parts, isFile: isFile, upstream: answer.Body, in: bufio.NewReader(answer.Body), out: bufio.NewWriter(out)}
	x.packets = protocol.NewReader(x.in)
	x.room, _ = answer.Request.Context().Value(roomKey{}).(*room)
	// The answer's own context ends when its body is closed.
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer x.upstream.Close()
		err := x.run(ctx)
		if err != nil && !isFile {
			err = x.position.BreakOff(x.out, c.home.describe(err))
		}
		out.CloseWithError(cmp.Or(err, x.out.Flush()))
	}()
	return closingBody{expanded, func() {
		cancel()
		_ = expanded.Close()
	}}
}

// Write takes whole packets for the client.
func (x *expansion) Write(packets []byte) (int, error) {
	x.position.Advance(packets)
	return x.out.Write(packets)
}

// run passes packets on until a recipe starts. Most answers have none.
func (x *expansion) run(ctx context.Context) error {
	for packet := []byte(nil); ; {
		if x.in.Buffered() == 0 && x.out.Flush() != nil {
			return io.ErrClosedPipe
		}
		if next, _ := x.in.Peek(len("PACK")); string(next) == "PACK" { // The client has asked for no sideband.
			x.position.Advance(next)
			x.room.shrinkTo(0)
			_, err := io.Copy(x.out, x.in)
			return err
		}
		kind, payload, err := x.packets.Packet()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case kind == protocol.Flush:
			packet = append(packet[:0], "0000"...)
		case kind == protocol.Delim:
			packet = append(packet[:0], "0001"...)
		case len(payload) > 0 && payload[0] == recipe.Band:
			return x.follow(ctx, payload[1:])
		default:
			packet = append(fmt.Appendf(packet[:0], "%04x", len("0000")+len(payload)), payload...)
		}
		if isPlainPack := len(payload) > 1 && payload[0] == bandData; isPlainPack && x.room != nil {
			x.room.shrinkTo(0)
			x.room = nil
		}
		if _, err := x.Write(packet); err != nil {
			return err
		}
	}
}

// follow expands the recipe that begins with a step.
func (x *expansion) follow(ctx context.Context, first []byte) error {
	start, err := recipe.ParseStep(first)
	if err != nil || start.Kind != recipe.Start {
		return errMalformed
	}
	if x.isFile {
		x.band = &trickle{to: x.out}
	} else {
		x.band = protocol.NewSideband(x, protocol.Sideband64K)
	}
	x.staysOpen, x.keepAlives = start.StaysOpen, time.Tick(keepAliveEvery)
	x.lastTicket.Store(new(""))
	x.lastHeard.Store(new(time.Now()))

	ctx, fail := context.WithCancelCause(ctx)
	spool := newSpool(x.parts.disk)
	batches := make(chan batch, min(batchesAhead, x.parts.disk.most/4/batchBytes))
	var stages sync.WaitGroup
	stages.Go(func() {
		if err := x.listen(spool); err != nil {
			fail(err)
		}
	})
	stages.Go(func() {
		if err := x.plan(ctx, spool, batches); err != nil {
			fail(err)
		}
	})
	err = x.send(ctx, batches, checksums[start.ChecksumBytes])
	fail(nil)
	if err != nil || x.staysOpen {
		_ = x.upstream.Close() // Home holds on until then.
	}
	stages.Wait()
	spool.close()
	return err
}

// listen reads all that home sends. Home never ends a recipe that stays open, except to stop it.
func (x *expansion) listen(spool *spool) error {
	for {
		kind, payload, err := x.packets.Packet()
		switch {
		case kind == protocol.Flush && !x.staysOpen:
			_, _ = x.in.Peek(1)                    // A connection lasts only if its answer is read to the end.
			return spool.push([]byte{recipe.Band}) // That is malformed, so it stops a plan that has met no end.
		case err != nil:
			return fmt.Errorf("%w: %w", errBrokeOff, err)
		case len(payload) == 0:
			return errBrokeOff
		case payload[0] == bandFatal:
			return refusal(strings.TrimSpace(string(payload[1:])))
		}
		x.lastHeard.Store(new(time.Now()))
		var s recipe.Step
		if payload[0] == recipe.Band {
			s, _ = recipe.ParseStep(payload[1:]) // plan reports what is malformed.
		}
		if s.Kind == recipe.Ticket {
			x.lastTicket.Store(&s.Ticket)
		} else if err := spool.push(payload); err != nil {
			return err
		}
		if s.Kind == recipe.End {
			x.room.shrinkTo(spool.inFile) // Only this goroutine changes that.
		}
	}
}

func (x *expansion) ticket() string { return *x.lastTicket.Load() }

// plan closes batches at the end of the recipe.
func (x *expansion) plan(ctx context.Context, spool *spool, batches chan<- batch) error {
	for ended := false; !ended; {
		var steps []step
		for bytes, literalBytes := 0, 0; !ended && bytes < batchBytes && literalBytes < batchLiteralBytes && len(steps) < recipe.MaxLinks; {
			packet, err := spool.pop(ctx)
			if err != nil {
				return err
			}
			switch packet[0] {
			case bandProgress:
			case bandData:
				steps, literalBytes = append(steps, step{literal: packet[1:]}), literalBytes+len(packet)
			default:
				s, err := recipe.ParseStep(packet[1:])
				if ended = s.Kind == recipe.End; err != nil || !ended && s.Kind != recipe.Stored {
					return errMalformed
				} else if !ended {
					steps, bytes = append(steps, step{part: s.Part}), bytes+s.Part.Bytes
				}
			}
		}
		next := batch{steps, make(chan struct{})}
		select {
		case batches <- next:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		switch keepsParts := cap(batches) > 0 && !x.parts.disk.failing.Load(); {
		case keepsParts && x.staysOpen:
			x.parts.fetchAhead(ctx, x, next)
		case keepsParts: // The recipe is short, and its ticket will not be renewed.
			x.parts.fetch(x, steps)
		}
	}
	close(batches)
	return nil
}

// send writes the content, and then its checksum unless newHash is nil.
func (x *expansion) send(ctx context.Context, batches <-chan batch, newHash func() hash.Hash) error {
	var checksum hash.Hash
	out := io.Writer(x.band)
	if newHash != nil {
		checksum = newHash()
		out = io.MultiWriter(checksum, x.band)
	}
	for {
		next, err := await(ctx, x, batches)
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			close(next.needed)
			err = x.sendBatch(ctx, out, next.steps)
		}
		if err != nil {
			return err
		}
	}
	if checksum != nil {
		_, _ = x.band.Write(checksum.Sum(nil)) // Close reports a failure.
	}
	return x.band.Close()
}

func (x *expansion) sendBatch(ctx context.Context, out io.Writer, steps []step) error {
	// After a miss, flights has what the rest of the batch lacks. So a disk that keeps nothing costs a round trip a batch.
	flights := make([]*flight, len(steps))
	for i, s := range steps {
		data := s.literal
		for attempts := 0; data == nil; {
			f := flights[i]
			if flights[i] = nil; f == nil {
				if data = x.read(steps[i:]); data == nil {
					copy(flights[i:], x.parts.fetch(x, steps[i:]))
				}
				continue
			}
			if _, err := await(ctx, x, f.done); !errors.Is(err, io.EOF) {
				return err
			}
			if data = f.data; f.err != nil && f.by == x {
				if attempts++; attempts == maxAttempts {
					return f.err
				}
				wait.For(ctx, firstPause<<attempts)
			}
		}
		if err := x.mayGoOn(ctx); err != nil {
			return err
		}
		if _, err := out.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// read returns the first of some steps from the disk, or nil. If that has gone bad, others may have, so it checks them all.
func (x *expansion) read(steps []step) []byte {
	if !x.parts.disk.has(steps[0].part.Key) {
		return nil
	}
	data := x.parts.disk.get(steps[0].part)
	for i := 1; data == nil && i < len(steps); i++ {
		x.parts.disk.get(steps[i].part)
	}
	return data
}

// mayGoOn waits until home has lately shown that it still serves the request.
func (x *expansion) mayGoOn(ctx context.Context) error {
	for x.staysOpen && time.Since(*x.lastHeard.Load()) > pauseAfter {
		if _, err := await(ctx, x, time.After(recipe.Heartbeat/4)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// await receives from a channel, and keeps the client alive meanwhile. It returns io.EOF if the channel is closed.
func await[T any](ctx context.Context, x *expansion, from <-chan T) (value T, _ error) {
	for {
		if x.staysOpen && time.Since(*x.lastHeard.Load()) > failAfter {
			return value, errBrokeOff
		}
		select {
		case value, open := <-from:
			if !open {
				return value, io.EOF
			}
			return value, nil
		case <-ctx.Done():
			return value, context.Cause(ctx)
		case <-x.keepAlives:
			if err := cmp.Or(x.band.KeepAlive(), x.out.Flush()); err != nil {
				return value, err
			}
		}
	}
}
