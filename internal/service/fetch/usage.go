package fetch

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// An answer is long once it has taken longSteps, such as lookups in an index. A call to another node
	// counts as stepsPerCall, and cheapPerStep items of a listing as one.
	longSteps    = 512
	stepsPerCall = 8
	cheapPerStep = 64

	// maxLargePlanners is how many large plans are made at a time, which bounds their memory (I7). One credential
	// leaves a place for the others.
	maxLargePlanners = 3

	// A large plan takes about itemBytes for each item, and is charged for itemsPerCharge at a time. Past maxChargedItems it
	// has moved its ids to disk, or forgotten them.
	itemBytes, itemsPerCharge, maxChargedItems = 72, 32 << 10, 4 << 20

	// maxWaiting is more than the long fetches that a gateway admits.
	maxWaiting = 4096
)

// A plan is large once it has dealt with largePlanItems commits or entries.
var largePlanItems = limit.Of(32<<10, 32)

// usage is what one answer has taken of its node. A small fetch takes nothing. None of it is held while the client is
// waited for: release comes first.
type usage struct {
	planners *admit.CappedQueue
	caller   admit.Caller
	long     func(context.Context) error

	steps  int
	isLong bool
	// refused is why long failed, after which nothing may go on.
	refused error
	items   int
	// leavePlanners is set while the answer is one of them.
	leavePlanners func()
	// owedBytes are kept and counted, but have no permit yet.
	owedBytes int
	// itemsBytes are counted only until the plan is made.
	itemsBytes int
}

// work draws some steps from the request's budget.
func (s *usage) work(ctx context.Context, steps int) error {
	s.steps += steps
	if s.steps >= longSteps {
		if err := s.beLong(ctx); err != nil {
			return err
		}
	}
	return budget.Work(ctx, steps*budget.StepBytes)
}

// beLong makes way for short requests.
func (s *usage) beLong(ctx context.Context) error {
	if !s.isLong && s.long != nil {
		s.isLong, s.refused = true, s.long(ctx)
	}
	return s.refused
}

// spend is one step that adds an item to a plan, and may wait for other plans to be finished.
func (s *usage) spend(ctx context.Context) error {
	if err := s.work(ctx, 1); err != nil {
		return err
	}
	s.items++
	if s.items < largePlanItems {
		return nil
	}
	err := s.beLarge(ctx)
	isDue := s.items%itemsPerCharge == 0 && s.items <= maxChargedItems
	if err != nil || !isDue {
		return err
	}
	if err = budget.Count(ctx, itemsPerCharge*itemBytes); err == nil {
		s.itemsBytes += itemsPerCharge * itemBytes
	}
	return err
}

// aboutToWait reports whether spend would wait for other plans.
func (s *usage) aboutToWait() bool { return s.items+1 >= largePlanItems && s.leavePlanners == nil }

// beLarge waits until the answer is one of the few that may take much memory.
func (s *usage) beLarge(ctx context.Context) error {
	if err := s.beLong(ctx); err != nil || s.leavePlanners != nil {
		return err
	}
	err := admit.ErrOverloaded
	for errors.Is(err, admit.ErrOverloaded) { // The first checkout of a huge tree takes minutes.
		s.leavePlanners, err = s.planners.Enter(ctx, s.caller)
	}
	return err
}

// keep is budget.Keep, but a large planner takes its permit only when it settles. A request with many ids has a permit for kept
// memory before it waits to be a planner, so no planner may wait for such a permit.
func (s *usage) keep(ctx context.Context, bytes int) error {
	if s.leavePlanners == nil {
		return budget.Keep(ctx, bytes)
	}
	err := budget.Count(ctx, bytes)
	if err == nil {
		s.owedBytes += bytes
	}
	return err
}

// settle ends the planning, and then keeps what is owed and some bytes more.
func (s *usage) settle(ctx context.Context, bytes int) error {
	bytes += s.owedBytes
	s.release(ctx)
	return budget.Keep(ctx, bytes)
}

// release lets the next large plan be made.
func (s *usage) release(ctx context.Context) {
	budget.Uncount(ctx, s.owedBytes+s.itemsBytes)
	if s.leavePlanners != nil {
		s.leavePlanners()
	}
	s.items, s.leavePlanners, s.owedBytes, s.itemsBytes = 0, nil, 0, 0
}
