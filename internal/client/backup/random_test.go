package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// churn makes one random change: a branch is deleted, shared, wound back, or given a commit on any earlier ones.
func (w *world) churn(random *rand.Rand, made *[]object.ID) {
	branch := []string{"a", "b", "c", "main", "x", "y", "z"}[random.IntN(7)]
	earlier := func() object.ID { return (*made)[len(*made)-1-random.IntN(min(len(*made), 8))] }
	parents := []object.ID{w.tip(branch)}
	switch choice := random.IntN(9); {
	case parents[0].IsZero(), choice == 0:
		parents[0] = earlier()
	case choice == 1 && branch != "main":
		w.remove(branch)
		return
	case choice == 2, choice == 3:
		w.share(branch)
		return
	case choice == 4:
		tip := earlier()
		w.Push(full(branch), tip, w.client.Pack(tip))
		return
	case choice == 5:
		if other := earlier(); other != parents[0] {
			parents = append(parents, other)
		}
	}
	tip := w.client.Commit(pushtest.Files{branch: pushtest.Text(len(*made))}, parents...)
	*made = append(*made, tip)
	w.Push(full(branch), tip, w.client.Pack(tip))
}

func TestEveryBackupOfARandomHistoryRestoresWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, w, store := rand.New(rand.NewPCG(seed, 0)), newWorld(t), folder(t.TempDir())
			made := []object.ID{w.client.Commit(pushtest.Files{"first": "1"})}
			for range 5 {
				for range 12 {
					w.churn(random, &made)
				}
				w.before = func(step string, _ int) error {
					if step == transfer.ReadLines.Name || step == transfer.ReadSlices {
						w.churn(random, &made)
						w.reclaim()
					}
					return nil
				}
				w.backup(store)
				w.before = nil
				w.restore(store)
				w.backup(store)
				restored := w.restore(store)
				restored.wantTips(w.tips())
				if random.IntN(3) == 0 {
					w = restored
				}
			}
		})
	}
}
