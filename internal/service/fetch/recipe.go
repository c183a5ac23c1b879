package fetch

import (
	"context"
	"math"

	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/limit"
)

// minRecipeBytes is the most that is sent as it is. A recipe costs a cache one more round trip if it lacks any part.
var minRecipeBytes = limit.Of[int64](shortPackBytes, 1<<10)

// isWorthRecipe is false for a pack with offsets, since few of its entries go as they are stored.
func (p *plan) isWorthRecipe(roomBytes int64) bool {
	pieces := len(p.pieces)
	if p.spill != nil {
		pieces += len(p.spill.sizes) * batchPacks
	}
	isBounded := p.mostEncodedBytes+recipe.MostBytes(pieces, p.copiedBytes) <= roomBytes && p.objects <= math.MaxUint32
	return p.copiedBytes+p.encodedBytes > minRecipeBytes && p.links == nil && isBounded
}

// beginRecipe returns nil if the plan is to be sent as it is.
func (x *exchange) beginRecipe(ctx context.Context, p *plan, framing protocol.Framing) *recipe.Writer {
	r := x.request
	if r.Recipes == nil || framing != protocol.Sideband64K || !p.isWorthRecipe(r.RecipeBytes) {
		return nil
	}
	return r.Recipes.NewWriter(ctx, x.band, recipe.Order{
		Grant: recipe.Grant{Repo: r.Repo.ID, Holder: r.Credential}, Caller: r.Caller,
		ContentBytes: p.copiedBytes + p.mostEncodedBytes, ChecksumBytes: p.format.Size(), Flush: x.flush,
		Idle: func() {
			p.close()
			if r.Idle != nil {
				r.Idle()
			}
		},
	})
}

// writeRecipe names the stored runs of a plan, and writes the rest. It reads only what is too small to name.
func (x *exchange) writeRecipe(ctx context.Context, p *plan, steps *recipe.Writer) error {
	defer steps.Release()
	packfile.NewWriter(p.format, steps, uint32(p.objects)) // for its header
	s := sender{out: steps, recipe: steps, prefetcher: prefetcher{encoder: x.encoder}}
	err := s.writeAll(ctx, p)
	if err == nil {
		err = steps.Close()
	}
	if err == nil && steps.StaysOpen() {
		x.takeBack() // The cache has hung up.
	}
	return err
}
