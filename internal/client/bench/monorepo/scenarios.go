package monorepo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// startsAtOnce is how many sandboxes start together.
	startsAtOnce = 8
	// landers push to the queue side by side, into a folder that has a tenth as many entries as trunk has files.
	landers, landingsEach = 16, 8
)

// scenario is what one agent does. It prepares when trunk is behind by so many commits, and plays
// once trunk has reached the tip. Its error means that it could not come as far as measuring.
type scenario struct {
	name          string
	behind        int
	coppiceOnly   bool
	prepare, play func(context.Context, *agent) error
}

// cloneKind is how much of the repository a client asks for.
type cloneKind struct {
	name   string
	depth  int
	filter string
	sparse bool
}

var (
	full            = cloneKind{name: "full"}
	shallow         = cloneKind{name: "depth-1", depth: 1}
	blobless        = cloneKind{name: "blobless", filter: "blob:none"}
	treeless        = cloneKind{name: "treeless", filter: "tree:0"}
	shallowBlobless = cloneKind{name: "depth-1 blobless", depth: 1, filter: "blob:none"}
	shallowTreeless = cloneKind{name: "depth-1 treeless", depth: 1, filter: "tree:0"}
	sparse          = cloneKind{name: "sparse", depth: 1, filter: "blob:none", sparse: true}
)

func (k cloneKind) flags() []string {
	flags := []string{"--no-checkout"}
	if k.sparse {
		flags = []string{"--sparse"}
	}
	if k.depth > 0 {
		flags = append(flags, "--depth="+strconv.Itoa(k.depth))
	}
	if k.filter != "" {
		flags = append(flags, "--filter="+k.filter)
	}
	return flags
}

// allScenarios are in the order of play: those that move trunk further come after those that are a known distance behind.
func allScenarios(h history) []scenario {
	all := []scenario{
		catchUp(blobless, 10),
		catchUp(blobless, h.distance(4000)),
		catchUp(sparse, h.distance(4000)),
		catchUp(shallow, h.distance(4000)),
		catchUp(shallow, h.distance(17_000)),
		renamedFolder(),
		coldAndWarm(shallowBlobless),
		coldAndWarm(shallow),
		sparseStarts(),
		coldAndWarm(shallowTreeless),
		coldAndWarm(treeless),
	}
	all = append(all, uploads(shallow, h.distance(1000))...)
	all = append(all, uploads(full, h.distance(1000))...)
	return append(all, withoutClone(2+h.files/1250), landings(h.files/10, false), landings(h.files/10, true))
}

// catchUp is a plain `git fetch`, or in a sparse clone `git pull`.
func catchUp(kind cloneKind, behind int) scenario {
	command := "fetch"
	if kind.sparse {
		command = "pull"
	}
	return scenario{
		name: fmt.Sprintf("%s %s, %d behind", kind.name, command, behind), behind: behind,
		prepare: func(ctx context.Context, a *agent) (err error) {
			a.work, err = a.clone(ctx, kind)
			return err
		},
		play: func(ctx context.Context, a *agent) error {
			a.measure("", 1,
				func() error { return a.work.run(ctx, command, "--quiet") },
				func() error { return a.check(ctx, a.work, kind, a.base) })
			return nil
		},
	}
}

// renamedFolder is a shallow fetch of one commit, which gives the first top folder a new name.
func renamedFolder() scenario {
	fetch := catchUp(shallow, 0)
	return scenario{name: "depth-1 fetch of a renamed folder", play: func(ctx context.Context, a *agent) error {
		a.base = a.server.tip
		if err := fetch.prepare(ctx, a); err != nil {
			return err
		}
		folders, err := a.server.stage.output(ctx, nil, "ls-tree", "-d", "--name-only", a.base)
		if err != nil {
			return err
		}
		folder, _, _ := strings.Cut(folders, "\n")
		if err := a.server.change(ctx, fmt.Sprintf("R %q %q\n", folder, folder+"-renamed")); err != nil {
			return err
		}
		if err := fetch.play(ctx, a); err != nil {
			return err
		}
		return a.server.change(ctx, fmt.Sprintf("R %q %q\n", folder+"-renamed", folder))
	}}
}

// coldAndWarm is the first clone that a gateway ever serves, the first after a restart, and the next. Trunk moves
// between them.
func coldAndWarm(kind cloneKind) scenario {
	return scenario{name: kind.name + " clone", play: func(ctx context.Context, a *agent) error {
		for _, state := range []struct {
			name    string
			prepare func(context.Context) error
		}{
			{", cold", a.server.restart},
			{", warm", func(context.Context) error { return nil }},
		} {
			if err := errors.Join(a.server.advanceTrunk(ctx), state.prepare(ctx)); err != nil {
				return err
			}
			a.measureClones(ctx, state.name, kind, 1)
		}
		return nil
	}}
}

// sparseStarts is several sandboxes starting at once, after one has started and trunk has moved.
func sparseStarts() scenario {
	return scenario{name: "sparse start", play: func(ctx context.Context, a *agent) error {
		if _, err := a.clone(ctx, sparse); err != nil {
			return err
		}
		if err := a.server.advanceTrunk(ctx); err != nil {
			return err
		}
		a.measureClones(ctx, "", sparse, startsAtOnce)
		return nil
	}}
}

func (a *agent) measureClones(ctx context.Context, suffix string, kind cloneKind, count int) {
	defer os.RemoveAll(a.dir)
	clones := make([]repository, count)
	a.measure(suffix, count, func() error {
		return atOnce(count, func(i int) (err error) {
			clones[i], err = a.clone(ctx, kind)
			return err
		})
	}, func() error {
		return atOnce(count, func(i int) error { return a.check(ctx, clones[i], kind, "") })
	})
}

// landings is changes that each add a file to one wide folder, pushed to the queue from a stale clone.
// Git may be made to send that folder's tree whole, as it does if the clone has bitmaps.
func landings(entries int, whole bool) scenario {
	const count = landers * landingsEach
	name, folder, window := fmt.Sprintf("landing in a folder of %d", entries), "wide", "pack.window=10"
	if whole {
		name, folder, window = name+", sent whole", "wide-too", "pack.window=0"
	}
	return scenario{name: name, coppiceOnly: true, play: func(ctx context.Context, a *agent) (err error) {
		var files strings.Builder
		for i := range entries {
			files.WriteString(newFile(fmt.Sprintf("%s/entry-%d", folder, i)))
		}
		if err := a.server.change(ctx, files.String()); err != nil {
			return err
		}
		// The stage stands in for the landers' clones. It learns of no landing until the check.
		stage, base := a.server.stage, a.server.tip
		if err := a.pretendToClone(shallowTreeless); err != nil {
			return err
		}
		changes := make([]string, count)
		for i := range changes {
			if changes[i], err = stage.commit(ctx, base, "Land", newFile(fmt.Sprintf("%s/landed-%d", folder, i))); err != nil {
				return err
			}
		}
		a.measure("", count, func() error {
			return atOnce(landers, func(lander int) (err error) {
				for i := lander; i < count && err == nil; i += landers {
					err = stage.run(ctx, "-c", window, "push", "--quiet", a.url(), changes[i]+":refs/for/"+trunkName)
				}
				return err
			})
		}, func() error { return a.checkLanded(ctx, base, folder, count) })
		return nil
	}}
}

// checkLanded proves that trunk differs from base by so many landed files, and nothing else.
func (a *agent) checkLanded(ctx context.Context, base, folder string, count int) error {
	if err := a.server.stage.run(ctx, "fetch", "--quiet", a.url(), trunkName); err != nil {
		return err
	}
	tip, err := a.server.stage.output(ctx, nil, "rev-parse", "FETCH_HEAD")
	if err != nil {
		return err
	}
	a.server.tip = tip // for the next case to build on
	diff, err := a.server.stage.output(ctx, nil, "diff-tree", "-r", "--name-status", base, tip)
	added, changed := strings.Count(diff, "A\t"+folder+"/landed-"), strings.Count(diff, "\t")
	allWereAdded := added == count && changed == count
	if err == nil && !allWereAdded {
		err = fmt.Errorf("%d landings added %d files, and changed %d in all", count, added, changed)
	}
	return err
}

func atOnce(count int, do func(i int) error) error {
	var group errgroup.Group
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
