package bench

import (
	"fmt"
	"time"

	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/protocol"
)

// release is `git push origin TAG`, for a new annotated tag of trunk.
func (r *run) release(due time.Time) {
	s := r.open(r.name+"-releaser", r.Token, due)
	defer s.Close()
	work, err := r.trunk.checkout(r.trunk.newest())
	if err == nil {
		_, err = r.advertisement(s)
	}
	if err == nil {
		var pack synth.Pack
		name := fmt.Sprintf("v%d-%s", due.UnixMicro(), r.name)
		tag := synth.Tag(name, work.Head(), newChange(true), &pack)
		_, err = s.Push(pack.Seal(), protocol.Update{Ref: "refs/tags/" + name, New: tag})
	}
	r.record.Ended("tag push", s.Node(), due, err)
}
