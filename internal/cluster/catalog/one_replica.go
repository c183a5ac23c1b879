package catalog

import (
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// A cluster that one node founded keeps one copy of everything for good (journal/one-founder.md). Whoever adds a node
// expects more than that, so it may store data on several only if the operator says so.

const (
	foundAnother = "found a cluster of three nodes, with empty folders and the same three --peers, " +
		"and bring each repository with `coppice backup` and `coppice restore`"
	allowOneReplica = "--allow-one-replica"
)

var errOneReplica = errors.New("one node founded this cluster, so it keeps one copy of everything however many join, and the loss " +
	"of any disk would lose data. For three copies, " + foundAnother + ". To join with one copy, as when moving to another machine, " +
	"start this node with " + allowOneReplica)

func storesData(node cluster.Node) bool {
	return node.Roles.Has(cluster.RoleRefs) || node.Roles.Has(cluster.RolePacks)
}

// checkReplicas refuses a node that would begin to share the only copy. Before is its record so far, which is zero if it is new.
func (e enrolment) checkReplicas(s *cluster.State, before cluster.Node) error {
	isAllowed := s.Replicas != 1 || s.AllowOneReplica || e.AllowOneReplica
	beginsToStore := storesData(e.Self) && !storesData(before)
	isFounder := slices.Contains(s.CatalogMembers, e.Self.Addr)
	if isAllowed || !beginsToStore || isFounder {
		return nil
	}
	return errOneReplica
}

// checkReplicas says that there is one copy. That is not healthy on several nodes unless it was asked for, as it need not have
// been under an earlier release.
func (s *Status) checkReplicas(state *cluster.State) {
	if state.Replicas != 1 {
		return
	}
	const fact = "One node founded this cluster, so it keeps one copy of everything, and the loss of any disk loses data. For three copies, " +
		foundAnother + "."
	if len(storingNodes(state)) > 1 && !state.AllowOneReplica {
		s.note(Degraded, fact+" To accept one copy, restart any node with "+allowOneReplica+".")
	} else {
		s.note(Healthy, fact)
	}
}
