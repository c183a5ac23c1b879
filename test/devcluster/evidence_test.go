package devcluster

import (
	"strings"
	"testing"
	"time"
)

func TestASummaryNamesTheRequestsThatFailedDuringItsTest(t *testing.T) {
	const log = `time=2027-01-01T10:00:00.000Z level=WARN msg="request failed" request=earlier
time=2027-01-01T10:00:02.000Z level=WARN msg="request failed" request=during
time=2027-01-01T10:00:03.000Z level=WARN msg="a peer is slow"
time=2027-01-01T10:00:04.000Z level=INFO msg="request refused" request=refused
`
	began := time.Date(2027, 1, 1, 10, 0, 1, 0, time.UTC)
	if got := trouble(map[string]string{"n1.log": log}, began); !strings.Contains(got, "request=during") || strings.Count(got, "\n") != 1 {
		t.Errorf("got %s", got)
	}
	if got := trouble(map[string]string{"n1.log": log + "panic: boom\n"}, began); !strings.Contains(got, "boom") {
		t.Errorf("after a crash, got %s", got)
	}
}
