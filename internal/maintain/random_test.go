package maintain

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/limit"
)

var histories = flag.Uint64("histories", defaultHistories(), "how many random histories to try")

func defaultHistories() uint64 {
	if os.Getenv("COPPICE_LONG") != "" {
		return 200
	}
	return 3
}

// Pushes of every shape go through two gateways while a worker reclaims. Every ref stays closed, a
// dropped tip can be restored for a grace period, nothing is given out two periods after it was dropped,
// and in the end exactly what refs reach is stored.
func TestRandomHistoriesKeepExactlyWhatRefsReach(t *testing.T) {
	t.Parallel()
	if os.Getenv(limit.TinyVariable) == "" { // A process reads it once, as it starts.
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", fmt.Sprint("-histories=", *histories))
		again.Env = append(os.Environ(), limit.TinyVariable+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("with %s=1: %v\n%s", limit.TinyVariable, err, out)
		}
	}
	for seed := range *histories {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(t *testing.T, w *world) {
				h := &randomHistory{world: w, rand: rand.New(rand.NewPCG(seed, 0)), dropped: map[object.ID]time.Time{}}
				h.gateways, h.live = []*pushtest.Cluster{w.Cluster, w.Gateway(w.Refs, w.Packs)}, w.reachable()
				w.startWorker(&process{})
				for range 80 {
					h.step()
					h.audit()
				}
				time.Sleep(2 * grace)
				h.audit()
				time.Sleep(grace)
				w.expectOnlyReachableStored()
				time.Sleep(ages)
				w.expectClean()
			})
		})
	}
}

type randomHistory struct {
	*world
	rand     *rand.Rand
	gateways []*pushtest.Cluster
	// live is what refs reach. Dropped says when each other object stopped being, until it has been audited.
	live    idSet
	dropped map[object.ID]time.Time
	// left holds the tips that refs have left, and made all the commits.
	left []leftTip
	made []object.ID
}

type leftTip struct {
	protocol.Update
	at time.Time
}

func pick[T any](h *randomHistory, from []T) T { return from[h.rand.IntN(len(from))] }

func (h *randomHistory) someRef() string {
	if h.rand.IntN(3) == 0 {
		return trunk
	}
	return fmt.Sprint("refs/heads/", h.rand.IntN(7))
}

func (h *randomHistory) someTip() object.ID {
	return h.tips[pick(h, slices.Sorted(maps.Keys(h.tips)))]
}

// ancestor returns a commit that a tip reaches, on any side branch.
func (h *randomHistory) ancestor(tip object.ID) object.ID {
	return pick(h, slices.DeleteFunc(h.client.Reachable(tip), func(id object.ID) bool {
		return h.client.Object(id).Type != object.TypeCommit
	}))
}

// someCommit is now and then one that has been dropped, which the client must send again.
func (h *randomHistory) someCommit() object.ID {
	if h.rand.IntN(10) == 0 && len(h.made) > 0 {
		return pick(h, h.made)
	}
	return h.ancestor(h.someTip())
}

// edit makes a few commits. Contents recur, so one branch often needs an object that another first added.
func (h *randomHistory) edit(parents ...object.ID) (tip object.ID) {
	for range 1 + h.rand.IntN(3) {
		path := pick(h, []string{"a", "b", "d/a", "d/b"})
		content := pick(h, []string{"", pushtest.Text(h.rand.IntN(5)), pushtest.Text(h.rand.Int())})
		tip = h.client.Commit(pushtest.Files{path: content, "keep": "one file"}, slices.Compact(parents)...)
		parents, h.made = []object.ID{tip}, append(h.made, tip)
	}
	return tip
}

// change returns a new tip for a ref, which may build on other.
func (h *randomHistory) change(ref string, other object.ID) object.ID {
	tip := h.tips[ref]
	if tip.IsZero() {
		return pick(h, []func() object.ID{h.someCommit, func() object.ID { return h.edit(other) }})()
	}
	switch h.rand.IntN(10) {
	case 0:
		return h.edit(tip)
	case 1, 2:
		return h.edit(tip, other)
	case 3: // as git pull merges
		return h.edit(h.edit(h.ancestor(tip)), tip)
	case 4:
		return h.edit(tip, h.edit(h.ancestor(tip)))
	case 5:
		return h.ancestor(tip)
	case 6:
		return h.edit(h.someCommit())
	case 7:
		return h.edit(other)
	case 8:
		return other
	}
	if ref == trunk {
		return h.edit(tip)
	}
	return object.ID{}
}

func (h *randomHistory) step() {
	switch h.rand.IntN(12) {
	case 0, 1:
		time.Sleep(time.Duration(h.rand.Int64N(int64(grace))))
	case 2:
		if ref := h.someRef(); !h.tips[ref].IsZero() {
			h.Store.RefDB.Share(h.t.Context(), h.Repo.ID, h.Record(ref).Line.Name)
		}
	case 3:
		h.left = slices.DeleteFunc(h.left, func(l leftTip) bool { return time.Since(l.at) >= grace })
		if len(h.left) > 0 {
			restored := pick(h, h.left)
			h.push(nil, protocol.Update{Ref: restored.Ref, New: restored.Old})
		}
	case 4:
		tag := h.client.Tag(fmt.Sprint(h.rand.Int()), h.someCommit())
		h.push(h.pack(tag), protocol.Update{Ref: fmt.Sprint("refs/tags/", h.rand.IntN(2)), New: tag})
	default:
		h.pushBranches()
	}
}

// pushBranches moves up to three branches in one push, each perhaps building on the one before.
func (h *randomHistory) pushBranches() {
	var updates []protocol.Update
	var tips []object.ID
	other := pick(h, []object.ID{h.ancestor(h.someTip()), h.tips[trunk], h.tips[h.someRef()]})
	if other.IsZero() {
		other = h.root
	}
	for range max(1, h.rand.IntN(4)) {
		ref := h.someRef()
		if slices.ContainsFunc(updates, func(u protocol.Update) bool { return u.Ref == ref }) {
			continue
		}
		tip := h.change(ref, other)
		updates = append(updates, protocol.Update{Ref: ref, New: tip})
		if !tip.IsZero() {
			other, tips = tip, append(tips, tip)
		}
	}
	h.rand.Shuffle(len(updates), func(i, j int) { updates[i], updates[j] = updates[j], updates[i] })
	h.push(h.pack(tips...), updates...)
}

// pack leaves out either all that refs reach, or what one ref does, with deltas against that.
func (h *randomHistory) pack(tips ...object.ID) []byte {
	if len(tips) == 1 && h.rand.IntN(2) == 0 {
		return h.client.Pack(tips[0], h.someTip())
	}
	return h.client.PackOf(slices.DeleteFunc(h.client.Reachable(tips...), func(id object.ID) bool { return h.live[id] })...)
}

func (h *randomHistory) push(pack []byte, updates ...protocol.Update) {
	for i, u := range updates {
		updates[i].Old = h.tips[u.Ref]
	}
	listed := slices.Sorted(maps.Keys(h.tips))
	request := push.Request{Repo: h.Repo, Commands: updates, Pack: pack, Nearby: func(context.Context) []string { return listed }}
	for i, result := range pick(h, h.gateways).Pusher.Push(h.t.Context(), request) {
		u := updates[i]
		if result.Err != nil {
			h.t.Fatalf("%s, in the push %v: %v", u.Ref, updates, result.Err)
		}
		if !u.Old.IsZero() && strings.HasPrefix(u.Ref, "refs/heads/") {
			h.left = append(h.left, leftTip{u, time.Now()})
		}
		h.tips[u.Ref] = u.New
		if u.New.IsZero() {
			delete(h.tips, u.Ref)
		} else {
			h.Check(h.client, u.Ref)
			h.cloned(u.Ref) // which goes by the first gateway's copies of records
		}
	}
	was := h.live
	h.live = h.reachable()
	for id := range was {
		h.dropped[id] = time.Now()
	}
	maps.DeleteFunc(h.dropped, func(id object.ID, _ time.Time) bool { return h.live[id] })
}

func (h *randomHistory) audit() {
	if sent, reached := h.cloned(trunk), h.client.Reachable(h.tips[trunk]); len(sent) != len(reached) {
		h.t.Fatalf("a clone of trunk is sent %d objects, and reaches %d", len(sent), len(reached))
	}
	var overdue []object.ID
	for id, at := range h.dropped {
		if time.Since(at) >= 2*grace {
			overdue = append(overdue, id)
			delete(h.dropped, id)
		}
	}
	if len(overdue) == 0 {
		return
	}
	slices.SortFunc(overdue, object.ID.Compare)
	h.expectNoLeak(overdue...)
	for ref := range h.tips {
		sent := h.cloned(ref)
		if i := slices.IndexFunc(overdue, func(id object.ID) bool { return sent[id] }); i >= 0 {
			h.t.Fatalf("a clone of %s is sent %s", ref, overdue[i])
		}
	}
}
