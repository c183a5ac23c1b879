package checks

import (
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
)

// Names and pushers belong to commits, and one change may be built on the commits of another. A commit's pushers are whoever
// first brought it to the queue, and all who have queued it as a tip. To build on another's commit makes no one its pusher.
//
//	Ann queues   A1─A2          Ann may approve neither, in her change or in any other.
//	Bob queues   A1─B           Bob may approve A1, and Ann B.
//
// The record or outcome of a change tells of its tip. Each commit that came beneath a tip has a note of its own: see trace.go.
// Statuses count on every branch, so those who may not give them are also kept for the whole repository: see queuers.go.

// maxPushers bounds those of one commit (I7). The earliest are kept.
const maxPushers = maxSeconders + 2

// Pusher has the NameKey of a credential's name, and of the user name or subject that came with it.
type Pusher struct {
	Credential string `json:"c"`
	User       string `json:"u"`
}

// PusherOf returns the holder of a credential.
func PusherOf(credential, user string) Pusher { return Pusher{NameKey(credential), NameKey(user)} }

// Pushers has those of a change's tip. Any other commit that it lacks has those of the one that follows it in Commits.
type Pushers map[object.ID][]Pusher

func union(lists ...[]Pusher) (all []Pusher) {
	for _, p := range slices.Concat(lists...) {
		if len(all) < maxPushers && !slices.Contains(all, p) {
			all = append(all, p)
		}
	}
	return all
}

// IsTraced is false of a change that an earlier release saved last, until Trace has seen it.
func (c *Change) IsTraced() bool { return c.Pushers != nil }

// tipPushers also has those that the rest of the record names, whoever saved it.
func (c *Change) tipPushers() []Pusher {
	all := append(slices.Clone(c.Pushers[c.Commit]), PusherOf(c.Pusher, c.User))
	for _, s := range c.Seconders {
		all = append(all, PusherOf(s.Pusher, s.User))
	}
	return all
}

// pushersOf returns those of each of the Commits, as far as the record knows.
func (c *Change) pushersOf() map[object.ID][]Pusher {
	above := c.tipPushers()
	each := map[object.ID][]Pusher{c.Commit: above}
	for _, id := range slices.Backward(c.Commits) {
		if own, listed := c.Pushers[id]; listed && id != c.Commit {
			above = own
		}
		each[id] = above
	}
	return each
}

func (c *Change) setPushers(each map[object.ID][]Pusher) {
	above := union(each[c.Commit])
	c.Pushers = Pushers{c.Commit: above}
	for _, id := range slices.Backward(c.Commits) {
		if own := union(each[id]); !slices.Equal(own, above) {
			c.Pushers[id], above = own, own
		}
	}
}

// keepTipPushers comes before the record forgets any of them.
func (c *Change) keepTipPushers() {
	if c.IsTraced() {
		c.Pushers = maps.Clone(c.Pushers)
		c.Pushers[c.Commit] = union(c.tipPushers())
	}
}

// SharePushers tells each waiting change of those who have queued one of its commits since it came. It returns those to save.
func SharePushers(changes []*Change) (changed []*Change) {
	byTip := map[object.ID]*Change{}
	for _, c := range changes {
		if c.Stage == Waiting {
			byTip[c.Commit] = c
		}
	}
	for _, c := range changes {
		ofLowerTip := func(id object.ID) []Pusher {
			if lower := byTip[id]; lower != nil && lower != c {
				return lower.tipPushers()
			}
			return nil
		}
		if c.learnPushers(ofLowerTip) {
			changed = append(changed, c)
		}
	}
	return changed
}

// learnPushers adds to those of each commit of a waiting change, and reports whether any was new to it.
func (c *Change) learnPushers(more func(object.ID) []Pusher) (isNews bool) {
	hasMore := func(id object.ID) bool { return len(more(id)) > 0 }
	if c.Stage != Waiting || !c.IsTraced() || !slices.ContainsFunc(c.Commits, hasMore) {
		return false
	}
	each := c.pushersOf()
	for _, id := range c.Commits {
		known := len(union(each[id]))
		each[id] = union(each[id], more(id))
		isNews = isNews || len(each[id]) > known
	}
	if isNews {
		c.setPushers(each)
	}
	return isNews
}
