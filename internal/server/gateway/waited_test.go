package gateway

import (
	"testing"
	"time"
)

func TestARequestThatIsReadJustAfterAPauseMayHaveWaitedForAllOfIt(t *testing.T) {
	began := time.Now()
	p := pauses{looked: began}
	for _, look := range []struct{ atMillis, leadMillis int64 }{
		{250, 0}, {1000, 0}, {6000, 5000}, {6250, 5250}, {9000, 8000}, {9900, 8900}, {10800, 9800}, {11000, 0}, {11500, 0}, {13500, 2000},
	} {
		lead := p.leadAt(began.Add(time.Duration(look.atMillis) * time.Millisecond))
		if lead.Milliseconds() != look.leadMillis {
			t.Errorf("at %d ms it may have waited for %v, want %d ms", look.atMillis, lead, look.leadMillis)
		}
	}
}
