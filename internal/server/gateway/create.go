package gateway

import (
	"context"
	"net/http"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
)

// Create is a Swap of a ref that must not exist, even at that tip. Only a repeat by its creator succeeds, and changes nothing.
func (g *Gateway) Create(ctx context.Context, c *Call, ref string, tip object.ID) (protocol.Update, error) {
	ch := change{updates: []protocol.Update{{Ref: ref, New: tip}}, options: options{own: []string{optionCreateOnly}}, exact: true}
	made, err := g.swap(ctx, c, ch)
	if push.ReasonOf(err) == push.Exists {
		err = Problemf(http.StatusConflict, "%s is not where you expected: it already exists", ref)
	}
	return made, err
}
