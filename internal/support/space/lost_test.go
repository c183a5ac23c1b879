package space

import (
	"errors"
	"math"
	"path/filepath"
	"testing"
)

func TestAFolderThatIsLostIsStillGuarded(t *testing.T) {
	if err := Check(filepath.Join(t.TempDir(), "cache", "blocks"), math.MaxInt64); !errors.Is(err, ErrFull) {
		t.Errorf("a write that no disk could hold got %v", err)
	}
}
