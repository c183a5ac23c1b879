package gateway

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// hintResults tells the lister what a push did, so that the caller's next advertisement has its refs. If hinted is set,
// those that moved have their hints already.
func (g *Gateway) hintResults(ctx context.Context, c *Call, results []push.Result, hinted bool) {
	if unmoved := refsWhere(results, wasAsAsked); len(unmoved) > 0 {
		g.Lister.HintUnmoved(ctx, c.Caller, unmoved)
	}
	if !hinted {
		g.Lister.Hint(ctx, c.Caller, refsWhere(results, mayHaveMoved)...)
	}
	g.hintRefused(ctx, c, results)
	g.Lister.NotePushed(ctx, c.Caller, updatesMade(results))
}

func updatesMade(results []push.Result) (updates []protocol.Update) {
	for _, result := range results {
		if result.Err == nil && result.Old != result.New {
			updates = append(updates, protocol.Update{Ref: result.Ref, Old: result.Old, New: result.New})
		}
	}
	return updates
}

// refsWhere returns the refs of some results of a push, other than deletions.
func refsWhere(results []push.Result, holds func(push.Result) bool) (refs []string) {
	for _, result := range results {
		if !result.New.IsZero() && holds(result) {
			refs = append(refs, result.Ref)
		}
	}
	return refs
}

func wasAsAsked(r push.Result) bool { return r.Err == nil && r.Old == r.New }

func mayHaveMoved(r push.Result) bool {
	if r.Err != nil {
		return errors.Is(r.Err, refstore.ErrUnknown)
	}
	return r.Old != r.New
}

// hintRefused hints the refs that a push was refused for not having been shown, so that the same command can be run again.
// Where that would not help, it says what would.
func (g *Gateway) hintRefused(ctx context.Context, c *Call, results []push.Result) {
	var refused []*push.Result
	var refs []string
	var own bool
	for i, result := range results {
		if errors.Is(result.Err, push.ErrTwinUnlisted) {
			refused, refs = append(refused, &results[i]), append(refs, namesake.Twin(result.Ref))
		} else if push.ReasonOf(result.Err) == push.Unlisted {
			refused, refs = append(refused, &results[i]), append(refs, result.Ref)
			own = own || errors.Is(result.Err, push.ErrOwnUnlisted)
		}
	}
	if len(refs) == 0 {
		return
	}
	hinted := g.Lister.Retriable(c.Caller, refs)
	err := g.Lister.HintRefused(ctx, c.Caller, refs[:hinted], own)
	tooMany := &push.Refusal{Reason: push.Unlisted, Message: fmt.Sprintf(
		"this push names too many refs that exist but were not listed to you; push to the URL /%s.git/~/PREFIX, which lists all under PREFIX", c.Repo.Name)}
	for i, result := range refused {
		if i >= hinted {
			result.Err = tooMany
		} else if err != nil {
			result.Err = err
		}
	}
}
