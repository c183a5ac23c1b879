package differential

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/devcluster"
)

// game is one repository on both servers, with its clones.
type game struct {
	t              *testing.T
	cluster        *devcluster.Cluster
	repo           string
	format         object.Format
	coppice, stock *side
	tally          *tally
	transcript     []string
	// fromSeedOnly says that the transcript is for people, and cannot be played.
	fromSeedOnly bool
	// skew is how wrong the clock is that dates commits.
	skew time.Duration

	// reached is what the server's refs reach. dropped is what they once reached, and may still be given out.
	reached, dropped set
	// landed are the commits that the queue has taken.
	landed set

	ownership ownership
}

// Of each sha256Games numbers, the games from firstSHA256Game on have that object format.
const firstSHA256Game, sha256Games = 40, 50

// pair is one thing on each side.
type pair[T any] struct{ coppice, stock T }

func both[T any](g *game, do func(*side) T) (p pair[T]) {
	var wg sync.WaitGroup
	wg.Go(func() { p.coppice = do(g.coppice) })
	p.stock = do(g.stock)
	wg.Wait()
	return p
}

func newGame(t *testing.T, cluster *devcluster.Cluster, seed uint64, total *tally) *game {
	g := &game{t: t, cluster: cluster, repo: fmt.Sprint("game", seed), tally: total, dropped: set{}, landed: set{}}
	if seed%sha256Games >= firstSHA256Game {
		g.format = object.SHA256
	}
	g.coppice, g.stock = newCoppiceSide(t, cluster, g.repo, g.format, seed, total), newStockSide(t, g.format)
	return g
}

// play runs one step on both sides, compares them, and reports whether the step succeeded.
func (g *game) play(line string) bool {
	g.transcript = append(g.transcript, line)
	switch s := parseStep(line); s.verb {
	case "git":
		return g.playGit(s)
	case "write", "edit":
		g.coppice.changeFile(s)
		g.stock.changeFile(s)
	case "land":
		return g.land(s.clone, s.args[0], s.args[1], s.args[2:]...)
	case "probe":
		g.probe(uint64(s.number(0)))
	case "clock":
		g.skew = time.Duration(s.number(0)) * time.Second
	case "unlist":
		g.coppice.listsAll.Store(true)
		g.ownership.unlist(g.stock, s.args[0])
		if _, err := g.cluster.Coppice("policy", "config", g.repo, "--unlist", s.args[0]); err != nil {
			g.failf("%v", err)
		}
	case "reclaim":
		g.awaitReclaim()
	default:
		g.failf("no such step")
	}
	return true
}

func (g *game) runGit(on *side, s step, now time.Time) result {
	r := on.runGit(s, now)
	if on == g.stock && s.command() == "push" {
		g.ownership.noteMoves(on, s.clone)
	}
	return r
}

func (g *game) playGit(s step) bool {
	command, began := s.command(), time.Now()
	fetches := command == "clone" || command == "fetch"
	var owned, shallow set
	if command == "fetch" {
		owned, shallow = g.storedObjects(s.clone), setOf(g.coppice.gitFile(s.clone, "shallow"))
	}
	s = g.resolve(s)
	var updates map[string]string
	if command == "push" && s.rival != nil {
		updates = g.updatesOf(s)
	}
	var served *result
	if command == "fetch" && s.rival == nil && s.has("protocol.version") {
		s, served = g.fetchInAVersionThatIsServed(s, shallow, began)
	}
	var rivals pair[result]
	results := both(g, func(on *side) result {
		if on == g.coppice && served != nil {
			return *served
		}
		if s.rival != nil {
			outcome := map[*side]*result{g.coppice: &rivals.coppice, g.stock: &rivals.stock}[on]
			done := make(chan result, 1)
			rival := func() { done <- g.runGit(on, *s.rival, began) }
			on.rival.Store(&rival)
			defer func() {
				on.runRival() // The command may have needed no pack.
				*outcome = <-done
			}()
		}
		return g.runGit(on, s, began.Add(g.skew))
	})
	g.tally.add("git " + command)
	for _, option := range []string{"--depth", "--deepen", "--unshallow", "--shallow-since", "--shallow-exclude"} {
		if s.has(option) {
			g.tally.add("git " + command + " " + option)
		}
	}
	if !g.ownership.explains(s.clone, results.coppice.stderr) {
		g.failf("a push was wrongly refused as a stranger's: %v", results.coppice)
	}
	if at := slices.Index(s.args, plainURL); at > 0 && command == "push" && g.coppice.listsAll.Load() &&
		mentions(results.coppice.stderr, "NOT_ALL_REFS_ARE_SHOWN", "run the same command again", notAnOwner) {
		g.tally.add("pushes that were refused for unlisted refs, and repeated with the URL that lists them")
		results.coppice = g.coppice.git(s.clone, began, slices.Concat(s.args[:at-1], s.args[at+1:])...)
	}

	if fetches && s.rival != nil && g.refusedInVersion0(s, shallow, results.coppice) { // A repeat would be listed other refs.
		g.tally.add("raced fetches that were refused in version 0")
		g.compareResults(*s.rival, rivals)
		g.compareServers()
		g.fsck(s.clone)
		g.discard(s.clone)
		return false
	}
	if s.rival != nil {
		g.tally.add("git push, racing a " + command)
		// What a push drops is kept for a grace period, and no longer, for those who had been shown it.
		if results.stock.ok() && !results.coppice.ok() && time.Since(began) > grace && g.justDropped() {
			g.tally.add("excused: a raced command outlasted the grace period")
			g.t.Skipf("too slow to go on: %v", results.coppice)
		}
		g.compareResults(*s.rival, rivals)
	}
	if command == "push" && s.rival != nil && results.coppice.rejections() < results.stock.rejections() {
		g.checkAlreadyMade(updates, results)
		g.tally.add("excused: two racing pushes made the same update")
	} else if !fetches {
		g.compareResults(s, results)
	}
	if command == "push" || s.rival != nil {
		g.compareServers()
	}
	if fetches {
		g.compareFetches(s, owned, shallow, results)
	}
	return results.stock.ok()
}

// fetchInAVersionThatIsServed fetches into Coppice's twin, and returns the result. If version 0 is rightly refused, it
// returns only a step for both twins to take in version 2, since Git does not follow the same tags in each version.
func (g *game) fetchInAVersionThatIsServed(s step, shallow set, began time.Time) (step, *result) {
	r := g.runGit(g.coppice, s, began.Add(g.skew))
	if !g.refusedInVersion0(s, shallow, r) {
		return s, &r
	}
	g.tally.add("fetches that were refused in version 0, and repeated in version 2")
	s.args = slices.Clone(s.args)
	s.args[slices.Index(s.args, "protocol.version=0")] = "protocol.version=2"
	return s, nil
}

// justDropped reports whether the last step left some object with no ref that reaches it.
func (g *game) justDropped() bool { return len(g.reached.without(g.reachedNow())) > 0 }

// updatesOf returns the id that a push is about to give each ref, which is empty for a deletion.
func (g *game) updatesOf(s step) map[string]string {
	updates := map[string]string{}
	for _, refspec := range s.args[slices.Index(s.args, "origin")+1:] {
		if at := strings.LastIndex(refspec, ":"); at >= 0 {
			updates[refspec[at+1:]] = g.idOf(s.clone, strings.TrimPrefix(refspec[:at], "+"))
		}
	}
	return updates
}

func (g *game) idOf(clone, rev string) string {
	return g.stock.git(clone, time.Now(), "rev-parse", "-q", "--verify", rev).stdout
}

// checkAlreadyMade checks a push of which Coppice rejected less than stock Git. Coppice accepts an update that has
// already been made, so that a repeat is harmless. Each ref that it accepted must then be where the push put it.
func (g *game) checkAlreadyMade(updates map[string]string, r pair[result]) {
	if r.coppice.code != min(r.coppice.rejections(), 1) {
		g.failf("the push failed\nwith Coppice: %v\nwith stock Git: %v", r.coppice, r.stock)
	}
	for ref, id := range updates {
		if r.stock.rejected(ref) && !r.coppice.rejected(ref) && g.idOf(stockRepo, ref) != id {
			g.failf("an update of %s was accepted and not made\nwith Coppice: %v\nwith stock Git: %v", ref, r.coppice, r.stock)
		}
	}
}

// finish checks what is too slow to check at every step.
func (g *game) finish() {
	g.play("server reclaim")
	g.play("last git clone --mirror -c transfer.fsckObjects=true server: .")
	if _, err := g.cluster.Coppice("fsck", g.repo); err != nil {
		g.failf("%v", err)
	}
}

// ask runs a command that is no step of the game, and that must succeed.
func (g *game) ask(on *side, clone string, args ...string) string {
	r := on.git(clone, time.Now(), args...)
	if !r.ok() {
		g.failf("git %s, in %s: %v", strings.Join(args, " "), clone, r)
	}
	return strings.TrimSpace(r.stdout)
}

// failf ends the game, and leaves its transcript in a file.
func (g *game) failf(format string, args ...any) {
	g.t.Helper()
	g.t.Errorf("step %d, %q: %s", len(g.transcript), g.transcript[len(g.transcript)-1], fmt.Sprintf(format, args...))
	dir, err := os.MkdirTemp("", "coppice-"+g.repo+"-")
	if err != nil {
		g.t.Fatal(err)
	}
	text := fmt.Sprintf("# %s\n%s\n", g.t.Name(), strings.Join(g.transcript, "\n"))
	if err := os.WriteFile(dir+"/transcript.txt", []byte(text), 0o644); err != nil {
		g.t.Fatal(err)
	}
	_ = os.Rename(g.coppice.dir, dir+"/coppice") // The clones are a courtesy.
	_ = os.Rename(g.stock.dir, dir+"/stock")
	if g.fromSeedOnly {
		g.t.Fatalf("the clones and the steps are in %s. To replay, run this game again with the same seed", dir)
	}
	g.t.Fatalf("the clones are in %s. To replay:\nCOPPICE_DIFFERENTIAL_REPLAY=%[1]s/transcript.txt "+
		"go test ./test/differential -run Transcripts/%s", dir, strings.Split(g.t.Name(), "/")[1])
}
