package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"coppice.dev/coppice/test/faults/record"
)

// How many of a ref's latest moves are asked for under load, and at the end. The API gives no more.
const (
	usualLogMoves = 100
	finalLogMoves = 1000
)

// readLog asks the API for a ref's latest moves. The last of them says where the ref is.
func (c client) readLog(ctx context.Context, ref string, limit int) bool {
	op := c.begin(record.Log, ref)
	var log struct{ Entries []record.Move }
	path := fmt.Sprintf("/api/v1/repos/%s/log/%s?limit=%d", c.Repo, ref, limit)
	reply, err := c.call(ctx, http.MethodGet, path, http.Header{}, nil)
	if answer, ok := errors.AsType[*statusError](err); ok && answer.status == http.StatusGone {
		op.Partial = true
		reply, err = c.call(ctx, http.MethodGet, path+"&partial=true", http.Header{}, nil)
	}
	if err == nil {
		err = json.Unmarshal(reply, &log)
	}
	if len(log.Entries) > 0 {
		op.New = log.Entries[0].New
	}
	slices.Reverse(log.Entries)
	op.Moves, op.Cut = log.Entries, len(log.Entries) == limit
	return c.end(op, err)
}

// audit reads the log of trunk, of a branch that is in use, or of one that once was.
func (c client) audit(ctx context.Context) {
	ref := c.branches.pick().ref
	if chance(0.1) {
		ref = c.trunkRef
	} else if chance(0.3) {
		ref = oneOf(c.branches.any().branches).ref
	}
	c.readLog(ctx, ref, usualLogMoves)
}
