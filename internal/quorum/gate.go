package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// The gate tries again quickly at first, since most waits are for a neighbour that is starting too.
	minGatePause = 20 * time.Millisecond
	maxGatePause = 500 * time.Millisecond
	admitTimeout = 5 * time.Second
)

var (
	errRemoved = errors.New("this node is no longer in the group")
	errLost    = errors.New("too few members have the group's data")
	errTurn    = errors.New("waiting for the members with the latest logs to elect a leader")
)

// pass waits until it is safe for this member to take part in Raft, whatever its disk has forgotten
// (I8). There are three ways through.
//
// If the group has a leader, that leader admits the member: it commits a write without it, which
// leaves every earlier write on a quorum of the others.
//
// If not, some acknowledged write may be on one sound disk only, and that may be any disk. So the
// member waits to hear from every voter. Then exactly a quorum start, the most up to date among
// them, so that no one can be elected without that member's vote. The rest are admitted later.
//
// If no member has ever been in an election, and the plan allows it, they found the group.
func (m *Member) pass(ctx context.Context) (entry, error) {
	m.inspectDisk()
	for pause := minGatePause; ; pause = min(pause*5/4, maxGatePause) {
		how, err := m.tryGate(ctx)
		if err == nil || errors.Is(err, errRemoved) {
			return how, err
		}
		m.setPhase(Waiting, err)
		select {
		case <-time.After(pause):
		case <-m.refounding:
			m.setPhase(Entering, nil)
			return entry{alone: true}, beginEra(m.dir)
		case <-ctx.Done():
			return entry{}, ctx.Err()
		}
	}
}

func (m *Member) inspectDisk() {
	progress, err := inspect(m.dir)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && m.distrusted {
		err = errors.New("its data differs from what was written")
	}
	if err != nil {
		m.log.Error("this member's files are damaged; it will be copied afresh", "error", err)
		damaged.Inc()
		progress = Progress{}
	}
	m.atGate = Report{Phase: Waiting, Progress: progress, Damaged: err != nil}
}

func (m *Member) tryGate(ctx context.Context) (entry, error) {
	if err := checkRoom(m.host.dir); err != nil {
		return entry{}, err
	}
	plan, self := m.plan(), m.host.addr
	survey := poll(ctx, m.host.client, m.group, append(plan.Addrs(), self), reportTimeout, leads)
	if leader := survey.Leader(); leader != "" {
		return m.askAdmission(ctx, leader)
	}
	founding := survey.unborn() && survey.absent(plan.Addrs()) == nil && plan.has(self)
	switch {
	case founding && plan.MayFound && !survey[self].empty():
		// This member was stopped while founding the group.
	case founding && plan.MayFound:
		m.setPhase(Entering, nil)
		return entry{addrs: plan.Addrs(), found: true}, discard(m.dir)
	case survey.unborn():
		return entry{}, cmp.Or(survey.absent(plan.Addrs()), errLost)
	default:
		if err := survey.mayResume(self); err != nil {
			return entry{}, err
		}
	}
	m.setPhase(Entering, nil)
	return entry{}, nil
}

// askAdmission asks the leader. The member counts as started from before it asks, because the answer
// may be acted on any time later, by when others may be choosing who starts without a leader.
func (m *Member) askAdmission(ctx context.Context, leader string) (entry, error) {
	own := m.setPhase(Entering, nil).Progress
	if isUnproven(m.dir) {
		own = Progress{}
	}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	verdict, err := ask[admission](ctx, m.host.client, leader, m.group, methodAdmit, applicant{m.host.addr, own})
	switch {
	case err != nil:
		return entry{}, fmt.Errorf("asking the leader for admission: %w", err)
	case verdict.Addrs == nil && m.plan().has(m.host.addr):
		return entry{}, errors.New("the leader does not expect this node yet")
	case verdict.Addrs == nil:
		return entry{}, errRemoved
	case verdict.KeepDisk:
		return entry{}, nil
	}
	// This is the only place where a member's data is dropped: a quorum has just shown that it has it all.
	m.log.Info("taking a fresh copy of the group's data")
	if err := discard(m.dir); err != nil {
		return entry{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.distrusted, m.atGate = false, Report{Phase: Entering}
	return entry{addrs: verdict.Addrs}, nil
}

// unborn reports whether no node that answered knows of an election. Founding is term 1.
func (s Survey) unborn() bool {
	for _, report := range s {
		if report.Term > 1 || report.Damaged || report.Founded {
			return false
		}
	}
	return true
}

// mayResume says whether a member of a group with no leader is among the quorum that starts first.
//
// Members decide for themselves, from surveys taken at different moments. That is safe: of any
// quorum that lacked the best log, the last in rank would have counted all the others, and the
// holder of that log too.
func (s Survey) mayResume(self string) error {
	voters := s.Seats().Voters()
	addrs := make([]string, len(voters))
	ahead, holding := 0, 0
	for i, seat := range voters {
		addrs[i] = seat.Addr
		if s.Holds(seat) {
			holding++
		}
		started := s[seat.Addr].Phase != Waiting
		if seat.Addr != self && (started || s.Holds(seat) && s.outranks(seat.Addr, self)) {
			ahead++
		}
	}
	if err := s.absent(addrs); err != nil {
		return err
	}
	if holding < voters.quorum() {
		return errLost
	}
	if seat, ok := voters.at(self); !ok || !s.Holds(seat) || ahead >= voters.quorum() {
		return errTurn
	}
	return nil
}

func (s Survey) absent(addrs []string) error {
	absent := slices.DeleteFunc(addrs, func(addr string) bool {
		return s[addr].Phase != "" && s[addr].Phase != Inspecting
	})
	if len(absent) > 0 {
		return fmt.Errorf("the group has no leader; waiting to hear from %s", strings.Join(absent, ", "))
	}
	return nil
}
