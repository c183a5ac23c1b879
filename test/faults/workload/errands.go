package workload

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// An Errand is something ordinary that one user does at one node, and that no other client can spoil. It may be run again.
type Errand struct {
	Name string
	Run  func(context.Context) error
}

// Errands returns one user's round of work at the node at a URL, and the start of a plain pull for each of many.
// What a request needs of the cluster may depend on its user's name, so one user proves little.
func (s Stories) Errands(url string, pullers int) []Errand {
	errand := func(name string, run func(client, context.Context) error) Errand {
		c := s.at(s.nodeAt(url))
		c.user = "ordinary-" + c.uniqueName()
		return Errand{fmt.Sprint(name, " by ", c.user), func(ctx context.Context) error { return run(c, ctx) }}
	}
	errands := []Errand{errand("a round of work", client.workOneBranch)}
	for range pullers {
		errands = append(errands, errand("a plain pull", client.listAll))
	}
	return errands
}

func (c client) listAll(ctx context.Context) error {
	_, err := c.lsRefs(ctx, "HEAD", branchPrefix, tagPrefix)
	return err
}

// workOneBranch creates a branch, fetches it by name, and deletes it.
func (c client) workOneBranch(ctx context.Context) error {
	ref, trunk := c.storyRef(), c.trunk.Load()
	tip := c.change(trunk, topicFile(), 0)
	push := func(w write) error {
		shown, err := c.advertised(ctx, ref)
		if err != nil {
			return fmt.Errorf("beginning a push: %w", err)
		}
		if shown != w.old.ID() {
			return fmt.Errorf("a push was not shown where its own %s is", ref)
		}
		if op := c.send(ctx, w); op.Outcome != record.OK {
			return errors.New(op.String())
		}
		return nil
	}
	if err := push(write{ref: ref, base: trunk, new: tip}); err != nil {
		return err
	}
	if _, err := c.lsRefs(ctx, ref, tagPrefix); err != nil {
		return fmt.Errorf("listing %s: %w", ref, err)
	}
	if _, err := c.download(ctx, &protocol.FetchRequest{Wants: []object.ID{tip.id}, Haves: []object.ID{trunk.id}}); err != nil {
		return fmt.Errorf("fetching %s: %w", ref, err)
	}
	return push(write{ref: ref, old: tip})
}
