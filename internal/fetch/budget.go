package fetch

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// A plan is long once it has dealt with longPlanItems commits or entries, and large at
	// largePlanItems. Only maxLargePlanners large ones are made at a time.
	longPlanItems    = 512
	largePlanItems   = 32 << 10
	maxLargePlanners = 2

	// The large plans that are being sent take planBytes in all, at about pieceBytes for each piece.
	planBytes  = 256 << 20
	pieceBytes = 96
)

// budget bounds the memory of all plans together, however many clients ask for a huge one (I7).
type budget struct{ planners, memory *semaphore.Weighted }

func newBudget() budget {
	return budget{semaphore.NewWeighted(maxLargePlanners), semaphore.NewWeighted(planBytes)}
}

// share is what one answer has taken of the budget. A small fetch takes nothing.
type share struct {
	budget
	long     func(context.Context) error
	items    int
	planning bool
	bytes    int64
}

// spend counts one more item of planning, and may wait for other plans to be finished.
func (s *share) spend(ctx context.Context) error {
	switch s.items++; {
	case s.items == longPlanItems && s.long != nil:
		return s.long(ctx)
	case s.items == largePlanItems:
		err := s.planners.Acquire(ctx, 1)
		s.planning = err == nil
		return err
	case s.items%longPlanItems == 0:
		return ctx.Err()
	}
	return nil
}

// keep waits for room to keep a plan while its client reads, and lets the next one be made.
func (s *share) keep(ctx context.Context, p *plan) error {
	if !s.planning {
		return nil
	}
	bytes := min(int64(len(p.pieces))*pieceBytes, planBytes)
	if err := s.memory.Acquire(ctx, bytes); err != nil {
		return err
	}
	s.planners.Release(1)
	s.planning, s.bytes = false, bytes
	return nil
}

func (s *share) release() {
	if s.planning {
		s.planners.Release(1)
	}
	if s.bytes > 0 {
		s.memory.Release(s.bytes)
	}
	s.items, s.planning, s.bytes = 0, false, 0
}
