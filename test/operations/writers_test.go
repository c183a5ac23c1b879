// Package operations does to a real cluster what operators and accidents do, while clients push.
package operations

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/devcluster"
)

const (
	writerCount = 8
	pushTimeout = 30 * time.Second
)

// writer is the only one to push to its branch, so it knows what the tip must be: the last that was
// acknowledged or seen, or a child of that whose push had no clear answer.
type writer struct {
	*site
	branch string
	tip    object.ID
	unsure []object.ID
	acked  atomic.Int64
}

// startWriters keeps pushing through every node in rotation until stop is called, which then checks
// the branches once more.
func (s *site) startWriters() (stop func()) {
	for i := len(s.writers); i < writerCount; i++ {
		s.writers = append(s.writers, &writer{site: s, branch: fmt.Sprint("writer-", i)})
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	for _, w := range s.writers {
		running.Go(func() {
			for ctx.Err() == nil {
				if err := w.step(); err != nil {
					s.failures.Add(1)
					s.lastFailure.Store(&err)
					time.Sleep(50 * time.Millisecond)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	s.t.Cleanup(running.Wait)
	s.awaitProgress()
	return func() {
		s.awaitProgress()
		cancel()
		running.Wait()
		s.checkBranches()
	}
}

// awaitProgress waits until every writer has had a push acknowledged that began after the call.
func (s *site) awaitProgress() {
	s.t.Helper()
	for _, w := range s.writers {
		goal := w.acked.Load() + 2
		s.await("a push to "+w.branch, func() bool { return w.acked.Load() >= goal })
	}
}

// checkBranches requires every branch to be where its writer left it, with all its history.
func (s *site) checkBranches() {
	s.t.Helper()
	for _, w := range s.writers {
		tip, objects := w.clone()
		w.observe(tip)
		if objects < w.acked.Load() {
			s.t.Errorf("%s has %d objects after %d pushes", w.branch, objects, w.acked.Load())
		}
	}
}

// clone returns the branch's tip, and how many objects it reaches.
func (w *writer) clone() (tip object.ID, objects int64) {
	w.await("a clone of "+w.branch, func() bool {
		session := w.open()
		defer session.Close()
		got, err := session.Fetch(remote.Fetch{Branch: w.branch, NoTags: true})
		if err != nil {
			w.lastFailure.Store(&err)
			return false
		}
		tip = got.Tip
		if got.Pack != nil {
			objects = int64(binary.BigEndian.Uint32(got.Pack[8:]))
		}
		return true
	})
	return tip, objects
}

func (w *writer) open() *remote.Session {
	urls := *w.rotation.Load()
	caller := remote.Caller{User: w.branch, Token: w.Token}
	return remote.Open([]*url.URL{urls[rand.N(len(urls))]}, 0, caller, time.Now().Add(pushTimeout))
}

func (w *writer) observe(tip object.ID) {
	if tip == w.tip {
		return
	}
	if !slices.Contains(w.unsure, tip) {
		w.t.Errorf("%s is at %v, but %v was acknowledged", w.branch, tip, w.tip)
	}
	w.tip, w.unsure = tip, nil
}

func (w *writer) step() error {
	session := w.open()
	defer session.Close()
	advertisement, _, err := session.Advertisement()
	if err != nil {
		return err
	}
	ref := "refs/heads/" + w.branch
	for _, listed := range advertisement.Refs {
		if listed.Name == ref {
			w.observe(listed.ID)
		}
	}
	next, pack := commitOn(w.tip)
	if _, err := session.Push(pack, protocol.Update{Old: w.tip, New: next, Ref: ref}); err != nil {
		w.unsure = append(w.unsure, next)
		return fmt.Errorf("through %s: %w", session.Node(), err)
	}
	w.tip, w.unsure = next, nil
	w.acked.Add(1)
	return nil
}

// commitOn returns a new commit of the empty tree, and a pack that holds both.
func commitOn(parent object.ID) (object.ID, []byte) {
	tree, _ := object.SHA1.Hash(object.TypeTree, nil)
	commit := fmt.Appendf(nil, "tree %v\n", tree)
	if parent != (object.ID{}) {
		commit = fmt.Appendf(commit, "parent %v\n", parent)
	}
	commit = fmt.Appendf(commit, "author A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\n%d\n", rand.Uint64())
	id, _ := object.SHA1.Hash(object.TypeCommit, commit)

	var pack bytes.Buffer
	entries := packfile.NewWriter(object.SHA1, &pack, 2)
	entries.Write(packfile.AppendWhole(packfile.AppendWhole(nil, object.TypeCommit, commit), object.TypeTree, nil))
	entries.Close()
	return id, pack.Bytes()
}

// sendTo is a load balancer's choice of nodes.
func (s *site) sendTo(nodes ...*devcluster.Node) {
	urls := make([]*url.URL, len(nodes))
	for i, n := range nodes {
		urls[i], _ = url.Parse(n.URL + "/" + devcluster.Repo + ".git")
	}
	s.rotation.Store(&urls)
}
