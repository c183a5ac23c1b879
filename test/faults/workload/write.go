package workload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// queue is where a change is pushed to land it.
const queue = "refs/for/main"

// write is one POST that moves a ref or lands a change.
type write struct {
	ref        string
	old, new   *commit
	base       *commit // what the server is taken to have
	createOnly bool
	repeat     bool
	mishap     mishap
}

// mishap is something that a client does to its own request.
type mishap int

const (
	none      mishap = iota
	cutShort         // the body ends before the pack does
	stall            // the body pauses for longer than the grace period
	loseReply        // the client hangs up once it has sent everything
)

func drawMishap() mishap {
	switch draw := rand.Float64(); {
	case draw < 0.01:
		return cutShort
	case draw < 0.013:
		return stall
	case draw < 0.04:
		return loseReply
	}
	return none
}

// mark notes which commits a write brings to its ref, and which of the ref's own it would drop.
func (w write) mark() {
	for c := w.new; c != nil && c != w.base; c = c.parent {
		c.madeFor.Store(&w.ref)
	}
	for c := w.old; c != nil && (w.new == nil || !w.new.reaches(c)); c = c.parent {
		ref := c.madeFor.Load()
		if ref == nil || *ref == record.Trunk {
			break
		}
		if *ref == w.ref {
			c.dropped.Store(true)
		}
	}
}

// op starts the record of a write.
func (w write) op(c client) *record.Op {
	w.mark()
	op := c.begin(record.Push, w.ref)
	op.Old, op.New = w.old.ID(), w.new.ID()
	if w.ref == queue {
		op = c.begin(record.Land, record.Trunk)
		op.Old = w.new.id
	}
	op.CreateOnly, op.Repeat, op.Tampered = w.createOnly, w.repeat, w.mishap != none
	return op
}

// send makes one attempt at a write, and records it.
func (c client) send(ctx context.Context, w write) *record.Op {
	request := protocol.PushRequest{
		Updates:      []protocol.Update{{Ref: w.ref, Old: w.old.ID(), New: w.new.ID()}},
		Capabilities: protocol.Capabilities{"report-status-v2", "side-band-64k", "quiet"},
	}
	if w.createOnly {
		request.Capabilities, request.Options = append(request.Capabilities, "push-options"), []string{"create-only"}
	}
	message := encode(request.Write)
	commandBytes := message.Len()
	if w.new != nil {
		message.Write(c.graph.pack(w.base, w.new))
	} else if w.mishap != loseReply {
		w.mishap = none // there is no pack to spoil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var body io.Reader = message
	switch w.mishap {
	case cutShort:
		message.Truncate(commandBytes + rand.N(message.Len()-commandBytes))
	case stall:
		head := message.Next(commandBytes + rand.N(message.Len()-commandBytes))
		body = io.MultiReader(bytes.NewReader(head), pause(c.Stall), message)
	case loseReply:
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
			time.AfterFunc(rand.N(4*time.Millisecond), cancel)
		}})
	}
	op := w.op(c)
	err := c.post(ctx, op, body)
	if w.mishap == cutShort && op.Outcome != record.OK && op.Outcome != record.Stale {
		op.Outcome = record.Refused // whatever was heard, half a pack can move nothing
	}
	if op.Outcome == record.Failed && saysLacking.MatchString(err.Error()) && w.base != nil && w.base.dropped.Load() {
		op.Outcome = record.Refused
	}
	c.end(op, err)
	return op
}

// post sends a push, and gives op its outcome.
func (c client) post(ctx context.Context, op *record.Op, body io.Reader) error {
	op.Outcome = record.Unknown
	reply, err := c.request(ctx, receivePack, body)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		op.Outcome = record.Failed
	}
	if failure, ok := errors.AsType[*statusError](err); ok && failure.status != http.StatusInternalServerError {
		op.Outcome = interpret(failure.text)
	}
	if err != nil {
		return err
	}
	report, err := protocol.ReadReport(protocol.NewReader(protocol.NewSidebandReader(reply, io.Discard)))
	if err != nil {
		return err
	}
	if len(report.Results) != 1 {
		return errors.New("the report does not name the ref: " + report.UnpackError)
	}
	result := report.Results[0]
	if result.Reason != "" {
		op.Outcome = interpret(result.Reason)
		return errors.New(result.Reason + " " + report.UnpackError)
	}
	if op.Outcome = record.OK; op.Kind == record.Land {
		op.New = result.Actual.New
	}
	return nil
}

var (
	saysUnknown = regexp.MustCompile(`outcome.* unknown|unknown whether|may or may not`)
	saysStale   = regexp.MustCompile(`^(fetch first|stale info|non-fast.forward)`)
	saysRefused = regexp.MustCompile(`cannot create|conflict|already exists|not listed`)
	saysLacking = regexp.MustCompile(`cannot find|missing`)
)

// interpret reads the reason for which a push was not acknowledged. Unless it says "unknown", the
// server has promised that nothing changed (I3).
func interpret(reason string) record.Outcome {
	switch {
	case saysUnknown.MatchString(reason):
		return record.Unknown
	case saysStale.MatchString(reason):
		return record.Stale
	case saysRefused.MatchString(reason):
		return record.Refused
	}
	return record.Failed
}

// pause is a reader that takes its time to end.
type pause time.Duration

func (p pause) Read([]byte) (int, error) {
	time.Sleep(time.Duration(p))
	return 0, io.EOF
}
