package gateway

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/service/push"
)

// noteResults tells the lister what a push did, so that the caller's next listings have the refs that it did not move.
func (g *Gateway) noteResults(ctx context.Context, c *Call, results []push.Result) {
	var unmoved []string
	for _, r := range results {
		if r.Err == nil && r.Old == r.New && !r.New.IsZero() {
			unmoved = append(unmoved, r.Ref)
		}
	}
	_ = g.Lister.NoteUnmoved(ctx, c.Caller, unmoved) // The push stands.
	g.noteRefused(ctx, c, results)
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

// noteRefused notes the refs that a push was refused for not having been shown, so that the same command can be run again.
// Where that would not help, it says what would.
func (g *Gateway) noteRefused(ctx context.Context, c *Call, results []push.Result) {
	var refused []*push.Result
	var refs []string
	for i, result := range results {
		if errors.Is(result.Err, push.ErrTwinUnlisted) {
			refused, refs = append(refused, &results[i]), append(refs, namesake.Twin(result.Ref))
		} else if push.ReasonOf(result.Err) == push.Unlisted {
			refused, refs = append(refused, &results[i]), append(refs, result.Ref)
		}
	}
	if len(refs) == 0 {
		return
	}
	noted, err := g.Lister.NoteRefused(ctx, c.Caller, refs)
	tooMany := &push.Refusal{Reason: push.Unlisted, Message: fmt.Sprintf(
		"this push names too many refs that exist but were not listed to you; push to the URL /%s.git/~/PREFIX, which lists all under PREFIX", c.Repo.Name)}
	for i, result := range refused {
		if i >= noted {
			result.Err = tooMany
		} else if err != nil {
			result.Err = err
		}
	}
}
