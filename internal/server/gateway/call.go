package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/audit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/trace"
)

// Call is one request, whichever way it came in.
type Call struct {
	// ID is quoted in every error that the caller sees, and in the log.
	ID string
	advertise.Caller

	// op is one of a few words for what was asked, and from is the client's address.
	op    string
	from  string
	start time.Time
	// lead is how long before start the request is known to have been sent.
	lead time.Duration
	// forwardedFor is whom a proxy at from says that it speaks for.
	forwardedFor string
	// ref is the first that it names, if any, and traceparent is the header of that name.
	ref, traceparent string
	trace            trace.Trace
	// isDocument is set for a call to the API that has one answer, and workBytes is what its budget counted.
	isDocument bool
	workBytes  int64
	// link is set if the caller presented a link to a pack. It is whose link that is, or zero if it is everyone's.
	link *auth.Issue

	// The transport tells the wrapper what proof the call needs, the size of its budget, and how much of a body it will keep.
	proof     Proof
	limits    *budget.Limits
	bodyBytes int64
	// conn is the client's connection, or nil if the transport has none to show.
	conn net.Conn
	// hangUp drops the client's connection. It is nil over HTTP.
	hangUp func()

	permits            permits
	heldBytes          int64
	holdsSpare         bool
	admitted, mustTell bool
	// wasShed is set once it has been refused for its credential's overload.
	wasShed bool
	// vetted is set once some part of the answer may have left.
	vetted atomic.Bool
	// isDeclined is set once an offloaded call has been left to its own gateway.
	isDeclined atomic.Bool
	// vouchedFor is how long after start its answer may flow, before the node must show again that it is in touch.
	vouchedFor atomic.Int64
	// status is that of an answer that the work wrote for itself, if any.
	status int
	// headers are those of its answer over HTTP.
	headers [3]string
}

// begin starts a request in a new Call. The op labels its metrics, so it must not come from the client.
func (g *Gateway) begin(c *Call, op, from string) *Call {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	host, _, _ := net.SplitHostPort(from) // Without it, a push may only upload more.
	c.ID, c.Address, c.op, c.from, c.start = hex.EncodeToString(id[:]), host, op, from, time.Now()
	c.permits.gateway, c.permits.call = g, c
	return c
}

// finish records how the call ended, and returns what to tell the caller if that was badly.
func (c *Call) finish(ctx context.Context, to *logs, err error) *Problem {
	c.noteActivity()
	if err == nil {
		observe(c.op, cmp.Or(c.status, http.StatusOK), time.Since(c.start))
		c.logIfSlow(ctx, to, "served", nil)
		return nil
	}
	problem := problemFrom(c.unlessDeclined(err))
	isShed := problem == errOverloaded
	if isShed && (c.isGit() || c.isLFS()) {
		problem = errShed
	}
	observe(c.op, problem.Status, time.Since(c.start))
	if problem.Status == statusClientGone || c.isChallenged(problem) { // No one is shown these.
		c.logIfSlow(ctx, to, "refused", err)
		return problem
	}
	log, level, outcome := &to.refusals, slog.LevelInfo, "refused"
	switch {
	case problem.Status >= http.StatusInternalServerError && !isShed:
		log, level, outcome = &to.failures, slog.LevelWarn, "failed"
	case c.Who.ID == "":
		log = &to.strangers
	}
	// To log each request of an overload or a race would add to it.
	isRoutine := problem == errNoToken || isShed || push.ReasonOf(err) == push.Stale
	if isRoutine || !log.lines.Allow() {
		log.mention(level, problem.Status, c.ID)
		level = slog.LevelDebug
	}
	c.log(ctx, level, outcome, err)
	return problem
}

// isChallenged reports whether a refusal only asks a client to say more: Git for its token, since stock Git opens every command
// without one, or a client of the API for the state that its write is meant for.
func (c *Call) isChallenged(problem *Problem) bool {
	isOpening := c.op == opAdvertiseFetch || c.op == opAdvertisePush
	return problem == errNoToken && isOpening || problem.Status == http.StatusPreconditionFailed
}

// Actor names the caller in the audit log.
func (c *Call) Actor() audit.Actor {
	return audit.Actor{
		Name: c.Who.Name, Credential: auth.ShortID(c.Who.ID), Subject: c.Who.Subject,
		From: c.from, ForwardedFor: c.forwardedFor, Request: c.ID,
	}
}

// maxLoggedErrorBytes bounds an error in the log, since it may quote the client (I7).
const maxLoggedErrorBytes = 768

// log leaves out the user name, because people put tokens there. An error may quote one that was
// put anywhere else.
func (c *Call) log(ctx context.Context, level slog.Level, outcome string, err error) {
	if !slog.Default().Enabled(ctx, level) {
		return
	}
	attrs := []any{"request", c.ID, "op", c.op, "from", c.from, "credential", c.Who.Name, "took", time.Since(c.start)}
	if c.forwardedFor != "" {
		attrs = append(attrs, "forwarded_for", c.forwardedFor)
	}
	if c.Repo != nil {
		attrs = append(attrs, "repo", c.Repo.Name)
	}
	if err != nil {
		attrs = append(attrs, "err", loggable(err.Error()))
	}
	slog.Log(ctx, level, "request "+outcome, c.explain(attrs)...)
}

// loggable bounds some text that may come from the client, and takes any token or known secret out of it.
func loggable(text string) string {
	const searchedBytes = 8 * maxLoggedErrorBytes // A secret may begin in what is kept, and end past it.
	text = auth.Redact(text)
	text = rules.Redact(text[:min(len(text), searchedBytes)])
	return text[:min(len(text), maxLoggedErrorBytes)]
}

// quote ends a message with the means of finding it in the log.
func (c *Call) quote(message string) string { return message + " (request " + c.ID + ")" }

// caller is who waits in the queues. An issuer's tokens are told apart by their subjects, which their holders cannot invent.
func (c *Call) caller() admit.Caller { return admit.Caller{Credential: c.Who.ID, User: c.Who.Person()} }
