package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench/report"
)

func mustPlay(t *testing.T, c Config) *Player {
	t.Helper()
	player, err := NewPlayer(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	return player
}

// playUntil plays an ordinary day with many short tasks, until a condition holds or it has had every chance to.
func playUntil(t *testing.T, c Config, done func(*report.Result) bool) (*report.Result, *run) {
	t.Helper()
	c.Ordinary, c.Own, c.Finish, c.Fetches, c.Rate, c.TrunkRate = true, 4, 0.6, 2, 5, 60
	player, sum := mustPlay(t, c), report.NewResult()
	player.run.day.returns, player.run.day.takeovers = 0.3, 0.3
	for rounds := 0; !done(sum); rounds++ {
		if rounds == 300 {
			t.Fatalf("it never came to pass:\n%v", sum)
		}
		sum.Merge(player.Play(5))
	}
	return sum, player.run
}

// rewriting passes the lines of stock Git's answers to some requests through an edit, which may return nothing.
func rewriting(asks string, edit func(line []byte) []byte) middleware {
	return func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		if !strings.Contains(r.URL.RawQuery+string(body), asks) {
			stock.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		stock.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		for line := range bytes.Lines(answer.Body.Bytes()) {
			w.Write(edit(line))
		}
	}
}

const asksForAll = "ref-prefix refs/heads/\n"

func TestStockGitIsFoundHonestOnAnOrdinaryDay(t *testing.T) {
	c, repo := serveStock(t, honestly)
	c.Audit = true
	result, r := playUntil(t, c, func(sum *report.Result) bool {
		for _, series := range []string{pushReturn, pushTakeover, pushDelete, "fetch/id", "fetch/branch", fetchReview, fetchPlain, fetchHerd} {
			if sum.Series[series] == nil {
				return false
			}
		}
		return true
	})
	r.audit(t.Context())
	if len(result.Errors)+len(r.record.Result().Errors) > 0 || result.OwnRefs.Listings == 0 || result.OwnRefs.Missing > 0 {
		t.Errorf("the day went badly:\n%v\n%v", result, r.record.Result().Errors)
	}
	mustGit(t, repo, "fsck", "--full", "--strict")
}

func TestOwnBranchesThatAreLeftOutAreCountedApart(t *testing.T) {
	for name, asks := range map[string]string{"advertisement": "service=git-receive-pack", "listing": asksForAll} {
		t.Run(name, func(t *testing.T) {
			c, _ := serveStock(t, rewriting(asks, func(line []byte) []byte {
				if bytes.HasSuffix(line, []byte("old-1\n")) && !bytes.Contains(line, []byte{0}) {
					return nil
				}
				return line
			}))
			if result, _ := playUntil(t, c, func(sum *report.Result) bool { return sum.OwnRefs.Missing > 0 }); result.Wrong > 0 {
				t.Errorf("that was taken for a wrong answer:\n%v", result)
			}
		})
	}
}

func TestAStaleTipInAPlainFetchIsAWrongAnswer(t *testing.T) {
	first := map[string][]byte{} // Commands come one at a time.
	c, _ := serveStock(t, rewriting(asksForAll, func(line []byte) []byte {
		_, name, _ := strings.Cut(string(line), " ")
		if first[name] == nil || !strings.Contains(name, "task-") {
			first[name] = line
		}
		return first[name]
	}))
	playUntil(t, c, func(sum *report.Result) bool {
		return strings.Contains(sum.String(), "was acknowledged") && sum.Wrong > 0
	})
}

func TestAPlainFetchThatLacksObjectsIsAWrongAnswer(t *testing.T) {
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		if bytes.Contains(body, []byte("include-tag")) { // as only a plain fetch does
			body = bytes.Replace(body, []byte("000ethin-pack\n"), []byte("0015filter blob:none\n"), 1)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		stock.ServeHTTP(w, r)
	})
	playUntil(t, c, func(sum *report.Result) bool { return strings.Contains(sum.String(), "lacks") && sum.Wrong > 0 })
}

func TestACommitThatIsDeniedByIDIsAWrongAnswer(t *testing.T) {
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		if user, _, _ := r.BasicAuth(); strings.Contains(user, "-ci-") && bytes.Contains(body, []byte("command=fetch")) {
			fmt.Fprint(w, "0013ERR not our ref")
			return
		}
		stock.ServeHTTP(w, r)
	})
	result, _ := playUntil(t, c, func(sum *report.Result) bool { return sum.Series["fetch/id"] != nil })
	if byID := result.Series["fetch/id"]; byID.Misses == 0 || result.Wrong < byID.Misses {
		t.Errorf("no one noticed:\n%v", result)
	}
}

func TestUsersOwnBranchesUnevenlyAndAsManyAsAsked(t *testing.T) {
	r := &run{Config: Defaults()}
	all, most := 0, 0
	for user := range 45_000 {
		owned := r.shelfSize(user) + 1
		all, most = all+owned, max(most, owned)
	}
	if all < 2_990_000 || all > 3_030_000 || most < 500 || most > 1000 {
		t.Errorf("45,000 users own %d branches, and one owns %d", all, most)
	}
}

func TestATaskOutlastsPushesThatFail(t *testing.T) {
	topic := regexp.MustCompile(`refs/heads/(agents|codex)/`)
	var advertisements, pushes atomic.Int64
	var playing atomic.Bool
	c, repo := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		_, _, authorized := r.BasicAuth()
		switch {
		case playing.Load() && authorized && strings.HasSuffix(r.URL.RawQuery, "receive-pack") && advertisements.Add(1)%4 == 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		case !topic.Match(body) || pushes.Add(1)%3 == 0:
			stock.ServeHTTP(w, r)
		case pushes.Load()%3 == 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		default: // It takes effect, and the answer is lost.
			stock.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusBadGateway)
		}
	})
	c.Users, c.Force, c.Finish, c.Fetches = 1, 0, 0, 0
	player := mustPlay(t, c)
	playing.Store(true)
	result := player.Play(12)
	branches := strings.Fields(mustGit(t, repo, "for-each-ref", "--format=%(refname)", "refs/heads/agents", "refs/heads/codex"))
	if len(branches) != 1 || result.Wrong > 0 || result.Series[report.Push].Misses != 9 || result.Done["fetch/trunk"] != 1 {
		t.Fatalf("the user made %q:\n%v", branches, result)
	}
	if commits := mustGit(t, repo, "rev-list", "--count", "main.."+branches[0]); commits != "6" {
		t.Errorf("six pushes took effect, and the branch has %s commits", commits)
	}
}

func TestCommandsBeyondTheBoundAreMissesAndHoldNothing(t *testing.T) {
	c, _ := serveStock(t, honestly)
	c.MaxCommands = 10
	r, err := newRun(c)
	if err != nil {
		t.Fatal(err)
	}
	r.record = report.NewRecorder(time.Time{}, time.Now().Add(time.Hour))
	var begun atomic.Int64
	launch := func(commands int) {
		stuck := make(chan struct{})
		for range commands {
			r.launch(report.Push, time.Now(), func(time.Time) {
				begun.Add(1)
				<-stuck
			})
		}
		close(stuck)
		r.pending.Wait()
	}
	launch(1000)
	launch(10)
	if result := r.record.Result(); begun.Load() != 20 || result.Series[report.Push].Misses != 990 {
		t.Errorf("%d commands began:\n%v", begun.Load(), result)
	}
}

func TestAFetchOfTrunkIsAMissIfTooManyPacksWaitToBeChecked(t *testing.T) {
	c, _ := serveStock(t, honestly)
	r := mustPlay(t, c).run
	u := &user{name: "me", synced: r.trunk.newest()}
	if err := r.pushChange(u, trunkRef, newChange(true), time.Now()); err != nil {
		t.Fatal(err)
	}
	r.trunk.backlog.Add(maxBacklogBytes + 1)
	_, crowded := r.fetchTrunk(u, time.Now())
	r.trunk.backlog.Add(-maxBacklogBytes - 1)
	_, later := r.fetchTrunk(u, time.Now())
	if !errors.Is(crowded, errBacklog) || later != nil || r.record.Result().Wrong > 0 || r.trunk.backlog.Load() != 0 {
		t.Errorf("behind a backlog a fetch ends in %v, and after it in %v", crowded, later)
	}
}

func TestOnlyTheServersFaultsAreWrongAnswers(t *testing.T) {
	lacksFiles := fmt.Errorf("spooling the pack: %w", &fs.PathError{Op: "open", Err: syscall.EMFILE})
	if errors.Is(badPack(trunkName, lacksFiles), report.ErrWrong) || !errors.Is(badPack(trunkName, io.ErrUnexpectedEOF), report.ErrWrong) {
		t.Error("the blame is misplaced")
	}
}
