package bubble

import (
	"net"
	"runtime"
	"syscall"
)

func init() {
	patched = &patchedGo{
		dial: &net.SimDial, listen: &net.SimListen, sync: &syscall.SimSync,
		current: func() *Process {
			if p := runtime.SimCurrent(); p != nil {
				return p.Value.(*Process)
			}
			return nil
		},
		adopt: func(owner *Process) {
			p := &runtime.SimProcess{Value: owner}
			owner.enter, owner.stop, owner.resume = p.Enter, p.Stop, p.Continue
		},
	}
}
