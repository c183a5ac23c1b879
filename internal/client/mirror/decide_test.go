package mirror

import (
	"strings"
	"testing"
)

func TestARefBelongsToTheSideThatLastMovedIt(t *testing.T) {
	for known, want := range map[string]verdict{
		"there":                                                 bringIn,
		"there chosen":                                          bringIn,
		"there chosen stillThere":                               unproven,
		"there chosen stillThere replaced":                      pushOut,
		"there chosen stillThere replaced doubt":                unproven,
		"there chosen stillThere mirrored":                      bringIn,
		"here":                                                  ignore,
		"here chosen":                                           pushOut,
		"here followed":                                         deletedThere,
		"here mirrored chosen":                                  bringIn,
		"here there mirrored":                                   bringIn,
		"here there mirrored moving":                            overtaken,
		"here there descends":                                   namesake,
		"here there descends chosen":                            bringIn,
		"here there descends followed":                          bringIn,
		"here there descends followed stillThere":               unproven,
		"here there descends followed stillThere replaced":      movedHere,
		"here there descends chosen stillThere":                 unproven,
		"here there descends chosen stillThere replaced":        pushOut,
		"here there followed":                                   diverged,
		"here there chosen":                                     diverged,
		"here there followed chosen stillThere replaced moving": pushOut,
		"here chosen stillHere":                                 ignore,
		"here followed chosen stillHere":                        deletedThere,
		"here there ahead followed chosen stillHere":            forcedThere,
		"here trunk chosen stillHere":                           forcedThere,
		"here mirrored made":                                    deletedThere,
		"here there ahead mirrored made":                        forcedThere,
		"here there descends mirrored made":                     bringIn,
		"here there descends chosen stillHere doubt":            bringIn,
		"here there descends chosen stillHere doubt replaced":   contested,
		"here there ahead chosen stillThere rewound":            contested,
		"here there ahead chosen stillHere":                     forcedThere,
		"here there ahead chosen":                               pushOut,
		"here there ahead chosen rewound":                       contested,
		"here there descends chosen replaced":                   contested,
		"here there descends followed replaced":                 movedHere,
		"here mirrored unconfirmed":                             importedAhead,
		"here there ahead mirrored unconfirmed chosen":          importedAhead,
		"here there mirrored unconfirmed":                       importedAside,
		"here there descends mirrored unconfirmed":              bringIn,
		"here there descends followed stillHere revives":        contested,
		"here there descends followed untraceable":              untraced,
		"here there ahead chosen untraceable":                   untraced,
		"here there ahead chosen untraceable made":              pushOut,
		"here there ahead chosen symbolic":                      alias,
		"here there ahead chosen stillThere twin":               pushOut,
		"there chosen stillThere replaced twin":                 maybeAlias,
	} {
		is := func(word string) bool { return strings.Contains(" "+known, " "+word) }
		f := facts{
			existsHere: is("here"), existsThere: is("there"), mirrored: is("mirrored"), moving: is("moving"),
			followed: is("followed"), chosen: is("chosen"), hereDescends: is("ahead"), thereDescends: is("descends"),
			stillHere: is("stillHere"), stillThere: is("stillThere"), rewound: is("rewound"), replacedHere: is("replaced"),
			symbolic: is("symbolic"), mayBeSymbolic: is("twin"), inDoubt: is("doubt"), madeHere: is("made"), isTrunk: is("trunk"),
			unconfirmed: is("unconfirmed"), revives: is("revives"), untraceable: is("untraceable"),
		}
		if got := decide(f); got != want {
			t.Errorf("%s: got %q, want %q", known, got, want)
		}
	}
}
