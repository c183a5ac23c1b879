package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// user is one person or agent with a clone. It runs one Git command at a time.
type user struct {
	name   string
	busy   atomic.Bool
	synced int     // the newest position of trunk that the clone has
	branch *branch // nil between tasks
	tasks  int
	begun  []*branch // all its branches, if they are to be audited
	shelf  shelf     // its other branches, on an ordinary day
}

// crowd hands out users that are not busy.
type crowd struct {
	users []user
	taken chan struct{}
}

var errAllBusy = errors.New("every user was still waiting for an earlier push")

func newCrowd(prefix string, size int) *crowd {
	c := &crowd{users: make([]user, size), taken: make(chan struct{}, size)}
	for i := range c.users {
		c.users[i].name = fmt.Sprint(prefix, i)
	}
	return c
}

// take returns an idle user, early ones more often, or nil if there is none by the deadline. Work for
// a busy user goes to its neighbour, so that the only queues measured are the server's.
func (c *crowd) take(skew float64, deadline time.Time) *user {
	select {
	case c.taken <- struct{}{}:
	case <-time.After(time.Until(deadline)):
		return nil
	}
	for i := int(math.Pow(rand.Float64(), skew) * float64(len(c.users))); ; i++ {
		if u := &c.users[i%len(c.users)]; !u.busy.Load() && u.busy.CompareAndSwap(false, true) {
			return u
		}
	}
}

func (c *crowd) release(u *user) {
	u.busy.Store(false)
	<-c.taken
}
