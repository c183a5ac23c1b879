package bench

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// poll is a plain `git fetch`, up to where one that finds nothing new would stop.
func (r *run) poll(due time.Time) {
	s := r.open(fmt.Sprintf("%s-poller-%d", r.name, rand.N(r.Users)), r.ReadToken, due)
	defer s.Close()
	refs, err := s.Poll(trunkRef)
	if err == nil {
		r.record.Size("refs listed to a plain fetch", refs)
	}
	r.record.Ended("plain fetch", s.Node(), due, err)
}
