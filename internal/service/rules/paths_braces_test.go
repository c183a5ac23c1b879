package rules

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

func TestBracesNeitherHideAListNorLetALinkBy(t *testing.T) {
	if CheckTyping([]string{"ci,deploy"}) == nil || CheckTyping([]string{"{ci,deploy}/*.{a,b}"}) != nil {
		t.Error("a comma is for a list only within braces")
	}
	glob := parseGlob("{ci,.github/workflows,a{b,c/d}/e}")
	for path, want := range map[string]bool{".github": true, "ac": true, "ab": true, "ac/d": true, "a": false, "docs": false} {
		if glob.denies(&change{path: path, mode: object.ModeSymlink}) != want {
			t.Errorf("a link at %s should be denied: %t", path, want)
		}
	}
}
