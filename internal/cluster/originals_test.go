package cluster

import (
	"fmt"
	"testing"
)

func TestABackupThatLaterOnesDisplacedStillHasItsOriginal(t *testing.T) {
	backups := func(first, last int) (ids []string) {
		for i := last; i >= first; i-- {
			ids = append(ids, fmt.Sprintf("%03d", i))
		}
		return ids
	}
	for name, c := range map[string]struct {
		remembered []string
		originals  int
	}{
		"remembered":                    {backups(100, 131), 1},
		"displaced":                     {backups(101, 132), 1},
		"displaced by another place's":  {backups(1, 32), 1},
		"put back to before any":        {nil, 0},
		"put back, and backed up again": {append(backups(101, 102), backups(70, 99)...), 0},
	} {
		from := NewRepo("demo")
		saved := from
		from.Backups, saved.Backups, saved.RestoredFrom = c.remembered, backups(69, 100), "100"
		state := State{Repos: ReposOf(&from)}
		if got := state.Originals(saved); len(got) != c.originals {
			t.Errorf("%s: the originals are %v", name, got)
		}
	}
}
