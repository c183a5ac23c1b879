package gateway

import (
	"net/http"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

func TestAPartialListingIsToldAsAnOutage(t *testing.T) {
	if got := problemFrom(refstore.ErrPartial); got.Status != http.StatusServiceUnavailable {
		t.Errorf("it is told as %v", got)
	}
}
