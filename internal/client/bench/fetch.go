package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// fetchDelay is the span after a push within which its fetches fall due.
const fetchDelay = 50 * time.Millisecond

// followPush starts the fetches of a commit that was just acknowledged, as CI and reviewers would.
func (r *run) followPush(b *branch, pushed *commit) {
	for range int(r.Fetches + rand.Float64()) {
		due := time.Now().Add(rand.N(fetchDelay))
		r.pending.Go(func() {
			time.Sleep(time.Until(due))
			s := r.open(r.readerName(rand.N(r.Users)), r.ReadToken, due)
			defer s.Close()
			series, scattered := "fetch/branch", rand.Float64() < r.Scatter
			if scattered {
				series = "fetch/scattered"
			}
			checking, err := r.fetchBranch(s, b, pushed.parent, scattered)
			r.record.Ended(series, s.Node(), due.Add(checking), err)
		})
	}
}

func (r *run) readerName(i int) string { return fmt.Sprintf("%s-reader-%d", r.name, i) }

// fetchBranch is `git fetch origin NAME` in a clone that has the branch's base and the commit owned.
// It returns how long checking the pack took, which is no wait of a user's: it may replay the whole branch.
func (r *run) fetchBranch(s *remote.Session, b *branch, owned *commit, scattered bool) (checking time.Duration, _ error) {
	request := remote.Fetch{Branch: b.name, NoTags: r.NoTags, Scattered: scattered}
	for c := owned; c != nil && len(request.Haves) < remote.MaxHaves-1; c = c.parent {
		request.Haves = append(request.Haves, c.id())
	}
	request.Haves = r.trunk.appendHaves(request.Haves, b.base)

	judge := b.beginRead()
	got, err := s.Fetch(request)
	if _, told := errors.AsType[protocol.RemoteError](err); told && !got.Tip.IsZero() {
		if _, alive := judge(object.ID{}); alive == nil {
			return 0, nil // the branch was deleted between the listing and the fetch
		}
	}
	if err != nil {
		return 0, err
	}
	r.record.Size("listing bytes", got.ListingBytes)
	tip, err := judge(got.Tip)
	if err != nil || got.Pack == nil {
		return 0, err
	}
	r.record.Size("pack bytes fetched", len(got.Pack))
	began := time.Now()
	err = r.checkPack(got.Pack, b, tip, owned)
	return time.Since(began), err
}

// checkPack proves that a pack gives a clone that has owned everything that tip needs.
func (r *run) checkPack(pack []byte, b *branch, tip, owned *commit) error {
	var needed []synth.Entry
	for _, c := range tip.since(owned) {
		needed = append(needed, c.entries...)
	}
	if synth.Copies(pack, needed) {
		return nil
	}
	// The server encoded the objects anew, or added some, so decode them as Git would.
	r.record.Size("pack bytes decoded to be checked", len(pack))
	var history synth.Pack
	b.replay(r.corpus, owned, nil, &history)
	clone, err := synth.Unpack(history.Seal(), r.trunk.find)
	if err != nil {
		return err
	}
	got, err := synth.Unpack(pack, clone.Or(r.trunk.find))
	if err != nil {
		return wrong("the pack of %s is bad: %v", b.name, err)
	}
	for _, e := range needed {
		if _, ok := got[e.ID]; !ok {
			return wrong("the pack of %s lacks %s", b.name, e.ID)
		}
	}
	return nil
}
