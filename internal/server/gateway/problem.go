package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/browse"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/space"
)

// Problem is why a request was not served, in words meant for the caller.
type Problem struct {
	// Status classifies it, over any transport, by HTTP's codes.
	Status  int
	Message string
}

// Problemf formats a Problem.
func Problemf(status int, format string, args ...any) *Problem {
	return &Problem{Status: status, Message: fmt.Sprintf(format, args...)}
}

func (p *Problem) Error() string { return p.Message }

// statusClientGone is the customary code for a request whose client did not wait for the answer.
const statusClientGone = 499

var (
	errOverloaded = Problemf(http.StatusServiceUnavailable,
		"the server is overloaded and did nothing; try again in a few seconds")
	// errShed is errOverloaded for Git and Git LFS, whose own retries catch no other status.
	errShed = &Problem{http.StatusTooManyRequests, errOverloaded.Message}
	// errUnknown is the one answer after which a change may have been made (I3).
	errUnknown = Problemf(http.StatusGatewayTimeout,
		"outcome unknown: the change may or may not have been made; it is safe to try it again")
	// ErrBug stands for a panic.
	ErrBug = Problemf(http.StatusInternalServerError,
		"outcome unknown: the server met a bug; it is safe to try again, and please give its operator the request id")
	errStalled = Problemf(http.StatusRequestTimeout,
		"the upload stalled and nothing was changed; check the connection and try again")
)

// BodyProblem returns the answer to a request whose body the server gave up reading, or nil if err does not say so.
// Such a request may be sound: the time also runs out while a node is paused.
func BodyProblem(err error) error {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errStalled
	}
	return nil
}

var refusalStatuses = map[push.Reason]int{
	push.Stale:    http.StatusConflict,
	push.Unlisted: http.StatusConflict,
	push.Exists:   http.StatusConflict,
	push.Policy:   http.StatusForbidden,
	push.Rule:     http.StatusForbidden,
	push.Busy:     http.StatusTooManyRequests,
}

// problemFrom says what any error means to the caller. Details of a failure are for the log alone.
func problemFrom(err error) *Problem {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem
	}
	if refusal, ok := errors.AsType[*push.Refusal](err); ok {
		return &Problem{cmp.Or(refusalStatuses[refusal.Reason], http.StatusUnprocessableEntity), refusal.Message}
	}
	if refusal, ok := errors.AsType[browse.Refusal](err); ok {
		return &Problem{http.StatusUnprocessableEntity, refusal.Error()}
	}
	if wrong, ok := errors.AsType[*cluster.FormatError](err); ok {
		return &Problem{http.StatusUnprocessableEntity, wrong.Error()}
	}
	if exceeded, ok := errors.AsType[*quota.Exceeded](err); ok {
		return &Problem{http.StatusTooManyRequests, exceeded.Error()}
	}
	if _, ok := errors.AsType[*protocol.RemoteError](err); ok {
		return Problemf(http.StatusBadRequest, "the request reports an error of the client's own")
	}
	if forgotten, ok := errors.AsType[*advertise.ForgottenError](err); ok {
		return &Problem{http.StatusConflict, forgotten.Error()}
	}
	isOutage := errors.Is(err, refstore.ErrUnavailable)
	switch {
	case errors.Is(err, catalog.ErrRevoked):
		return errRevoked
	case errors.Is(err, refstore.ErrUnknown):
		return errUnknown
	case errors.Is(err, panics.ErrPanic):
		return ErrBug
	case errors.Is(err, budget.ErrSpent):
		return Problemf(http.StatusUnprocessableEntity, "%v; nothing was changed, so try it in smaller parts", err)
	case errors.Is(err, catalog.ErrUnavailable):
		return Problemf(http.StatusGatewayTimeout, "outcome unknown: %v", catalog.ErrUnavailable)
	case errors.Is(err, protocol.ErrMalformed):
		return Problemf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, refstore.ErrRationed):
		return Problemf(http.StatusTooManyRequests, "your credential has reported too much lately, and this status was not stored; "+
			"try again shortly, and report less often, or with shorter texts")
	case errors.Is(err, admit.ErrOverloaded), errors.Is(err, refstore.ErrBusy):
		return errOverloaded
	case errors.Is(err, advertise.ErrTooMany):
		return Problemf(http.StatusConflict, "%v: an administrator must unlist some with `coppice policy config REPO "+
			"--unlist PREFIX`; until then, fetch by name with --no-tags, or add /~ to the URL", advertise.ErrTooMany)
	case errors.Is(err, owners.ErrTooMany):
		return Problemf(http.StatusConflict, "%v; give each client its own user name, or use a token that was made with --shared, "+
			"or add /~ to the URL", owners.ErrTooMany)
	case errors.Is(err, owners.ErrTooManyNamers):
		return Problemf(http.StatusConflict, "%v; use another, or add /~ to the URL, or ask an administrator to run "+
			"`coppice names forget` for the revoked ones", owners.ErrTooManyNamers)
	case errors.Is(err, refstore.ErrShardFull):
		return Problemf(http.StatusInsufficientStorage, "a shard of the cluster is full, and nothing was changed; "+
			"delete refs, or ask its operator to add nodes")
	case errors.Is(err, refstore.ErrPastShare):
		return Problemf(http.StatusConflict, "%v; add /~/PREFIX to the URL, or ask an administrator to replace the token and run "+
			"`coppice names forget`, or to add nodes", refstore.ErrPastShare)
	case errors.Is(err, owners.ErrUnknown):
		return Problemf(http.StatusServiceUnavailable, "part of the cluster cannot be reached, so your refs cannot all be listed, "+
			"and nothing was changed; try again shortly, or push to the URL for one branch, /branch/NAME/~/REPO.git")
	case errors.Is(err, advertise.ErrIncomplete) && isOutage:
		return Problemf(http.StatusServiceUnavailable, "part of the cluster cannot be reached, so %v; "+
			"try again shortly, or fetch by name with --no-tags", advertise.ErrIncomplete)
	case errors.Is(err, context.Canceled):
		return Problemf(statusClientGone, "the request was abandoned")
	case errors.Is(err, line.ErrLost), packstore.NoCopy(err) && !errors.Is(err, packstore.ErrGone):
		return Problemf(http.StatusInternalServerError, "%v, and nothing was changed; keep your clone, and ask "+
			"the operator to run `coppice fsck` and `coppice mend`", line.ErrLost)
	case errors.Is(err, refdb.ErrNoLine):
		return Problemf(http.StatusInternalServerError, "a branch rests on history that is no longer stored, and nothing was changed; "+
			"if this persists, keep your clone: `coppice fsck` names the branches to delete and push again")
	case errors.Is(err, packstore.ErrFull), errors.Is(err, space.ErrFull):
		return Problemf(http.StatusInsufficientStorage,
			"the server has too little disk space for this push, and nothing was changed; "+
				"push less at a time, or ask its operator to add space")
	case errors.Is(err, packstore.ErrBucket):
		return Problemf(http.StatusServiceUnavailable,
			"the bucket that holds this history cannot be reached, and nothing was changed; try again shortly")
	case errors.Is(err, refstore.ErrUnavailable), errors.Is(err, refstore.ErrPartial), errors.Is(err, packstore.ErrUnavailable),
		errors.Is(err, context.DeadlineExceeded):
		return Problemf(http.StatusServiceUnavailable,
			"part of the cluster cannot be reached, and nothing was changed; try again shortly")
	case errors.Is(err, packstore.ErrGone): // No one has marked it as lost yet.
		return Problemf(http.StatusInternalServerError, "the server failed to find part of this history, and nothing was changed; "+
			"if this persists, keep your clone, and ask the operator to run `coppice fsck`")
	}
	return Problemf(http.StatusInternalServerError,
		"the server failed, and nothing was changed; if this persists, give its operator the request id")
}

// cutShort blames the client for a message of theirs that ends early. The same error from anywhere
// else would be a failure of ours.
func cutShort(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return Problemf(http.StatusBadRequest, "the request ended early, and nothing was changed")
	}
	return err
}
