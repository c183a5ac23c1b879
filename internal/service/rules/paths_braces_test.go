package rules

import (
	"strings"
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

func TestTheRefusalOfALinkAboveAGlobSaysWhy(t *testing.T) {
	for path, want := range map[string]string{"top": `puts a link or a submodule at "top"`, "top/x": `changes "top/x"`} {
		if got := parseGlob("*/x").fault(&change{path: path, mode: object.ModeSymlink}); !strings.HasPrefix(got, want) {
			t.Errorf("a link at %s is refused with: %s", path, got)
		}
	}
}
