package bench

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/protocol"
)

const (
	refsPerPush       = 500
	branchesPerAgent  = 64
	branchesPerPerson = 5
	crowdTags         = 1000
)

// buildTags starts the names of the tags of a Population that is not of people.
const buildTags = "refs/tags/build-"

// Population is a number of idle refs.
type Population struct {
	Branches, Tags int
	From           int  // the number of the first of each, so that a repository can be grown in steps
	Commits        bool // each branch gets a commit of its own, instead of pointing at trunk
	// People makes them people's branches and annotated release tags, each with a commit of its own.
	People bool
}

// crowds returns the prefixes under which there will be too many refs to list.
func (p Population) crowds() (prefixes []string) {
	if p.People {
		return nil
	}
	if p.Branches > 0 {
		prefixes = append(prefixes, taskPrefixes...)
	}
	if p.Tags > 0 && p.From+p.Tags > crowdTags {
		prefixes = append(prefixes, buildTags)
	}
	return prefixes
}

// Populate creates refs, many to a push. Half the branches are nested as agents/AGENT/TASK, and half
// share the one folder codex/.
func Populate(ctx context.Context, config Config, p Population) error {
	r, err := newRun(config)
	if err != nil {
		return err
	}
	if crowds := p.crowds(); len(crowds) > 0 {
		r.unlist(ctx, crowds...)
	}
	if err := r.cloneTrunk(); err != nil {
		return fmt.Errorf("cloning trunk: %w", err)
	}
	work, err := r.trunk.checkout(r.trunk.newest())
	if err != nil {
		return err
	}
	total, began := p.Branches+p.Tags, time.Now()
	var made atomic.Int64
	return inParallel(ctx, (total+refsPerPush-1)/refsPerPush, func(batch int) error {
		var pack synth.Pack
		var updates []protocol.Update
		for i := batch * refsPerPush; i < min(total, (batch+1)*refsPerPush); i++ {
			update := protocol.Update{Ref: p.name(i), New: work.Head()}
			if p.People || p.Commits && i < p.Branches {
				update.New = synth.EmptyCommit(work, newChange(true), &pack)
			}
			if tag, ok := strings.CutPrefix(update.Ref, "refs/tags/"); ok && p.People {
				update.New = synth.Tag(tag, update.New, newChange(true), &pack)
			}
			updates = append(updates, update)
		}
		// Each push has a name of its own, since a user is listed every ref that it has made.
		if err := r.pushSealed(fmt.Sprint(r.name, "-seeder-", batch), pack.Seal(), updates...); err != nil {
			return err
		}
		if n := int(made.Add(int64(len(updates)))); n == total || batch%100 == 99 {
			fmt.Fprintf(r.Progress, "%d of %d refs, %.0f a second\n", n, total, float64(n)/time.Since(began).Seconds())
		}
		return nil
	})
}

// name is that of the ith ref. Branches come first.
func (p Population) name(i int) string {
	n := p.From + i
	switch {
	case p.People && i >= p.Branches:
		return fmt.Sprintf("refs/tags/v%d.%d.0", (n-p.Branches)/100, (n-p.Branches)%100)
	case p.People:
		return fmt.Sprintf("refs/heads/people/person-%d/topic-%d", n/branchesPerPerson, n)
	case i >= p.Branches:
		return fmt.Sprintf("%s%07d", buildTags, n-p.Branches)
	case n%2 == 0:
		return fmt.Sprintf("refs/heads/codex/idle-task-%08d", n/2)
	}
	return fmt.Sprintf("refs/heads/agents/idle-%05d/task-%02d", n/2/branchesPerAgent, n/2%branchesPerAgent)
}
