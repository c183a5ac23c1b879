package mergequeue

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// bustle is a checked queue whose requests and rounds come at random. Any swap of theirs may fail, lose its reply, or be
// overtaken by the whole of another request.
type bustle struct {
	*checkedSite
	random *rand.Rand
	tips   []object.ID
	// promised is how each change must end, by the answers so far. It is empty while a request has left that open.
	promised map[object.ID]checks.Stage
	// requests counts those that have begun for each change.
	requests map[object.ID]int
	// meddling is held for each swap, since a round makes some side by side.
	meddling sync.Mutex
}

func (b *bustle) meddle(_ refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
	b.meddling.Lock()
	defer b.meddling.Unlock()
	if b.random.IntN(6) == 0 {
		b.step(b.lander)
	}
	if b.random.IntN(16) == 0 {
		return 0, refstore.ErrUnavailable
	}
	version, err := apply()
	if b.random.IntN(10) == 0 {
		b.step(b.lander)
		return 0, refstore.ErrUnknown
	}
	return version, err
}

func (b *bustle) step(l *Lander) {
	switch tip := b.tips[max(0, len(b.tips)-1-b.random.IntN(3))]; b.random.IntN(8) {
	case 0, 1, 2:
		b.ask(tip, checks.Landed, func() bool { return b.offer(l, tip, Rebase).Err == nil })
	case 3:
		b.ask(tip, checks.Dropped, func() bool {
			if b.change(tip) == nil {
				return false
			}
			c, err := b.withdrawThrough(l, tip)
			return err == nil && c.Stage == checks.Dropped
		})
	case 4:
		b.test()
	default:
		l.tend(b.t.Context(), b.Repo.ID, pushtest.Trunk)
	}
}

// ask holds a change to what a request asks, if that is acknowledged and no other has overlapped it.
func (b *bustle) ask(tip object.ID, asked checks.Stage, send func() (acknowledged bool)) {
	b.requests[tip]++
	number := b.requests[tip]
	if send() && b.requests[tip] == number {
		b.promised[tip] = asked
	} else if b.promised[tip] != asked {
		delete(b.promised, tip)
	}
}

func TestRandomRequestsTakeEffectOnceAndTheirOutcomesAgreeWithTheBranch(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			b := &bustle{
				checkedSite: newCheckedSite(t), random: rand.New(rand.NewPCG(seed, 0)),
				promised: map[object.ID]checks.Stage{}, requests: map[object.ID]int{},
			}
			unreliable := b.through(meddled{b.Refs, b.meddle})
			for i := range 12 {
				b.tips = append(b.tips, b.git.Commit(files{fmt.Sprint("f", i): "x"}, b.first))
				for range 8 {
					b.step(unreliable)
				}
			}
			for !b.settle() && b.test() > 0 {
			}
			all := files{"a": "a"}
			for i, tip := range b.tips {
				var stage checks.Stage
				if c := b.change(tip); c != nil {
					stage = c.Stage
				}
				if want, known := b.promised[tip]; stage == checks.Waiting || known && stage != want {
					t.Errorf("change %d is %q, and was to be %q", i, stage, want)
				}
				if stage == checks.Landed {
					all[fmt.Sprint("f", i)] = "x"
				}
			}
			b.want(len(all), all)
		})
	}
}
