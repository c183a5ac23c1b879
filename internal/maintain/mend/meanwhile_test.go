package mend_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// These tests are of what pushes and fetches do while a pack is lost.

// fetch asks a gateway with nothing cached.
func (w *world) fetch(args protocol.FetchRequest) error {
	fetcher := fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{})
	_, err := fetcher.ServeV2(w.t.Context(), io.Discard, fetch.Request{Repo: w.Repo, Args: &args})
	return err
}

func (w *world) expectFetch(want object.ID, haves ...object.ID) {
	w.t.Helper()
	if err := w.fetch(protocol.FetchRequest{Done: true, Wants: []object.ID{want}, Haves: haves}); err != nil {
		w.t.Errorf("a fetch that needs nothing of the lost pack gave: %v", err)
	}
}

func (w *world) expectFsckToPass() {
	w.t.Helper()
	if report := w.check(); !report.OK {
		w.t.Errorf("fsck says %+v", report)
	}
}

func TestABranchCanBeForcedOffWhicheverPackItHasLost(t *testing.T) {
	t.Parallel()
	eitherWay(t, "itsTip", func(w *world, itsTip bool) {
		w.push(topic, w.commit(w.tips[trunk]))
		w.push(topic, w.commit(w.tips[topic]))
		if packs := w.Record(topic).Line.Packs; itsTip {
			w.lose(packs[1])
		} else {
			w.lose(packs[0])
		}
		w.push(topic, w.tips[trunk])
		w.expectFsckToPass()
	})
}

func TestWhatComesBeforeALostPackCanBePulled(t *testing.T) {
	t.Parallel()
	eitherWay(t, "known", func(w *world, known bool) {
		first := w.tips[trunk]
		second := w.commit(first)
		w.push(trunk, second)
		w.push(topic, w.commit(second))
		w.push(trunk, w.commit(second))
		last := w.Record(trunk).Line.Packs[2]
		if known {
			w.lose(last)
			w.expectFetch(w.tips[topic], w.tips[trunk], first)
		}

		w.push(trunk, second)
		w.Packs.Delete(w.t.Context(), last.Location)
		w.expectFetch(second, first)
		w.expectFsckToPass()
		w.expectFetch(second, first)
	})
}

// A mirror's wanted lines are indexed in memory, and its first round of haves may match none on the damaged line.
func TestAMirrorCanPullPastALostPack(t *testing.T) {
	t.Parallel()
	eitherWay(t, "lost", func(w *world, lost bool) {
		first := w.tips[trunk]
		var wants, unknown []object.ID
		for i := range 40 {
			ref := fmt.Sprint("refs/heads/b", i)
			w.push(ref, w.commit(first))
			wants, unknown = append(wants, w.tips[ref]), append(unknown, w.commit(first))
		}
		w.push(topic, w.commit(first))
		had := w.commit(w.tips[topic])
		w.push(topic, had)
		w.push(topic, w.commit(had))
		wants = append(wants, w.tips[topic])
		if lost {
			w.lose(w.Record(topic).Line.Packs[0])
		}
		for _, round := range []protocol.FetchRequest{
			{Wants: wants, Haves: append(unknown, first)}, {Wants: wants, Haves: []object.ID{first, had}, Done: true},
		} {
			if err := w.fetch(round); err != nil {
				w.t.Errorf("with %d haves: %v", len(round.Haves), err)
			}
		}
	})
}

// Nothing has marked the branch's pack as lost. Once the branch is deleted no ref needs the pack, so nothing will.
func TestTrunkCanBeFetchedByWhoeverHasABranchWhosePackIsGone(t *testing.T) {
	t.Parallel()
	eitherWay(t, "deleted", func(w *world, deleted bool) {
		first, tip, noise := w.tips[trunk], w.commit(w.tips[trunk]), make([]byte, 100<<10)
		w.push(topic, tip)
		at := w.Record(topic).Line.Packs[0].Location
		if deleted {
			w.Push(topic, object.ID{}, nil)
		}
		rand.Read(noise)
		w.push(trunk, w.client.Commit(pushtest.Files{"noise": string(noise)}, first))
		w.expectFetch(w.tips[trunk], tip, first)

		w.Packs.Delete(w.t.Context(), at)
		w.expectFetch(w.tips[trunk], tip, first)
		if deleted {
			w.expectFsckToPass()
		}
	})
}

// The search for a want tries the lines that the index names, the latest first.
func TestAWantIsFoundPastAPinWhosePackIsGone(t *testing.T) {
	t.Parallel()
	eitherWay(t, "elsewhere", func(w *world, elsewhere bool) {
		want := w.commit(w.tips[trunk])
		if elsewhere {
			w.push(develop, w.commit(want))
			time.Sleep(time.Second)
		}
		w.push(topic, w.commit(want))
		w.Packs.Delete(w.t.Context(), w.Record(topic).Line.Packs[0].Location)
		w.Push(topic, object.ID{}, nil)
		if elsewhere {
			w.expectFetch(want)
		} else if err := w.fetch(protocol.FetchRequest{Done: true, Wants: []object.ID{want}}); !errors.Is(err, line.ErrLost) {
			w.t.Errorf("a fetch of what only that pack had gave: %v", err)
		}
	})
}
