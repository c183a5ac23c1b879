package etcdgroup

import (
	"context"
	"slices"
)

// A member's user may keep data beside the log, on a majority of the voters. A voter that serves is *filling* until the user has made
// sure of its share of that. No other member gets a vote meanwhile, or successive moves could leave the data behind.

// ExpectFilling says that each of the member's servers is filling until it is told otherwise.
func (m *Member) ExpectFilling() { m.fills.Store(true) }

// NoteFilled says whether the member has its share.
func (s *Server) NoteFilled(filled bool) { s.filled.Store(filled) }

// StartedOnTrust reports whether the member started without some voter, on an operator's word that its disk is not old.
func (s *Server) StartedOnTrust() bool { return s.onTrust }

// IsFilling reports whether the member runs, and has yet to be sure of its share.
func (m *Member) IsFilling() bool {
	e := m.engine.Load()
	return e != nil && m.fills.Load() && !e.public.filled.Load()
}

// HasLeft reports whether the group has gone on without this member, which is Done.
func (m *Member) HasLeft() bool { return m.left.Load() }

// awaitsFilling reports whether a voter that is in touch with this leader is filling.
func (m *Member) awaitsFilling(ctx context.Context, e *engine) bool {
	if !m.fills.Load() {
		return false
	}
	voters := slices.DeleteFunc(e.members().Voters().addrs(), func(addr string) bool { return !m.host.client.Alive(addr) })
	reports := Poll(ctx, m.host.client, m.group, voters)
	return slices.ContainsFunc(voters, func(addr string) bool { return reports[addr].Filling })
}
