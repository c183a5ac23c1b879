package catalog

// A rolling upgrade ends in three steps, so that no build can meet data that it cannot read.
//
//  1. Once every node reads a later format, the operator makes that the Target.
//  2. Each node records the Target in its folder and its certificate. An older build can then neither open the folder
//     nor call the node.
//  3. When every node says that it has, the controller migrates the replicated state, and makes the Target the Format.
//     Only then do nodes write it.
//
// A node that steps back during the first is refused, and holds up the third until it runs the newer build again.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

// formats is what a node says of itself: the format that its folder requires, and the last that its build reads.
type formats struct{ Folder, Newest int }

// upgrade is how far the nodes are from the format that comes next.
type upgrade struct {
	// to is the Target if there is one, or else the last format that any node reads.
	to int
	// These name the nodes that did not answer, those that cannot read that format, and those whose folders do not require it.
	silent, older, unrecorded []string
}

func planUpgrade(version cluster.Version, nodes []cluster.Node, pongs []*pong) upgrade {
	u := upgrade{to: version.Required()}
	for _, pong := range pongs {
		if pong != nil && !version.Moving() {
			u.to = max(u.to, pong.Formats.Newest)
		}
	}
	for i, pong := range pongs {
		switch name := nodes[i].Name; {
		case pong == nil:
			u.silent = append(u.silent, name)
		case pong.Formats.Newest < u.to:
			u.older = append(u.older, name)
		case pong.Formats.Folder < u.to:
			u.unrecorded = append(u.unrecorded, name)
		}
	}
	return u
}

// obstacles says what an operator must do before the upgrade can end, or nothing.
func (u upgrade) obstacles() (text string) {
	if len(u.older) > 0 {
		text += fmt.Sprintf(" Restart %s with a release that reads format %d.", list(u.older, "and"), u.to)
	}
	if len(u.silent) > 0 {
		text += fmt.Sprintf(" Bring back %s, or run `coppice node remove` for a node that is gone for good.", list(u.silent, "and"))
	}
	return text
}

func (a *Agent) pollUpgrade(ctx context.Context, state *cluster.State) upgrade {
	nodes := sortedNodes(state)
	return planUpgrade(state.Version, nodes, a.inquire(ctx, nodes...))
}

// FinishUpgrade commits the cluster to the last format that its nodes read, or returns a Refusal unless all read it.
// The controller does the rest.
func (a *Agent) FinishUpgrade(ctx context.Context) (cluster.Version, error) {
	if err := a.Sync(ctx); err != nil {
		return cluster.Version{}, err
	}
	state := a.State()
	u := a.pollUpgrade(ctx, state)
	if u.to == state.Version.Format {
		return state.Version, nil
	}
	if obstacles := u.obstacles(); obstacles != "" {
		return state.Version, refusef("the upgrade to format %d cannot finish yet.%s", u.to, obstacles)
	}
	err := a.Update(ctx, func(s *cluster.State) error {
		if s.Version.Required() < u.to {
			s.Version.Target = u.to
		}
		return nil
	})
	return a.State().Version, err
}

// migrate brings the cluster to the format that it is due to be in.
func (c *controller) migrate(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = controlEvery {
		if state := c.State(); c.mayMigrate(ctx, state) {
			background.Note(ctx, "migration", c.storage.Migrate(ctx, state.Version.Required()))
		}
	}
}

func (c *controller) mayMigrate(ctx context.Context, state *cluster.State) bool {
	switch {
	case state.ID == "" || !state.Version.Moving():
		return false
	case !state.Version.Serves(): // No node that serves that format can call this one.
		return true
	}
	u := c.pollUpgrade(ctx, state)
	return u.obstacles() == "" && len(u.unrecorded) == 0
}

// noteUpgrade says what is left to do of an upgrade, if one has begun.
func (s *Status) noteUpgrade(version cluster.Version, nodes []cluster.Node, pongs []*pong) {
	s.Format = version.Format
	const stepBack = "Until then, any node may go back to the earlier release."
	switch u := planUpgrade(version, nodes, pongs); {
	case len(nodes) == 0 || u.to == version.Format:
	case !version.Serves():
		s.note(Down, "The cluster is being migrated to format %d, and serves no repository until that ends. It needs every "+
			"group, so start every node with this release.", u.to)
	case version.Moving():
		s.note(Healthy, "The upgrade to format %d is being finished.%s", u.to, u.obstacles())
	case u.obstacles() == "":
		s.note(Healthy, "Every node reads format %d. Run `coppice upgrade finish`. %s", u.to, stepBack)
	default:
		s.note(Healthy, "An upgrade has begun.%s Then run `coppice upgrade finish`. %s", u.obstacles(), stepBack)
	}
}

// StatusBeforeStart is the Status as a node knows it that may not yet run any member. It has heard only from some of the catalog's.
func StatusBeforeStart(state *cluster.State, heard []string, advice string) Status {
	status := Status{Health: Stuck, Replicas: state.Replicas, Advice: []string{advice}}
	for _, node := range sortedNodes(state) {
		var answer *pong
		if slices.Contains(heard, node.Addr) {
			answer = new(pong)
		}
		status.Nodes = append(status.Nodes, nodeStatus(node, answer))
	}
	for _, g := range groupsOf(state) {
		group := GroupStatus{Name: etcdgroup.Name(g), Health: Stuck, Members: []MemberStatus{}}
		for _, node := range membersOf(state, g) {
			member := MemberStatus{Node: node.Name, State: "unreachable", Voter: true, HasData: slices.Contains(heard, node.Addr)}
			if member.HasData {
				member.State = string(etcdgroup.Waiting)
			}
			group.Members = append(group.Members, member)
		}
		status.Groups = append(status.Groups, group)
	}
	return status.Essentials()
}
