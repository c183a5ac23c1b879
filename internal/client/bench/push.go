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
	// These are the first pushes to an old branch of the user's own, and to another user's.
	pushReturn   = "push/return"
	pushTakeover = "push/takeover"
)

var (
	errUnlisted        = errors.New("the user's own branch was not advertised")
	errNothingInCommon = errors.New("no advertised commit is in the clone, so Git would upload all history")
)

// maxPooledPackBytes keeps a few large pushes from leaving every waiting push with a large buffer.
const maxPooledPackBytes = 64 << 10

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
	if u.branch == nil {
		began := time.Now()
		if node, err := r.startTask(u, due); err != nil {
			r.record.Ended(kind, node, due, fmt.Errorf("fetching first: %w", err))
			return
		}
		due = due.Add(time.Since(began)) // that fetch was a command of its own, and is timed as one
		kind = u.branch.opening
	}
	node, err := r.pushBranch(u, kind, due)
	if r.Ordinary && errors.Is(err, errUnlisted) {
		node, err = r.fetchAndPushAgain(u, kind, due)
	}
	r.record.Ended(kind, node, due, err)
	switch {
	case err != nil: // The user keeps its task, and the next advertisement says where that stands.
	case kind == pushDelete:
		r.forget(u.branch)
		u.branch = nil
	default:
		u.branch.opening = ""
		r.followPush(u.branch, u.branch.tip)
	}
	if err == nil && r.Ordinary {
		r.startPlainFetches()
	}
}

// nextKind ends the user's task if that leaves its branch behind.
func (r *run) nextKind(u *user) string {
	switch draw := rand.Float64(); {
	case u.branch == nil:
		return pushCreate
	case u.branch.opening != "":
		return u.branch.opening
	case draw < r.Force:
		return pushForce
	case draw >= r.Force+r.Finish:
		return pushAppend
	case r.keeps(u):
		u.branch = nil
		return pushCreate
	}
	return pushDelete
}

// keeps decides whether a finished branch stays. On an ordinary day, it shelves one that does.
func (r *run) keeps(u *user) bool {
	if r.Ordinary {
		return u.shelf.offer(u.branch, rand.Float64() < r.Keep)
	}
	return rand.Float64() < r.Keep
}

// branchPrefix begins the names of a user's branches. Half the users have a folder of their own, and half share one.
func branchPrefix(user string) string {
	if user[len(user)-1]%2 == 0 {
		return "codex/" + user + "-"
	}
	return "agents/" + user + "/"
}

// startTask fetches trunk, and gives the user a branch to work on.
func (r *run) startTask(u *user, due time.Time) (node string, err error) {
	r.catchUp(u)
	if node, err = r.fetchTrunk(u, due); err != nil {
		return node, err
	}
	if r.Ordinary {
		if node, err := r.resumeSomeTask(u, due); err != nil || u.branch != nil {
			return node, err
		}
	}
	u.tasks++
	b, err := r.newBranch(fmt.Sprint(branchPrefix(u.name), "task-", u.tasks), u.synced, nil)
	if err == nil {
		b.opening, u.branch = pushCreate, b
		r.audits(u, b)
	}
	return node, err
}

// newBranch returns a branch at a position of trunk. Its tip is nil unless the server has it.
func (r *run) newBranch(name string, base int, tip *commit) (*branch, error) {
	start, err := r.trunk.checkout(base)
	if err != nil {
		return nil, err
	}
	b := &branch{name: name, base: base, start: start, work: start, tip: tip, sent: []sentTip{{commit: tip}}}
	if r.Ordinary {
		b.reviewer = r.someReviewer()
		r.day.branches.Store(name, b)
	}
	return b, nil
}

// pushBranch is `git push`, `git push --force-with-lease` or `git push --delete`.
func (r *run) pushBranch(u *user, kind string, due time.Time) (node string, err error) {
	s := r.open(u.name, r.Token, due)
	defer s.Close()
	read := r.beginListing()
	advertised, err := r.advertisement(s)
	if err == nil && r.Ordinary {
		_, err = r.checkListing(u, read, advertised.Refs)
	}
	if err == nil {
		err = r.sendBranch(s, u, kind, read.began, advertised)
	}
	return s.Node(), err
}

// sendBranch ends a push, whose advertisement was asked for at began.
func (r *run) sendBranch(s *remote.Session, u *user, kind string, began time.Time, advertised *protocol.Advertisement) error {
	b := u.branch
	update := protocol.Update{Ref: "refs/heads/" + b.name}
	update.Old = listed(advertised.Refs, update.Ref)
	shown, err := b.judge(began, update.Old)
	hidden := err != nil && update.Old.IsZero()
	switch {
	case hidden && (kind == pushForce || kind == pushDelete):
		return errUnlisted
	case hidden:
	case err != nil:
		return err
	case shown != b.tip: // A push that failed has taken effect.
		b.checkOut(r.corpus, shown)
	}
	if kind == pushDelete && b.tip == nil {
		return nil
	}
	err = r.sendUpdate(s, u, kind, update, advertised)
	if hidden && (errors.Is(err, remote.ErrRefused) || errors.Is(err, errNothingInCommon)) {
		return fmt.Errorf("%w: %w", errUnlisted, err)
	}
	return err
}

// sendUpdate makes the branch's next commit, if any, and sends it. The branch moves only if that is acknowledged.
func (r *run) sendUpdate(s *remote.Session, u *user, kind string, update protocol.Update, advertised *protocol.Advertisement) error {
	b := u.branch
	var next *commit
	var before, work synth.Work
	var body []byte
	if kind != pushDelete {
		pack := packs.Get().(*synth.Pack)
		defer func() {
			if len(body) <= maxPooledPackBytes {
				packs.Put(pack)
			}
		}()
		pack.Reset()
		next, before = b.nextCommit(kind == pushForce)
		work = r.corpus.Commit(before, next.change, pack)
		next.entries = slices.Clone(pack.Entries)
		if update.Old.IsZero() {
			if err := r.resend(advertised, u, pack); err != nil {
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
	b.tip, b.before, b.work = next, before, work
	if next != nil {
		r.tips.Store(next.id(), b.base)
	}
	if r.Ordinary {
		b.setInClone(u, next)
	}
	return nil
}

// nextCommit returns a commit that has no entries yet, and its parent's checkout.
func (b *branch) nextCommit(amends bool) (next *commit, on synth.Work) {
	next, on = &commit{parent: b.tip.own(), change: newChange(false)}, b.work
	if amends && next.parent != nil {
		next.parent, on = next.parent.parent, b.before
	}
	if next.parent != nil {
		next.depth = next.parent.depth + 1
	}
	return next, on
}

// resend adds the older commits that Git would send along, when the advertisement does not name the
// branch and so may not show that the server has them.
func (r *run) resend(advertised *protocol.Advertisement, u *user, pack *synth.Pack) error {
	b, ids := u.branch, advertisedIDs(advertised)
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
	return r.resendTrunk(ids, b.base, u.synced, pack)
}

// resendTrunk adds the commits of trunk up to base that no advertised commit in the clone reaches. The clone has trunk
// up to synced. In the server's favour, it is taken to have every branch that starts no later than that.
func (r *run) resendTrunk(advertised []object.ID, base, synced int, pack *synth.Pack) error {
	common := -1
	for _, id := range advertised {
		position, known := r.trunk.position(id)
		if !known {
			under, _ := r.tips.Load(id)
			position, known = under.(int)
		}
		if known && position <= synced {
			common = max(common, position)
		}
		if common >= base {
			return nil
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
func listed(refs []protocol.Ref, name string) object.ID {
	for _, ref := range refs {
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
