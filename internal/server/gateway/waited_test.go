package gateway

import (
	"testing"
	"time"
)

func TestARequestThatIsReadJustAfterAPauseMayHaveWaitedForAllOfIt(t *testing.T) {
	const ms = time.Millisecond
	began := time.Now()
	p := pauses{looked: began}
	for _, look := range []struct{ at, lead time.Duration }{
		{250, 0}, {1000, 0}, {6000, 5000}, {6250, 5250}, {9000, 8000}, {9900, 8900}, {10800, 9800}, {11000, 0}, {11500, 0}, {13500, 2000},
	} {
		if lead := p.leadAt(began.Add(look.at * ms)); lead != look.lead*ms {
			t.Errorf("at %v it may have waited for %v, want %v", look.at*ms, lead, look.lead*ms)
		}
	}
}
