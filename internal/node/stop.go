package node

import (
	"context"
	"fmt"
	"time"
)

// closeTimeout is how long the stores have to close, if the requests in flight took all their time.
const closeTimeout = 10 * time.Second

// stopWithin returns what live does, but waits for it only so long after running has ended. Nothing can cancel a write to a disk
// that is full or hangs, and any part may be waiting behind one. To exit without that part is as safe as a crash.
func stopWithin(running context.Context, limit time.Duration, live func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- live() }()
	select {
	case err := <-ended:
		return err
	case <-running.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(limit):
		// The cause is not wrapped, or Run might start again beside the parts that still run.
		return fmt.Errorf("exiting, since the node has not stopped within %v; check whether its disk is full or hangs (it was stopping for: %s)",
			limit, context.Cause(running).Error())
	}
}
