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
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// queue is where a change is pushed to land it.
const queue = "refs/for/main"

// write moves a ref or lands a change.
type write struct {
	ref      string
	old, new *commit
	// The server is taken to have base and merged. Either may be nil.
	base, merged *commit
	// forbidden says that a rule has been acknowledged that the write breaks.
	forbidden bool
	severed   bool // see record.Op
	// asOwner sends the deletion of an unlisted ref to the plain URL, and not to the one that lists every ref, where anyone may make it.
	asOwner bool

	// These hold for a whole POST, and are taken from its first write.
	option string
	repeat bool
	mishap mishap
	// byAPI sends a lone write as a commit by the API. Any repeat is a push.
	byAPI bool
}

// The push options that clients use.
const (
	createOnly = "create-only"
	byMerge    = "merge"
)

// severalRefs is what a commit was made for if it was pushed along with other refs.
var severalRefs = "several refs"

func (w write) haves() []*commit { return []*commit{w.base, w.merged} }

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

// mark notes which commits a write brings to the ref that it is made for, and which of the ref's own it
// would drop. All that trunk reaches is trunk's own.
func (l *Load) mark(w write, madeFor *string) {
	w.new.walk(map[*commit]bool{}, func(c *commit) bool { return anyReaches(w.haves(), c) }, func(c *commit) {
		c.madeFor.Store(madeFor)
	})
	stays := func(c *commit) bool {
		ref := c.madeFor.Load()
		return w.new != nil && w.new.reaches(c) || w.ref != l.trunkRef && (ref == nil || *ref == l.trunkRef)
	}
	w.old.walk(map[*commit]bool{}, stays, func(c *commit) {
		if ref := c.madeFor.Load(); w.ref == l.trunkRef || *ref == w.ref || *ref == severalRefs {
			c.dropped.Store(true)
		}
	})
}

func anyDropped(commits []*commit) bool {
	return slices.ContainsFunc(commits, func(c *commit) bool { return c != nil && c.dropped.Load() })
}

// op starts the record of a write.
func (w write) op(c client) *record.Op {
	op := c.begin(record.Push, w.ref)
	op.Old, op.New = w.old.ID(), w.new.ID()
	if w.ref == queue {
		op = c.begin(record.Land, record.Trunk)
		op.Old = w.new.id
	}
	op.CreateOnly, op.Repeat, op.Tampered = w.option == createOnly, w.repeat, w.mishap != none
	op.Severed = w.severed
	return op
}

// needsEveryRef reports whether the plain URL might refuse a write for good: a deletion of what may be another's unlisted
// ref, or a move of a tag that may have an unlisted branch of its name.
func (c client) needsEveryRef(w write) bool {
	if w.new == nil {
		amongUnlisted := c.Unlisted || strings.HasPrefix(w.ref, StoryPrefix)
		return amongUnlisted && !w.asOwner
	}
	movesTag := w.old != nil && strings.HasPrefix(w.ref, tagPrefix)
	return movesTag && c.Unlisted
}

// send makes one attempt at a write, and records it.
func (c client) send(ctx context.Context, w write) *record.Op { return c.sendAll(ctx, []write{w})[0] }

// sendAll makes one attempt at some writes, in one POST, and records each.
func (c client) sendAll(ctx context.Context, writes []write) (ops []*record.Op) {
	first := writes[0]
	request := protocol.PushRequest{Capabilities: protocol.Capabilities{"report-status-v2", "side-band-64k", "quiet"}}
	if first.option != "" {
		request.Capabilities, request.Options = append(request.Capabilities, "push-options"), []string{first.option}
	}
	var haves, tips []*commit
	for _, w := range writes {
		request.Updates = append(request.Updates, protocol.Update{Ref: w.ref, Old: w.old.ID(), New: w.new.ID()})
		if w.new != nil {
			haves, tips = append(haves, w.haves()...), append(tips, w.new)
		}
		if c.needsEveryRef(w) {
			c.selector = "/~"
		}
		if len(writes) > 1 {
			c.mark(w, &severalRefs)
		} else {
			c.mark(w, &w.ref)
		}
	}
	message := encode(request.Write)
	commandBytes := message.Len()
	if request.HasPack() {
		message.Write(c.graph.pack(haves, tips...))
	} else if first.mishap != loseReply {
		first.mishap = none // there is no pack to spoil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var body io.Reader = message
	switch first.mishap {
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
	for _, w := range writes {
		w.option, w.repeat, w.mishap = first.option, first.repeat, first.mishap
		ops = append(ops, w.op(c))
	}
	var report *protocol.Report
	var failure error
	if isLone := len(writes) == 1 && !first.repeat; isLone && first.byAPI {
		report, failure = c.commitByAPI(ctx, first)
	} else {
		report, failure = c.post(ctx, body)
	}
	for i, op := range ops {
		w := writes[i]
		err := setOutcome(op, w.ref, report, failure)
		switch {
		case op.Outcome == record.OK, op.Outcome == record.Stale:
		case w.forbidden, first.mishap == cutShort && w.new != nil:
			op.Outcome = record.Refused // whatever was heard, neither this nor half a pack can move anything
		case op.Outcome == record.Failed && saysLacking.MatchString(err.Error()) && anyDropped(haves):
			op.Outcome = record.Refused
		}
		if c.end(op, err) && w.forbidden {
			c.Log.Violation("forbidden", "a rule against it had been acknowledged, and yet %v", op)
		}
	}
	return ops
}

func (c client) post(ctx context.Context, body io.Reader) (*protocol.Report, error) {
	reply, err := c.request(ctx, receivePack, body)
	if err != nil {
		return nil, err
	}
	return protocol.ReadReport(protocol.NewReader(protocol.NewSidebandReader(reply, io.Discard)))
}

// setOutcome gives the update of one ref its outcome, from the report on its POST or the lack of one.
func setOutcome(op *record.Op, ref string, report *protocol.Report, err error) error {
	op.Outcome = record.Unknown
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		op.Outcome = record.Failed
	}
	if failure, ok := errors.AsType[*statusError](err); ok && failure.status != http.StatusInternalServerError {
		op.Outcome = interpret(failure.text)
	}
	if err != nil {
		return err
	}
	i := slices.IndexFunc(report.Results, func(result protocol.Result) bool { return result.Ref == ref })
	if i < 0 {
		return errors.New("the report does not name the ref: " + report.UnpackError)
	}
	result := report.Results[i]
	if result.Reason != "" {
		op.Outcome = interpret(result.Reason)
		return errors.New(result.Reason + " " + report.UnpackError)
	}
	op.Outcome = record.OK
	if op.Kind == record.Land {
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
