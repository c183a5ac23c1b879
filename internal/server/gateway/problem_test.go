package gateway

import (
	"net/http"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestAPartialListingIsToldAsAnOutage(t *testing.T) {
	if got := problemFrom(refstore.ErrPartial); got.Status != http.StatusServiceUnavailable {
		t.Errorf("it is told as %v", got)
	}
}

func TestAPackThatIsGoneButNotYetMarkedPointsToFsck(t *testing.T) {
	if got := problemFrom(packstore.ErrGone); !strings.Contains(got.Message, "coppice fsck") {
		t.Errorf("the caller is told %q", got.Message)
	}
}

func TestAFullShardIsNotToldAsAnOutage(t *testing.T) {
	for _, err := range []error{refstore.ErrShardFull, refstore.ErrPastShare} {
		if got := problemFrom(err); got.Status == http.StatusServiceUnavailable || !strings.Contains(got.Message, "add nodes") {
			t.Errorf("%v is told as %v", err, got)
		}
	}
}
