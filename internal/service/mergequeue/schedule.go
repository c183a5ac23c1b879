package mergequeue

import (
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

// A checked queue tests each change twice. First it is tested alone, on the tip that it met. That finds nearly every
// failure, and wastes nobody else's run. Changes that have passed then join the chain: a row of batches, each made on the one
// before, and all tested at once. Any link that passes lands, and with it all before it.
//
//	tip ── [a b] ── [c d] ── [e f g]      h, i: being tested alone
//	       failed   passed   pending      The first link only flaked, so a, b, c and d land.
//
// A change that passes alone while the tip stands still is itself the chain's first link, so it lands after one run.
const (
	maxLinkChanges = 32
	// maxLinks leaves room in one transaction for a step for each link.
	maxLinks = 48
	// A change that has been in so many failed batches gets a link to itself.
	maxStrikes = 2
)

// entry is a waiting change, and what has been reported of it.
type entry struct {
	*checks.Change
	// tested is the verdict on its candidate, which is a failure if that has timedOut. approved is that on its commits.
	tested, approved checks.Status
	timedOut         bool
	// gone says that its candidate's ref has been deleted, or needs a pack that is lost.
	gone bool
	// changed says that its record is out of date. unread says why it cannot be judged.
	changed bool
	unread  error
}

// link is all the changes of one candidate, in order.
type link []*entry

func (k link) state() checks.State { return k[0].tested.State }

// plan is what to do next.
type plan struct {
	// chain is the links that may still land. The first few, up to landing, can now.
	chain   []link
	landing int
	// failed are to be dropped. suspects were in a batch that failed, and are to be tested alone again, as untested are.
	failed, suspects, untested []*entry
	// next is to be the chain's next link.
	next []*entry
}

// schedule is the whole policy of a checked queue. It takes the branch's tip, and the changes in order of arrival.
func schedule(tip object.ID, entries []*entry) (p plan) {
	p.chain = chainFrom(tip, entries)
	for i, k := range p.chain {
		if k.state() == checks.Success {
			p.landing = i + 1
		}
	}
	inChain := map[string]bool{}
	for _, k := range p.chain {
		inChain[k[0].Candidate.Ref] = true
	}
	var ready []*entry
	for _, e := range entries {
		switch {
		case e.Candidate == nil, e.Alone() && e.gone:
			p.untested = append(p.untested, e)
		case e.Alone() && e.tested.State.Failed():
			p.failed = append(p.failed, e)
		case inChain[e.Candidate.Ref], inChain[e.Behind]:
		case e.mayJoin():
			ready = append(ready, e)
		}
	}
	switch {
	case p.landing > 0 || !isBroken(p.chain):
		p.next = cut(ready, len(p.chain)-p.landing)
	case len(p.chain[0]) == 1:
		p.failed, p.chain = append(p.failed, p.chain[0]...), nil
	default:
		p.suspects, p.chain = p.chain[0], nil
	}
	return p
}

// mayJoin reports whether a change has passed alone, and has its approvals.
func (e *entry) mayJoin() bool {
	passed := e.InBatch() || e.Alone() && e.tested.State == checks.Success
	return passed && e.approved.State == checks.Success
}

// chainFrom follows whole candidates from the tip. Where there is a choice it takes a batch, on which others may rest.
func chainFrom(tip object.ID, entries []*entry) (chain []link) {
	byRef, byBase := map[string]link{}, map[object.ID]link{}
	for _, e := range entries {
		if e.gone || !e.mayJoin() {
			continue
		}
		c := e.Candidate
		byRef[c.Ref] = append(byRef[c.Ref], e)
		rival := byBase[c.Base]
		isBest := rival == nil || c.Batch && rival[0].Alone()
		if len(byRef[c.Ref]) == c.Changes && isBest {
			byBase[c.Base] = byRef[c.Ref]
		}
	}
	for k := byBase[tip]; k != nil && len(chain) < maxLinks; k = byBase[k[0].Candidate.Commit] {
		slices.SortFunc(k, func(a, b *entry) int { return a.Place - b.Place })
		chain = append(chain, k)
	}
	return chain
}

// isBroken reports whether the first link has failed, and no second one can still show that it only flaked.
func isBroken(chain []link) bool {
	stillHopeful := func(k link) bool { return !k.state().Failed() }
	return len(chain) > 0 && !slices.ContainsFunc(chain[:min(len(chain), 2)], stillHopeful)
}

// cut returns the next link of a chain that has so many, or nil if more changes should gather first. A link has as many
// changes as the chain has links. So n changes in flight make √n links of √n, whatever the checks take, and no clock is asked.
func cut(ready []*entry, links int) []*entry {
	if len(ready) < min(max(links, 1), maxLinkChanges) || links >= maxLinks {
		return nil
	}
	ready = ready[:min(len(ready), maxLinkChanges)]
	if i := slices.IndexFunc(ready, func(e *entry) bool { return e.Strikes >= maxStrikes }); i >= 0 {
		return ready[:max(i, 1)]
	}
	return ready
}
