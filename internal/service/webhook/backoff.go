package webhook

// backoff is congestion control for the refs whose last request timed out. A receiver may still be working through those,
// and to repeat them at a fixed rate would keep its queue too long for good.
//
// As in TCP, a time-out shrinks the window to one request, and each prompt answer widens it by one.
// So does each of those retries that succeeds, since some receivers are never prompt. Other refs are not held back.
type backoff struct {
	// window bounds how many of those retries are open, until it reaches refsAtOnce.
	window int
	// Each is retried once in a turn, as in requests.
	turn       int
	passedOver bool
}

// allows reports whether a ref that is due in some turn may be retried, beside so many others.
func (b *backoff) allows(turn, open int) bool {
	if turn > b.turn {
		return false
	}
	hasRoom := open < b.window || b.window == refsAtOnce
	b.passedOver = b.passedOver || !hasRoom
	return hasRoom
}

func (b *backoff) endPass() {
	if !b.passedOver {
		b.turn++
	}
	b.passedOver = false
}
