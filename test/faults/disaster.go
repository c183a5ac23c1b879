package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
)

// disasters destroy more than Coppice promises to survive, and then follow docs/operators.md while the load goes on.
// No node may be replaced meanwhile, so ReplaceAfter must be long.
var disasters = []fault{
	{name: "recover", play: disaster{}.play, loses: true},
	{name: "recover-behind", play: disaster{behind: true}.play, loses: true},
	{name: "recover-wiped", play: disaster{behind: true, wiped: true}.play, loses: true},
	{name: "recover-majority", play: (*run).recoverMajority},
	{name: "resume", play: powerCut{}.play},
	{name: "resume-wiped", play: powerCut{wiped: true}.play},
	{name: "mend", play: (*run).losePacks, loses: true},
}

// disaster takes all but one member from a group.
type disaster struct {
	// behind has the survivor stopped for a while first. wiped has the others come back with empty disks, and not their own.
	behind, wiped bool
}

func (d disaster) play(r *run) error {
	return r.eachGroup(func(g rig.Group, members []*rig.Node) error {
		survivor, lost := members[:1], members[1:]
		loss := &record.Loss{Kept: r.log.Now()}
		// A node that has become ready has all that was acknowledged before it started.
		if err := errors.Join(restartWith(survivor, rig.Slip{}), r.recover()); err != nil {
			return err
		}
		name := fmt.Sprintf("recovery of %s from %s", g.Name, survivor[0])
		return r.span(record.Fault{Name: name, Loss: loss}, r.cluster.Nodes, func() error {
			return d.strike(r, survivor, lost, loss)
		})
	})
}

func (d disaster) strike(r *run, survivor, lost []*rig.Node, loss *record.Loss) error {
	bystanders := r.others(slices.Concat(survivor, lost))
	var latest *workload.Load
	if d.behind {
		// Had it been killed as a leader, its log could bring back pushes that its successor refused.
		survivor[0].Terminate(r.Timeout)
		err := r.awaitMajority(survivor)
		if err == nil {
			latest, err = r.newRepo(slices.Concat(bystanders, lost)[0])
		}
		if err != nil {
			return err
		}
		r.linger()
	}
	destroy := func() error { return r.crash(lost...) }
	if d.wiped {
		destroy = func() error { return r.withEveryCommit(func() error { return r.wipe(lost) }) }
	}
	if err := errors.Join(destroy(), starter(survivor)()); err != nil {
		return err
	}
	if _, err := r.awaitStuck(survivor[0]); err != nil {
		return err
	}
	loss.Stuck = r.log.Now()
	r.load.Survey(r.ctx, urls(r.others(lost)))
	r.rewriter.Survey(r.ctx, urls(r.others(lost)))
	loss.Accepted = r.log.Now()
	if err := r.acceptLoss(survivor[0]); err != nil {
		return err
	}
	r.blink()
	if err := starter(lost)(); err != nil {
		return err
	}
	if _, err := r.tips(r.load); err != nil {
		return r.broke("recovery", err)
	}
	loss.Served = r.log.Now()
	r.linger() // Clients go on building on what was lost.
	if latest != nil {
		if err := r.checkCatalog(survivor[0], latest, len(bystanders) > 0); err != nil {
			return err
		}
	}
	return r.rescue()
}

// recoverMajority loses a minority of each group for good, and restarts one more member. `coppice recover` must say
// that nothing will be lost, and is held to that.
func (r *run) recoverMajority() error {
	return r.eachGroup(func(g rig.Group, members []*rig.Node) error {
		lost, restarted := members[:len(members)/2], members[len(members)-1:]
		return r.span(record.Fault{Name: fmt.Sprint("recovery of ", g.Name, " without ", lost)}, r.cluster.Nodes, func() error {
			if err := errors.Join(r.wipe(lost), r.awaitMajority(lost), r.crash(restarted...), starter(restarted)()); err != nil {
				return err
			}
			err := r.await(r.Timeout, func() error {
				_, refusal := r.cluster.Coppice(r.ctx, restarted[0], "recover", g.Name)
				if refusal == nil || !strings.Contains(refusal.Error(), "will lose nothing") {
					return fmt.Errorf("a majority have their disks, and yet: %w", refusal)
				}
				return nil
			})
			if err != nil {
				return r.broke("recovery", err)
			}
			if err := errors.Join(r.acceptLoss(restarted[0]), starter(lost)()); err != nil {
				return err
			}
			return r.mend()
		})
	})
}

// eachGroup does something to each group in turn, unless an earlier one had the same members. It gives those in a drawn order.
func (r *run) eachGroup(do func(g rig.Group, members []*rig.Node) error) error {
	var done [][]*rig.Node
	for i := 0; ; i++ {
		status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
		if err != nil || i == len(status.Groups) {
			return err
		}
		members := among(status.Groups[i], r.cluster.Nodes)
		if slices.ContainsFunc(done, func(earlier []*rig.Node) bool { return slices.Equal(earlier, members) }) {
			continue
		}
		done = append(done, slices.Clone(members))
		r.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		if err := do(status.Groups[i], members); err != nil {
			return err
		}
		if err := r.recover(); err != nil {
			return err
		}
	}
}

// wipe crashes nodes and empties their disks. Their peers will include a node that has its data.
func (r *run) wipe(nodes []*rig.Node) error {
	return errors.Join(r.crash(nodes...), each(nodes, func(n *rig.Node) error {
		r.cluster.Introduce(n)
		return n.Disk.Wipe()
	}))
}

// withEveryCommit destroys something at a moment when the clients have every commit that it may take.
func (r *run) withEveryCommit(destroy func() error) error {
	resume, err := r.load.HoldLandings(r.ctx)
	defer resume()
	return errors.Join(r.broke("progress", err), destroy())
}

// awaitStuck waits until some groups are stuck, and all the others have a leader.
func (r *run) awaitStuck(through *rig.Node) (stuck []string, err error) {
	err = r.await(r.Timeout, func() error {
		status, err := r.cluster.Status(r.ctx, through)
		stuck = nil
		for _, g := range status.Groups {
			if g.Health == "stuck" {
				stuck = append(stuck, g.Name)
			} else if g.Leader == "" {
				return fmt.Errorf("%s is neither stuck nor led: %+v", g.Name, status)
			}
		}
		if len(stuck) == 0 {
			return errors.Join(fmt.Errorf("no group is stuck: %+v", status), err)
		}
		return nil
	})
	return stuck, r.broke("recovery", err)
}

// acceptLoss recovers every stuck group.
func (r *run) acceptLoss(through *rig.Node) error {
	stuck, err := r.awaitStuck(through)
	if err != nil {
		return err
	}
	return r.broke("recovery", r.await(r.Timeout, func() error {
		r.say("  recovering %v", stuck)
		_, err := r.cluster.Coppice(r.ctx, through, "recover", "--accept-loss")
		return err
	}))
}

// newRepo creates a repository and pushes to it, all through one node.
func (r *run) newRepo(through *rig.Node) (*workload.Load, error) {
	c := r.stories.Config
	c.Repo, c.URLs = fmt.Sprint("made-at-", r.log.Now().Milliseconds()), []string{through.URL}
	c.Name = c.Repo
	err := r.await(r.Timeout, func() error {
		_, err := r.cluster.Coppice(r.ctx, through, "repo", "create", c.Repo)
		if err != nil && !strings.Contains(err.Error(), "exists") { // an earlier attempt may have made it
			return err
		}
		listing, err := r.cluster.Coppice(r.ctx, through, "ref", "list", c.Repo)
		if err == nil && strings.Contains(listing, "main") {
			r.log.Violation("invisible", "the new repository %s has %s", c.Repo, listing)
		}
		return err
	})
	l := workload.NewStories(c).Load
	if err == nil {
		err = l.Prepare(r.ctx)
	}
	return l, r.broke("progress", err)
}

// checkCatalog proves that the last repository from before a recovery is still there if a node that has run throughout
// had heard of it, and that the next one does not get its refs.
func (r *run) checkCatalog(through *rig.Node, latest *workload.Load, heardOf bool) error {
	next, err := r.newRepo(through)
	if err != nil {
		return err
	}
	r.idle = append(r.idle, next)
	var listing string
	err = r.await(r.Timeout, func() (err error) {
		listing, err = r.cluster.Coppice(r.ctx, through, "repo", "list")
		return err
	})
	if slices.Contains(strings.Fields(listing), latest.Repo) {
		r.idle = append(r.idle, latest)
	} else if heardOf && err == nil {
		r.log.Violation("saved", "a running node knew the repository %s, and it is gone", latest.Repo)
	}
	return r.broke("recovery", err)
}

// losePacks has a zone miss some pushes. Then all the other nodes lose their packs, and keep their refs.
func (r *run) losePacks() error {
	away := r.zones()[0]
	rest := r.others(away)
	return r.span(record.Fault{Name: fmt.Sprint("packs lost but on ", away), Loss: &record.Loss{}}, r.cluster.Nodes, func() error {
		if err := errors.Join(r.crash(away...), r.awaitMajority(away)); err != nil {
			return err
		}
		r.linger()
		err := errors.Join(r.withEveryCommit(func() error { return r.crash(rest...) }), each(rest, func(n *rig.Node) error {
			return errors.Join(os.RemoveAll(filepath.Join(n.Disk.Dir(), "packs")), os.RemoveAll(filepath.Join(n.Disk.Dir(), "cache")))
		}))
		if err := errors.Join(err, starter(r.cluster.Nodes)()); err != nil {
			return err
		}
		return r.rescue()
	})
}

// advisesDeletion matches what `coppice status` says of x and x/y, if it can rename neither.
var advisesDeletion = regexp.MustCompile("`coppice ref delete (\\S+) (\\S+) (\\w+)`")

// tips lists a repository, which is refused while its refs clash. Meanwhile it deletes what `coppice status` says to.
func (r *run) tips(l *workload.Load) (tips map[string]object.ID, _ error) {
	err := r.await(r.Timeout, func() (err error) {
		status, _ := r.cluster.Status(r.ctx, r.cluster.Nodes[0]) // without it, there is no advice
		for _, words := range advisesDeletion.FindAllStringSubmatch(strings.Join(status.Advice, " "), -1) {
			tip, err := object.ParseID(words[3])
			if err == nil && words[1] == l.Repo {
				_, err = l.Delete(r.ctx, words[2], tip, false)
			}
			if err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(r.ctx, r.Timeout/4)
		defer cancel()
		tips, err = l.Tips(ctx)
		return err
	})
	return tips, err
}

// mendTimeouts is how many timeouts a repository's rescue may take, which is as many as a repair may.
const mendTimeouts = 3

// rescue makes every repository whole again, and waits until the cluster is.
func (r *run) rescue() error {
	for _, l := range append([]*workload.Load{r.load, r.rewriter, r.stories.Load}, r.idle...) {
		m := &mending{run: r, repo: l, named: map[string]bool{}, deleted: map[string]object.ID{}}
		if err := r.await(mendTimeouts*r.Timeout, m.try); err != nil {
			return r.broke("mended", err)
		}
		r.say("  %s is mended; %d refs are to be pushed again", l.Repo, len(m.deleted))
		for ref, tip := range m.deleted {
			if err := l.PushAgain(r.ctx, ref, tip); err != nil {
				return r.broke("mended", err)
			}
		}
		if r.UsualGrace {
			if err := r.checkNames(l); err != nil {
				return err
			}
		}
		if l != r.load && l != r.rewriter {
			continue // it has no clients, and may have lost its only push
		}
		if err := l.Reset(r.ctx); err != nil {
			return r.broke("saved", err)
		}
	}
	return r.mend()
}

// mending is the rescue of one repository.
type mending struct {
	*run
	repo    *workload.Load
	named   map[string]bool      // the refs that `coppice fsck` has found fault with
	deleted map[string]object.ID // and the tips of those that were given up
}

// saysSevered matches what `coppice fsck` says of a ref that needs what a recovery has undone.
var saysSevered = regexp.MustCompile(`that line no longer exists|should have rank|push it again`)

// try runs `coppice mend` with a clone that has everything. If that fails, it deletes the refs that the guide says to.
func (m *mending) try() error {
	ctx, cancel := context.WithTimeout(m.ctx, mendTimeouts*m.Timeout)
	defer cancel()
	tips, err := m.tips(m.repo)
	clone, cloneErr := m.repo.Clone(ctx)
	if err := errors.Join(err, cloneErr, m.revive()); err != nil {
		return err
	}
	_, failure := m.cluster.Coppice(ctx, m.cluster.Nodes[0], "mend", m.repo.Repo, clone)
	if failure == nil {
		return nil
	}
	var report struct {
		Failures []struct{ Ref, Message string }
	}
	out, err := m.cluster.Coppice(ctx, m.cluster.Nodes[0], "fsck", "--json", m.repo.Repo)
	if json.Unmarshal([]byte(out), &report) != nil {
		return errors.Join(failure, err)
	}
	named := maps.Clone(m.named)
	m.say("  %d failures are left in %s: %.400s", len(report.Failures), m.repo.Repo, fmt.Sprint(report.Failures))
	for _, f := range report.Failures {
		var err error
		tip := tips[f.Ref]
		switch {
		case tip.IsZero(), strings.HasPrefix(f.Message, "the ref log"):
		case strings.Contains(f.Message, "delete one of them"):
			_, err = m.repo.Delete(ctx, f.Ref, tip, false)
		case saysSevered.MatchString(f.Message):
			err = m.giveUp(ctx, f.Ref, tip, true)
		case named[f.Ref]:
			m.log.Violation("mended", "a clone has every commit, and yet %s: %s\n%v", f.Ref, f.Message, failure)
			err = m.giveUp(ctx, f.Ref, tip, false)
		}
		if err != nil {
			return err
		}
		m.named[f.Ref] = true
	}
	return failure
}

func (m *mending) giveUp(ctx context.Context, ref string, tip object.ID, severed bool) error {
	if ref == "refs/heads/"+workload.RewrittenTrunk(rewrittenRepo) {
		// It may have been forced onto a branch that was undone. The refusal to delete it gives this command.
		if _, err := m.cluster.Coppice(ctx, m.cluster.Nodes[0], "policy", "set", rewrittenRepo, ref, "--allow-force", "--allow-delete"); err != nil {
			return err
		}
	}
	deleted, err := m.repo.Delete(ctx, ref, tip, severed)
	if deleted {
		m.deleted[ref] = tip
	}
	return err
}
