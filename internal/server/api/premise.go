package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
)

// A request can outlive its sender: it waits at a paused node, and the close of its connection never arrives. So a write
// can say, in premiseHeader, which state it is meant for. If that is not the state that it finds, it changes nothing,
// and is answered with status 412 and the present state in the same header. A Client that is still there then asks again.
//
//	POST /purge/refs/heads/leak   Coppice-Premise: none       412   Coppice-Premise: 5f0c…
//	POST /purge/refs/heads/leak   Coppice-Premise: 5f0c…      200
//
// It is HTTP's If-Match, under a name that no proxy acts on. The exchange is safe to repeat, so a state may be as exact as is handy.
const premiseHeader = "Coppice-Premise"

// noPremise is the state of what has never been written, and so a Client's first guess.
const noPremise = "none"

// maxPremises is how many a Client tries. It then goes without, or it could never purge a trunk that moves within each round trip.
const maxPremises = 8

var errOtherPremise = gateway.Problemf(http.StatusPreconditionFailed,
	"nothing was changed, since this request was meant for an earlier state; send it again if it is still wanted")

// premise is what one request says that it is meant for, which may be nothing. found is set if it has met another state.
type premise struct{ meant, found string }

// meantFor goes between a write's reads and its swap. It fails unless the client still waits, and meant the state that has been read.
func (r request) meantFor(state string) error {
	if r.premise.meant != "" && r.premise.meant != state {
		r.premise.found = state
		return errOtherPremise
	}
	return r.Awaited()
}

// stateOf names a state by the values that tell it from any other.
func stateOf[T any](values ...T) string {
	if len(values) == 0 {
		return noPremise
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%v", values)))
}

// refMeantFor is meantFor the record of a ref, and the pins of the lines that it has left.
func (r request) refMeantFor(current *refdb.Record, pins []*refdb.Record) error {
	var marks []any
	if current.Exists() {
		marks = append(marks, current.Ops[0])
	}
	for _, pin := range pins {
		marks = append(marks, pin.Line.ID)
	}
	return r.meantFor(stateOf(marks...))
}

// confirmRef fails unless the request is meant for all that a ref has now, and has left. It returns the pins of that.
func (s *server) confirmRef(ctx context.Context, r request, current *refdb.Record) (left []*refdb.Record, _ error) {
	for pin, err := range s.ObjectDB.RefDB.Pins(ctx, r.Repo.ID, current.Ref()) {
		if err != nil {
			return nil, err
		}
		if pin.Kind == refdb.FormerLine {
			left = append(left, pin)
		}
	}
	return left, r.refMeantFor(current, left)
}

// confirmPathsRef is confirmRef for a write that names its old tip, which may have come back since. Only one with a premise pays for it.
func (s *server) confirmPathsRef(ctx context.Context, r request) error {
	if r.premise.meant == "" || checkRefName(r.ref()) != nil {
		return nil
	}
	current, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, r.ref())
	if err == nil {
		_, err = s.confirmRef(ctx, r, current)
	}
	return err
}

// onPremise wraps a handler that edits the catalog, and can be asked again if its first edit is refused. The state is a revision,
// and holds for as long as nothing that the edit replaces has been written since.
func (s *server) onPremise(handle handler) handler {
	return func(w http.ResponseWriter, r request) error {
		r.http = r.http.WithContext(s.provided(r.http.Context(), r))
		return handle(w, r)
	}
}

func (s *server) provided(ctx context.Context, r request) context.Context {
	return catalog.Provided(ctx, func(written int64) error {
		now := s.Catalog.State().Revision
		if seen, err := strconv.ParseInt(r.premise.meant, 10, 64); err == nil && written <= seen && seen <= now {
			return r.Awaited()
		}
		return r.meantFor(strconv.FormatInt(now, 10))
	})
}
