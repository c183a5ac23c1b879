package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
)

// CanStop returns nil if every push and fetch that works now would work with a node stopped, and nothing
// would be lost if it never came back. Otherwise it returns a Refusal. Callers that do not take turns use Reserve.
func (a *Agent) CanStop(ctx context.Context, name string) error {
	state := a.State()
	node, ok := nodeNamed(state, name)
	if !ok {
		return fmt.Errorf("node %s %w", name, ErrNotFound)
	}
	if err := reservedForAnother(state, node); err != nil {
		return err
	}
	status := a.status(ctx, a.replica)
	if reasons := status.objections(state, node); len(reasons) > 0 {
		return refusef("do not stop %s now: %s", name, strings.Join(reasons, "; "))
	}
	if cuts := failingTwice(ctx, status.routes, standInLinks(state, status.Nodes, node)); len(cuts) > 0 {
		return refusef("do not stop %s now: %v, and is a gateway that would need to", name, cuts[0])
	}
	return nil
}

// Reserve is CanStop that, if it succeeds, refuses every other node until this one has started again, or
// for at most a while. Until then only the same credential may reserve this one again.
func (a *Agent) Reserve(ctx context.Context, name string, while time.Duration) error {
	// Asking first keeps a caller that is waiting its turn from writing to the catalog.
	if err := a.CanStop(ctx, name); err != nil {
		return err
	}
	claim := cluster.Reservation{Until: clock.Now().Add(while)}
	if author, _ := ctx.Value(authorKey{}).(*auth.Issue); author != nil {
		claim.Holder = author.ID
	}
	err := a.Update(ctx, func(s *cluster.State) error {
		node, _ := nodeNamed(s, name)
		if err := reservedForAnother(s, node); err != nil {
			return err
		}
		held, left := s.Reserved, -clock.Since(s.Reserved.Until)
		isAnothers := held.Node == node.ID && held.Holder != "" && held.Holder != claim.Holder
		if isAnothers && left > 0 {
			return refusef("do not stop %s now: another token has reserved it, until it has started again or %v has passed",
				name, left.Round(time.Second))
		}
		claim.Node = node.ID
		s.Reserved = claim
		return nil
	})
	if err != nil {
		return err
	}
	// The first answer may be from before another node was reserved, stopped and started.
	if err = a.CanStop(ctx, name); err != nil {
		_ = a.Update(ctx, func(s *cluster.State) error { // If this fails, the reservation runs out.
			if s.Reserved.Until.Equal(claim.Until) {
				endReservation(s, claim.Node)
			}
			return nil
		})
	}
	return err
}

func reservedForAnother(s *cluster.State, node cluster.Node) error {
	other, ok := s.Nodes[s.Reserved.Node]
	left := -clock.Since(s.Reserved.Until)
	isAnothers := ok && other.ID != node.ID
	if isAnothers && left > 0 {
		return refusef("do not stop %s now: %s is reserved to be stopped, until it has started again or %v has passed",
			node.Name, other.Name, left.Round(time.Second))
	}
	return nil
}

func endReservation(s *cluster.State, node cluster.NodeID) {
	if s.Reserved.Node == node {
		s.Reserved = cluster.Reservation{}
	}
}

// objections says what would go wrong without a node.
func (s *Status) objections(state *cluster.State, node cluster.Node) (reasons []string) {
	for _, group := range s.Groups {
		i := slices.IndexFunc(group.Members, func(m MemberStatus) bool { return m.Node == node.Name })
		cut, isCut := s.cutWithout(group, node)
		switch {
		case i < 0:
		case group.Leader == "":
			reasons = append(reasons, group.Name+" has no leader")
		case group.Members[i].Voter && group.Members[i].serves() && !s.keepsQuorumWithout(group, node):
			reasons = append(reasons, group.Name+" would lose its quorum")
		case isCut:
			reasons = append(reasons, fmt.Sprintf("in %s, %v", group.Name, cut))
		}
	}
	if node.Roles.Has(cluster.RolePacks) && !node.Dead {
		reasons = append(reasons, s.packObjections(state, node)...)
	}
	for _, role := range []cluster.Roles{cluster.RoleGateway, cluster.RoleWorker} {
		standsIn := func(n NodeStatus) bool { return n.ID != node.ID && n.serves() && state.Nodes[n.ID].Roles.Has(role) }
		if node.Roles.Has(role) && !slices.ContainsFunc(s.Nodes, standsIn) {
			reasons = append(reasons, fmt.Sprintf("no other %s is ready", role))
		}
	}
	return reasons
}

// keepsQuorumWithout counts only the voters that will stay. A member still serves while its node drains, and says that it
// does while its node's disk hangs.
func (s *Status) keepsQuorumWithout(group GroupStatus, node cluster.Node) bool {
	voters := group.voters()
	majority := len(voters)/2 + 1
	return majority <= len(slices.DeleteFunc(voters, func(m MemberStatus) bool {
		failing := func(n NodeStatus) bool { return n.Name == m.Node && (n.State == "stopping" || n.State == "cut off") }
		return m.Node == node.Name || !m.serves() || slices.ContainsFunc(s.Nodes, failing)
	}))
}

// packObjections rests on the redundancy check, by which every pack outlasts a minority of the nodes that take packs,
// or of their zones. A node that is rebuilding counts as absent, since it may lack any of its copies.
func (s *Status) packObjections(state *cluster.State, node cluster.Node) (reasons []string) {
	if s.Repair != nil {
		return []string{"the packs have not yet been shown to have enough copies"}
	}
	var absent, writable []cluster.Node
	var names []string
	for _, status := range s.Nodes {
		n := state.Nodes[status.ID]
		if !n.Works(cluster.RolePacks) {
			continue
		}
		if n.ID == node.ID || status.State != "ready" {
			absent, names = append(absent, n), append(names, n.Name)
		}
		isOtherServing := n.ID != node.ID && status.serves()
		if isOtherServing && !status.full() {
			writable = append(writable, n)
		}
	}
	minZones := state.MinZones()
	if len(absent) > state.Replicas/2 && cluster.CountZones(absent) >= minZones {
		reasons = append(reasons, "a pack may have no copy but on "+list(names, "and"))
	}
	areTooFew := func(nodes []cluster.Node) bool {
		return len(nodes) <= state.Replicas/2 || cluster.CountZones(nodes) < minZones
	}
	if areTooFew(writable) {
		return append(reasons, "too few nodes would be left to take new packs")
	}
	for _, cut := range s.cuts {
		isCut := func(n cluster.Node) bool { return slices.Contains(s.cuts, link{cut.from, n}) }
		isOtherGateway := cut.from.ID != node.ID && cut.from.Roles.Has(cluster.RoleGateway)
		if isOtherGateway && slices.Contains(writable, cut.to) && areTooFew(slices.DeleteFunc(slices.Clone(writable), isCut)) {
			return append(reasons, fmt.Sprintf("%v, and is a gateway that would need to", cut))
		}
	}
	return reasons
}
