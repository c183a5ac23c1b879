package cache

import (
	"context"
	"slices"
	"time"
)

// A key that is Spared has a second copy, on the node that would keep it if the first died. That copy travels with other calls, and
// is read only if the first node does not answer, or may have lost the key in a restart. So it costs memory, and seldom a call.
const (
	// A node may have lost what another has if it began over youngerBy later. It is doubted until it is as old as doubtedFor.
	youngerBy, doubtedFor = 10 * time.Second, time.Hour
)

func (c *Client) writeSpares(entries []Entry) {
	for _, e := range entries {
		if e.Key.Spared {
			c.post([]Entry{e}, c.current().keeper(e.Key, "", c.calls.Alive), maxRest)
		}
	}
}

// readSpares fills in the sets that the node at first was asked for, and may be wrong not to have given.
func (c *Client) readSpares(ctx context.Context, first string, asked *part, answered bool, sets [][]Entry) {
	for i, key := range asked.gets {
		set := &sets[asked.places[i]]
		if !key.Spared || len(*set) > 0 {
			continue
		}
		second := c.current().keeper(key, first, c.calls.Alive)
		if second == "" || answered && !c.isYounger(first, second) {
			continue
		}
		for _, p := range c.call(ctx, map[string]*part{second: {request: request{gets: []Key{key}}, places: asked.places[i:]}}) {
			p.decodeInto(sets)
		}
		if answered {
			oldestFirst := slices.Clone(*set)
			slices.Reverse(oldestFirst)
			c.post(oldestFirst, "", maxRest)
		}
	}
}

func (c *Client) isYounger(first, second string) bool {
	began, other := c.keeper(first).began.Load(), c.keeper(second).began.Load()
	return other != 0 && time.Duration(began-other) > youngerBy && time.Since(time.Unix(0, began)) < doubtedFor
}
