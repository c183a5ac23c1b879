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
