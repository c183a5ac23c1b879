package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// The kinds of push, as the report names them.
const (
	pushCreate = "push/create"
	pushAppend = "push/append"
	pushForce  = "push/force"
	pushDelete = "push/delete"
)

var (
	errUnlisted        = errors.New("the user's own branch was not advertised, so Git would give up")
	errNothingInCommon = errors.New("no advertised commit is in the clone, so Git would upload all history")
)

var packs = sync.Pool{New: func() any { return new(synth.Pack) }}

// push is one user's next push to a branch.
func (r *run) push(due time.Time) {
	u := r.users.take(r.Skew, due.Add(r.Timeout))
	if u == nil {
		r.record.Ended("push", "none", due, errAllBusy)
		return
	}
	defer r.users.release(u)

	kind := r.nextKind(u)
	if kind == pushCreate {
		began := time.Now()
		if node, err := r.startTask(u, due); err != nil {
			r.record.Ended(kind, node, due, fmt.Errorf("fetching trunk first: %w", err))
			return
		}
		due = due.Add(time.Since(began)) // that fetch was a command of its own, and is timed as one
	}
	s := r.open(u.name, r.Token, due)
	defer s.Close()
	err := r.pushBranch(s, u, kind)
	r.record.Ended(kind, s.Node(), due, err)
	if err != nil || kind == pushDelete {
		u.branch = nil // after a failure, the user no longer knows where it stands
		return
	}
	r.followPush(u.branch, u.branch.tip)
}

func (r *run) nextKind(u *user) string {
	switch draw := rand.Float64(); {
	case u.branch == nil:
		return pushCreate
	case draw < r.Force:
		return pushForce
	case draw >= r.Force+r.Finish:
		return pushAppend
	case rand.Float64() < r.Keep:
		return pushCreate
	}
	return pushDelete
}

// branchPrefix begins the names of a user's branches. Half the users have a folder of their own, and half share one.
func branchPrefix(user string) string {
	if user[len(user)-1]%2 == 0 {
		return "codex/" + user + "-"
	}
	return "agents/" + user + "/"
}

// startTask fetches trunk and starts a branch there.
func (r *run) startTask(u *user, due time.Time) (node string, err error) {
	r.catchUp(u)
	if node, err = r.fetchTrunk(u, due); err != nil {
		return node, err
	}
	u.tasks++
	b := &branch{name: fmt.Sprint(branchPrefix(u.name), "task-", u.tasks), base: u.synced, sent: []*commit{nil}}
	if r.Audit {
		u.begun = append(u.begun, b)
	}
	b.start, err = r.trunk.checkout(b.base)
	b.work, u.branch = b.start, b
	return node, err
}

// pushBranch is `git push`, `git push --force-with-lease` or `git push --delete`.
func (r *run) pushBranch(s *remote.Session, u *user, kind string) error {
	b := u.branch
	advertised, err := r.advertisement(s)
	if err != nil {
		return err
	}
	update := protocol.Update{Ref: "refs/heads/" + b.name}
	update.Old = listed(advertised, update.Ref)
	switch {
	case update.Old == b.tip.id():
	case !update.Old.IsZero():
		return wrong("%s was advertised at %s, not %s", b.name, update.Old, b.tip.id())
	case kind != pushAppend:
		return errUnlisted
	}

	var next *commit
	var body []byte
	if kind != pushDelete {
		pack := packs.Get().(*synth.Pack)
		defer packs.Put(pack)
		pack.Reset()
		next = r.commit(b, kind, pack)
		if update.Old.IsZero() {
			if err := r.resend(advertised, b, pack); err != nil {
				return err
			}
		}
		update.New, body = next.id(), pack.Seal()
		r.record.Size("pack bytes pushed", len(body))
	}
	b.sending(next)
	if _, err := s.Push(body, update); err != nil {
		return err
	}
	b.acknowledged()
	r.tips.Delete(b.tip.id())
	b.tip = next
	if next != nil {
		r.tips.Store(next.id(), b.base)
	}
	return nil
}

// commit makes the branch's next commit, in an empty pack.
func (r *run) commit(b *branch, kind string, pack *synth.Pack) *commit {
	next := &commit{parent: b.tip, change: newChange(false)}
	if kind == pushForce {
		next.parent, b.work = b.tip.parent, b.before
	}
	if next.parent != nil {
		next.depth = next.parent.depth + 1
	}
	b.before, b.work = b.work, r.corpus.Commit(b.work, next.change, pack)
	next.entries = slices.Clone(pack.Entries)
	return next
}

// resend adds the older commits that Git would send along, when the advertisement does not name the
// branch and so may not show that the server has them.
func (r *run) resend(advertised *protocol.Advertisement, b *branch, pack *synth.Pack) error {
	ids := advertisedIDs(advertised)
	common := b.tip
	for common != nil && !slices.Contains(ids, common.id()) {
		common = common.parent
	}
	if common != b.tip {
		r.record.Size("branch commits resent", len(b.tip.since(common)))
		b.replay(r.corpus, b.tip, common, pack)
	}
	if common != nil {
		return nil
	}
	return r.resendTrunk(ids, b.base, pack)
}

// resendTrunk adds the commits of trunk up to base that no advertised commit in the clone reaches.
// In the server's favour, a clone is taken to have every branch that starts no later than base.
func (r *run) resendTrunk(advertised []object.ID, base int, pack *synth.Pack) error {
	common := -1
	for _, id := range advertised {
		position, known := r.trunk.position(id)
		if !known {
			under, _ := r.tips.Load(id)
			position, known = under.(int)
		}
		if known && position == base {
			return nil
		} else if known && position < base {
			common = max(common, position)
		}
	}
	if common < 0 {
		return errNothingInCommon
	}
	r.record.Size("trunk commits resent", base-common)
	for _, c := range r.trunk.between(common, base) {
		pack.Append(c.pack())
	}
	return nil
}

func (r *run) advertisement(s *remote.Session) (*protocol.Advertisement, error) {
	advertised, size, err := s.Advertisement()
	if err == nil {
		r.record.Size("advertisement bytes", size)
	}
	return advertised, err
}

// listed returns the advertised tip of a ref, which is zero if it was left out.
func listed(advertised *protocol.Advertisement, name string) object.ID {
	for _, ref := range advertised.Refs {
		if ref.Name == name {
			return ref.ID
		}
	}
	return object.ID{}
}

func advertisedIDs(advertised *protocol.Advertisement) []object.ID {
	ids := slices.Grow(advertised.Haves, len(advertised.Refs))
	for _, ref := range advertised.Refs {
		ids = append(ids, ref.ID)
	}
	return ids
}
