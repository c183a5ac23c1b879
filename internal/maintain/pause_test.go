package maintain

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// atEveryStep runs a test with a process that is struck at step 1, at step 2 and so on, until one is
// not struck at all.
func atEveryStep(t *testing.T, matters func(string) bool, test func(t *testing.T, w *world, p *process)) {
	for at, struck := 1, true; struck && !t.Failed(); at++ {
		p := &process{at: at, matters: matters}
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) { test(t, w, p) })
		})
		if struck = p.struck(); !struck && at < 5 {
			t.Errorf("there were only %d steps", at-1)
		}
	}
}

func TestAGatewayPausedAtAnyStepCannotPublishWhatWasReclaimed(t *testing.T) {
	t.Parallel()
	const release, topic = "refs/heads/release", "refs/heads/team/topic"
	// Each returns the parent of the commit to push to topic, having left things for a worker to do.
	scenes := map[string]func(w *world) object.ID{
		"ToALineThatIsCompacted": func(w *world) object.ID { return w.grow(topic, 8) },
		"UnderAnEmptyMarker": func(w *world) object.ID {
			w.grow(topic, 1)
			w.remove(topic)
			return w.root
		},
		"BorrowingADeletedLine": func(w *world) object.ID {
			tip := w.grow(release, 2)
			w.share(release)
			w.remove(release)
			return tip
		},
		"BorrowingMoreOfADeletedLine": func(w *world) object.ID {
			first, tip := w.grow(release, 1), w.grow(release, 1)
			w.share(release)
			w.point(topic, first)
			w.remove(release)
			return tip
		},
		"CopyingFromADeletedLine": func(w *world) object.ID {
			tip := w.grow(release, 2)
			w.remove(release)
			return tip
		},
	}
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, nil, func(t *testing.T, w *world, p *process) {
				parent := scene(w)
				tip := w.client.Commit(pushtest.Files{"late": "work"}, parent)
				req := w.Request(topic, w.tips[topic], tip, w.client.Pack(tip, parent))
				w.startWorker(&process{})
				err := w.Gateway(p.refs(w), p.packs(w)).Pusher.Push(t.Context(), req)[0].Err
				if err == nil {
					w.tips[topic] = tip
				} else if !p.struck() || !strings.Contains(name, "Deleted") {
					t.Errorf("the push failed: %v", err)
				}
				w.expectSound()
				if err == nil && w.Try("refs/heads/team", w.root, nil) == nil {
					t.Error("a ref was created over the directory of another")
				}
				time.Sleep(ages)
				w.expectSound()
				w.expectClean()
			})
		})
	}
}

func TestAWorkerPausedAtAnyStepCannotDeleteWhatIsLive(t *testing.T) {
	t.Parallel()
	const release, busy = "refs/heads/release", "refs/heads/busy"
	// Scans and raises never end, so the first few of those stand for the rest.
	routine := map[string]int{"scan": 64, "raise": 20}
	for _, call := range []string{"scan", "raise", "swap", "commit", "delete"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(c string) bool { return c == call }, func(t *testing.T, w *world, p *process) {
				if p.at == routine[call] {
					return
				}
				released := w.grow(release, 2)
				w.share(release)
				w.remove(release)
				w.grow("refs/heads/team/old", 1)
				w.remove("refs/heads/team/old")
				w.grow(busy, 8)
				w.grow(trunk, 8)
				w.startWorker(p)
				for end := time.Now().Add(ages); !p.struck() && time.Now().Before(end); {
					time.Sleep(100 * time.Millisecond)
				}

				// While it sleeps, all that it was about to reclaim comes back into use.
				fix := w.client.Commit(pushtest.Files{"fix": "it"}, released)
				if w.Try("refs/heads/team/fix", fix, w.client.Pack(fix, released)) == nil {
					w.tips["refs/heads/team/fix"] = fix
				}
				w.grow("refs/heads/team/new", 1)
				w.grow(busy, 8)
				w.startWorker(&process{})
				time.Sleep(2 * ages)
				w.expectSound()
				w.expectClean()
				if w.Try("refs/heads/team", w.root, nil) == nil {
					t.Error("a ref was created over the directory of another")
				}
			})
		})
	}
}

func TestTenThousandPushesCutOffAtEveryStepAreWhollyOldOrWhollyNew(t *testing.T) {
	t.Parallel()
	inWorld(t, func(t *testing.T, w *world) {
		w.startWorker(&process{})
		random, outcomes := rand.New(rand.NewPCG(1, 2)), map[string]int{}
		var lost []object.ID
		for i := 0; outcomes["old"]+outcomes["new"] < 10_000; i++ {
			ref := fmt.Sprintf("refs/heads/agent%d/task", i%50)
			old, tip, pack := w.tips[ref], object.ID{}, []byte(nil)
			if kind := random.IntN(8); kind > 0 || old.IsZero() { // otherwise a deletion
				parent := old
				if kind == 1 || old.IsZero() { // a force-push or a creation
					parent = w.root
				}
				tip = w.client.Commit(pushtest.Files{"work": fmt.Sprint(i)}, parent)
				pack = w.client.Pack(tip, parent)
			}
			req, p := w.Request(ref, old, tip, pack), &process{at: 1 + random.IntN(20), crashes: true}
			truncated := pack != nil && i%5 == 0
			if truncated {
				start := io.LimitReader(bytes.NewReader(req.Pack), random.Int64N(int64(len(pack))))
				req.Upload, req.Pack, p.at = io.MultiReader(start, iotest.ErrReader(io.ErrUnexpectedEOF)), nil, 0
			}
			err := w.Gateway(p.refs(w), p.packs(w)).Pusher.Push(t.Context(), req)[0].Err

			outcome := "old"
			switch now := w.Record(ref).Tip; {
			case now == tip && (err == nil || errors.Is(err, refstore.ErrUnknown)):
				w.tips[ref], outcome = tip, "new"
				if tip.IsZero() {
					delete(w.tips, ref)
				}
			case now != old || err == nil:
				t.Fatalf("a push from %s to %s ended in %v, and left the ref at %s", old, tip, err, now)
			case !tip.IsZero():
				lost = append(lost, tip)
			}
			if truncated || p.struck() {
				outcomes[outcome]++
			}
			time.Sleep(5 * time.Millisecond)
		}
		reader := w.Store.NewReader(w.Repo)
		for _, id := range lost {
			if _, found, _ := reader.LocateRoot(t.Context(), id); found {
				t.Fatal("a commit of a push that failed can be fetched")
			}
		}
		w.expectSound()
		time.Sleep(ages)
		w.expectClean()
		t.Log(outcomes)
		if outcomes["new"] < 100 {
			t.Errorf("too few pushes were cut off after their swap: %v", outcomes)
		}
	})
}
