package importer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

func TestAClonesPackIsTakenForAMendHoweverWellItIsPacked(t *testing.T) {
	usual := packfile.DefaultLimits
	defer func() { packfile.DefaultLimits = usual }()
	git := gittest.New(t)
	for i := range 4 {
		if err := os.WriteFile(filepath.Join(git.Dir, "large"), fmt.Append(nil, strings.Repeat("a line\n", 300_000), i), 0o600); err != nil {
			t.Fatal(err)
		}
		git.Run("add", "large")
		git.Run("commit", "-qm", "edit")
	}
	git.Run("repack", "-adq")
	source, err := Open(t.Context(), git.Dir)
	if err != nil {
		t.Fatal(err)
	}
	for name, narrow := range map[string]func(*packfile.Limits){
		"a delta":   func(l *packfile.Limits) { l.ObjectBytes = 1 << 20 },
		"expansion": func(l *packfile.Limits) { l.InflatedBytes = 1 << 20 },
	} {
		packfile.DefaultLimits = usual
		narrow(&packfile.DefaultLimits)
		limits := packfile.DefaultLimits
		limits.Stored = true
		err := source.Pack(t.Context(), []string{git.Run("rev-parse", "HEAD")}, nil, nil, func(pack io.Reader) error {
			received, err := packfile.Receive(object.SHA1, pack, limits, t.TempDir())
			if err == nil {
				received.Close()
			}
			return err
		})
		if err != nil {
			t.Errorf("past the limit on %s: %v", name, err)
		}
	}
}
