// Package stack spares a goroutine that is about to go deep the cost of growing its stack by steps.
//
// A goroutine starts with a few KiB. Each time that they run out, the runtime copies the stack to one of twice
// the size and adjusts every frame. For the 60 frames of a push that was 3% of a node's CPU.
package stack

// Grow gives the calling goroutine a stack of at least 32 KiB. It is cheap while there are few frames to adjust.
func Grow() { largeFrame(false) }

// largeFrame has a frame of over 16 KiB, which it never touches.
//
//go:noinline
func largeFrame(touch bool) {
	if touch {
		var frame [17 << 10]byte
		keep(frame[:])
	}
}

//go:noinline
func keep([]byte) {}
