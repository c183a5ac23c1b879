package fetch_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// listByName does what a listing by name does, at the gateway and at the shard.
func (w *world) listByName(ref string) {
	w.Refs.Attacher = fetch.New(w.Store, fetch.Config{}).AttachLastPush
	var prepared fetch.Prepared
	w.fetcher.NoteListed(w.Repo, must(w.fetcher.ReadNamed(w.t.Context(), w.Repo, ref, []string{ref}, &prepared))[0])
	w.fetcher.Keep(&prepared)
}

// askBundle returns the pack that a bundle answers with, or nil.
func (w *world) askBundle(args protocol.FetchRequest) []byte {
	var out bytes.Buffer
	if !w.fetcher.ServeBundle(w.t.Context(), &out, w.request(&args)) {
		return nil
	}
	return must(readReply(&out)).pack
}

func TestABundleCompletesAnyCloneThatItIsSentTo(t *testing.T) {
	sent := 0
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) { // No bundle is too late.
			w := newWorld(t, seed)
			w.SetGrace(time.Hour)
			c := w.newClone()
			for range 60 {
				w.step()
				for _, ref := range w.refs("refs/heads/") {
					tip := w.tips[ref]
					if c.owns[tip] || w.rand.IntN(4) == 0 {
						continue
					}
					w.listByName(ref)
					var haves []object.ID
					for id := range c.owns {
						if w.author.Object(id).Type == object.TypeCommit {
							haves = append(haves, id)
						}
					}
					pack := w.askBundle(protocol.FetchRequest{Wants: []object.ID{tip}, Haves: haves, ThinPack: true})
					if pack == nil {
						c.fetchRefs(ref)
						continue
					}
					sent++
					if missing := c.missing(append(c.receive(pack, true), tip)); len(missing) > 0 {
						t.Fatalf("after the bundle of %s the client lacks %s", ref, missing[0])
					}
					c.tips = append(c.tips, tip)
				}
			}
		})
	}
	if sent < 10 {
		t.Errorf("only %d bundles were sent", sent)
	}
}

func TestABundleGoesOnlyToAClientThatHasAllButThatPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const topic = "refs/heads/topic"
		w := newWorld(t, 1)
		w.SetGrace(time.Hour)
		w.Repo.LogRetention = time.Hour
		base := w.edit(trunk, "a", 0)
		old := w.commit(topic, pushtest.Files{"b": "1"}, base)
		middle := w.author.Commit(pushtest.Files{"b": "2"}, old)
		tip := w.push(topic, w.author.Commit(pushtest.Files{"b": "3"}, middle), old)
		w.listByName(topic)
		ask := func(edit func(*protocol.FetchRequest)) bool {
			args := protocol.FetchRequest{Wants: []object.ID{tip}, Haves: []object.ID{old, base}, ThinPack: true, IncludeTag: true}
			edit(&args)
			return w.askBundle(args) != nil
		}
		if !ask(func(*protocol.FetchRequest) {}) {
			t.Fatal("a push of two commits is not bundled")
		}
		for client, edit := range map[string]func(*protocol.FetchRequest){
			"that is further behind": func(r *protocol.FetchRequest) { r.Haves = r.Haves[1:] },
			"that has part of it":    func(r *protocol.FetchRequest) { r.Haves = append(r.Haves, middle) },
			"that is shallow":        func(r *protocol.FetchRequest) { r.Shallows = r.Haves[:1] },
			"that deepens":           func(r *protocol.FetchRequest) { r.Depth = 1 },
			"that is partial":        func(r *protocol.FetchRequest) { r.Filter = "blob:none" },
			"that takes no thin one": func(r *protocol.FetchRequest) { r.ThinPack = false },
			"that only negotiates":   func(r *protocol.FetchRequest) { r.WaitForDone = true },
			"that was shown an older tip": func(r *protocol.FetchRequest) {
				r.Wants = []object.ID{middle}
				w.fetcher.NoteListed(w.Repo, refdb.Tip{Ref: topic, ID: middle})
			},
			"that is owed a tag": func(*protocol.FetchRequest) { w.push("refs/tags/v1", w.author.Tag("v1", middle), middle) },
		} {
			if ask(edit) {
				t.Errorf("it was sent to a client %s", client)
			}
			if _, tagged := w.tips["refs/tags/v1"]; tagged {
				w.push("refs/tags/v1", object.ID{})
			}
		}
	})
}

func TestWhatWasListedSparesAReadButDoesNotOutliveItsGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const topic, grace = "refs/heads/topic", time.Second
		w := newWorld(t, 1)
		w.SetGrace(grace)
		base := w.edit(trunk, "a", 0)
		tip := w.commit(topic, pushtest.Files{"secret": "1"}, base)
		w.listByName(topic)
		w.push(topic, object.ID{})
		args := protocol.FetchRequest{Wants: []object.ID{tip}, Haves: []object.ID{base}, ThinPack: true, Done: true}
		reads := w.Refs.Counts().Reads
		if _, err := w.ask(&args); err != nil || w.askBundle(args) == nil || w.Refs.Counts().Reads > reads {
			t.Errorf("just after the listing: %v, with %d reads", err, w.Refs.Counts().Reads-reads)
		}
		time.Sleep(grace)
		w.reclaim(topic)
		if _, err := w.ask(&args); err == nil || w.askBundle(args) != nil {
			t.Errorf("dropped history is still given out: %v", err)
		}
	})
}

func TestAListedRecordWhosePacksAreGoneIsReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const topic = "refs/heads/topic"
		w := newWorld(t, 1)
		w.SetGrace(time.Hour)
		w.commit(topic, pushtest.Files{"b": "1"}, w.edit(trunk, "a", 0))
		w.edit(topic, "b", 2)
		w.listByName(topic)
		for _, replaced := range w.compact(topic) {
			w.Packs.Delete(t.Context(), replaced.Location)
		}
		w.newClone().fetchRefs(topic)
	})
}

// A fast-forward to a commit that can be borrowed gives a line another base, or more of one, and no new position. A
// fetch may meet the line as it was, in the record that the node has just listed, and as it is now.
func TestAFetchIsClosedThoughAListedBranchHasSinceBorrowedMore(t *testing.T) {
	const staging, develop = "refs/heads/staging", "refs/heads/develop"
	for _, listed := range []bool{false, true} {
		for _, depth := range []int{0, 1} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0)
				w.SetGrace(time.Hour)
				old := w.edit(trunk, "README", 0)
				w.push(staging, old, old)
				tip := w.commit(develop, pushtest.Files{"too large to copy": noise(3 << 19)}, old)
				if listed {
					w.listByName(staging)
				}
				w.push(staging, tip, tip)
				w.newClone().fetch(protocol.FetchRequest{Wants: w.listed(trunk, staging), Depth: depth})
			})
		}
	}
}

// The record that was listed still calls its line private, while another line that the fetch reads names it as a base.
func TestAFetchIsClosedThoughAListedBranchHasSinceBeenMerged(t *testing.T) {
	const release, develop = "refs/heads/release", "refs/heads/develop"
	for _, merged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0)
			w.SetGrace(time.Hour)
			base := w.edit(trunk, "README", 0)
			w.commit(release, pushtest.Files{"release": "1"}, base)
			w.share(release)
			w.commit(develop, pushtest.Files{"develop": "1"}, w.tips[release])
			w.share(develop)
			c := w.newClone()
			c.fetchRefs(develop)

			many := pushtest.Files{} // too many to remember
			for i := range 13000 {
				many[fmt.Sprint("many/", i%100, "/", i)] = fmt.Sprint(i)
			}
			w.commit(develop, many, w.tips[develop])
			w.commit(topic, pushtest.Files{"too large to copy": noise(1<<20 + 1<<16)}, base)
			w.listByName(topic)
			wants := w.listed(develop, topic)
			if merged {
				merge := w.author.CommitTree(w.treeOf(w.tips[develop]), w.tips[develop], w.tips[topic])
				w.Push(develop, merge, w.author.PackOf(merge))
			}
			c.fetch(protocol.FetchRequest{Wants: wants})
		})
	}
}

func TestABundleOutlastsThoseThatCameWhileItsListingWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const topic = "refs/heads/topic"
		w := newWorld(t, 1)
		w.SetGrace(time.Hour)
		base := w.edit(trunk, "a", 0)
		tip := w.commit(topic, pushtest.Files{"b": "1"}, base)
		w.Refs.Attacher = fetch.New(w.Store, fetch.Config{}).AttachLastPush
		var prepared fetch.Prepared
		w.fetcher.NoteListed(w.Repo, must(w.fetcher.ReadNamed(t.Context(), w.Repo, topic, []string{topic}, &prepared))[0])
		w.fetcher.CrowdOutBundles()
		w.fetcher.Keep(&prepared)
		if w.askBundle(protocol.FetchRequest{Wants: []object.ID{tip}, Haves: []object.ID{base}, ThinPack: true}) == nil {
			t.Error("the bundle was gone")
		}
	})
}

// pushAndList returns the request of a client that lacks only the push.
func (w *world) pushAndList(ref string, listings int) protocol.FetchRequest {
	base := w.edit(trunk, "a", 0)
	tip := w.commit(ref, pushtest.Files{"b": "1"}, base)
	for range listings {
		w.listByName(ref)
	}
	return protocol.FetchRequest{Wants: []object.ID{tip}, Haves: []object.ID{base}, ThinPack: true}
}

func TestABundleAwaitsEachFetchThatWasListedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.SetGrace(time.Hour)
		args := w.pushAndList(topic, 2)
		w.edit(topic, "b", 2)
		w.listByName(topic)
		w.fetcher.CrowdOutBundles()
		time.Sleep(20 * time.Second)
		for fetch := range 3 {
			if wasSent := w.askBundle(args) != nil; wasSent != (fetch < 2) {
				t.Errorf("after two listings, fetch %d was sent the bundle: %v", fetch+1, wasSent)
			}
		}
	})
}

func TestNothingThatWasListedOutlastsAPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.SetGrace(time.Hour)
		args := w.pushAndList(topic, 1)
		w.Repo.Purges++
		if w.askBundle(args) != nil {
			t.Error("the bundle was sent")
		}
	})
}

// member is the ref store on a node that has a copy of the shard.
type member struct{ *refstore.Memory }

func (m member) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	return m.Read(context.Background(), refstore.Query{Key: key})[0].Entry, true
}

func TestALeaderReadsNoRecordForAFetchByIDOfAFreshPush(t *testing.T) {
	for age, wantsBundle := range map[time.Duration]bool{time.Second: true, 5 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.SetGrace(time.Hour)
			args := w.pushAndList(topic, 0)
			time.Sleep(age)
			w.fetcher = fetch.New(w.Gateway(member{w.Refs}, w.Packs).Store, fetch.Config{})
			w.fetcher.PrepareUnlisted(t.Context(), w.Repo, refdb.Tip{Ref: topic, ID: args.Wants[0]})
			reads := w.Refs.Counts().Reads
			if wasSent := w.askBundle(args) != nil; wasSent != wantsBundle {
				t.Errorf("%v after the push, a bundle was sent: %v", age, wasSent)
			}
			args.Done = true
			if _, err := w.ask(&args); err != nil || (w.Refs.Counts().Reads == reads) != wantsBundle {
				t.Errorf("%v after the push, a plan made %d reads: %v", age, w.Refs.Counts().Reads-reads, err)
			}
		})
	}
}
