package fetch_test

import (
	"flag"
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

var histories = flag.Uint64("histories", 24, "how many random histories to try")

// Every clone checks each pack that it gets: never an object short, never one twice, bases first.
func TestRandomHistoriesAreServedWholeToEveryKindOfClient(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			var clones []*clone
			for i := range 60 {
				w.step()
				if seed%12 == 11 && i%25 == 10 {
					w.bulk(pick(w, w.refs("refs/heads/")))
				}
				if seed%3 > 0 && i%7 == 2 {
					w.Snapshot()
				}
				if len(clones) == 0 || w.rand.IntN(6) == 0 {
					clones = append(clones, w.randomClone())
				}
				pick(w, clones).fetchAtRandom()
			}
			w.newClone().fetchRefs(w.refs("refs/")...)
		})
	}
}

func (w *world) randomClone() *clone {
	c := w.newClone()
	kind := w.rand.IntN(8)
	c.thick, c.noOffsets, c.gitoxide = kind%4 == 0, kind/2 == 0, kind >= 6
	if w.rand.IntN(3) == 0 {
		c.filter = pick(w, []string{"blob:none", "tree:0", fmt.Sprint("blob:limit=", sizeLimit)})
	}
	if w.rand.IntN(3) == 0 {
		c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1 + w.rand.IntN(3)})
	}
	return c
}

func (c *clone) fetchAtRandom() {
	w := c.world
	args := protocol.FetchRequest{IncludeTag: w.rand.IntN(2) == 0}
	for range 1 + w.rand.IntN(4) {
		switch ref := pick(w, w.refs("refs/")); w.rand.IntN(4) {
		case 0:
			args.Wants = append(args.Wants, w.tips[ref])
		case 1:
			args.Wants = append(args.Wants, w.someCommit())
		default:
			args.Wants = append(args.Wants, w.listed(ref)...)
		}
	}
	if len(c.shallow) > 0 {
		switch w.rand.IntN(8) {
		case 0, 1:
			args.Depth = 1 + w.rand.IntN(4)
		case 2:
			args.Depth, args.DeepenRelative = 1+w.rand.IntN(3), true
		case 3:
			args.Depth = protocol.InfiniteDepth
		}
	}
	c.fetch(args)
	if c.filter != "" && len(c.tips) > 0 && w.rand.IntN(2) == 0 {
		c.fill(must(object.ParseCommit(w.author.Object(pick(w, c.tips)).Data)).Tree)
	}
}
