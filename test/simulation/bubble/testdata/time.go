package time

import "runtime"

// simInOwnProcess has a timer's function run in the process that set the timer.
func simInOwnProcess(f func()) func() {
	p := runtime.SimCurrent()
	if p == nil {
		return f
	}
	return func() {
		p.Enter()
		f()
	}
}
