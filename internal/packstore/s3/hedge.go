package s3

import (
	"context"
	"time"
)

// An engine that has been down may sit for many seconds on the reads that it got meanwhile, though it
// answers new ones at once. Every push that needs the block waits for such a read, so it is made again.
const (
	hedgeEvery = time.Second
	// maxHedgedBytes leaves out the reads that may take that long for their size alone.
	maxHedgedBytes = 1 << 20
)

// hedged returns the first outcome of a read. The first attempt is never given up, so that a bucket which is
// only slow still works. Beside it runs one more, which is begun afresh each hedgeEvery (I7).
func hedged[T any](ctx context.Context, read func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	first, again := make(chan outcome, 1), chan outcome(nil)
	attempt := func(ctx context.Context, ended chan<- outcome) {
		value, err := read(ctx)
		ended <- outcome{value, err}
	}
	go attempt(ctx, first)
	for {
		round, endRound := context.WithCancel(ctx)
		if again != nil {
			go attempt(round, again)
		}
		var o outcome
		select {
		case o = <-first:
		case o = <-again:
		case <-time.After(hedgeEvery):
			endRound()
			again = make(chan outcome, 1)
			continue
		}
		endRound()
		return o.value, o.err
	}
}
