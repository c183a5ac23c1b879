package mirror

import (
	"strings"
	"testing"
)

func TestARefBelongsToTheSideThatLastMovedIt(t *testing.T) {
	for known, want := range map[string]verdict{
		"there":                                   bringIn,
		"there chosen":                            bringIn,
		"there chosen later":                      pushOut,
		"here":                                    ignore,
		"here chosen":                             pushOut,
		"here followed":                           deletedThere,
		"here mirrored chosen":                    bringIn,
		"here there mirrored":                     bringIn,
		"here there mirrored moving":              overtaken,
		"here there descends":                     namesake,
		"here there descends chosen":              bringIn,
		"here there descends followed":            bringIn,
		"here there descends followed later":      movedHere,
		"here there descends chosen later":        pushOut,
		"here there followed":                     diverged,
		"here there chosen":                       diverged,
		"here there followed chosen later moving": pushOut,
	} {
		is := func(word string) bool { return strings.Contains(" "+known, " "+word) }
		f := facts{
			existsHere: is("here"), existsThere: is("there"), mirrored: is("mirrored"), moving: is("moving"),
			followed: is("followed"), chosen: is("chosen"), hereIsLater: is("later"), thereDescends: is("descends"),
		}
		if got := decide(f); got != want {
			t.Errorf("%s: got %q, want %q", known, got, want)
		}
	}
}
