package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/checkload"
	"coppice.dev/coppice/test/faults/record"
)

const webhookSecret = "between-us"

// startFleet sends changes through a checked queue, and has a webhook tell of them, whatever is being done to the cluster.
// The function that it returns is for when the cluster is whole, and judges what came of them.
func (r *run) startFleet() (finish func(), _ error) {
	hook := &receiver{log: r.log, seen: map[string]bool{}}
	web := httptest.NewServer(hook)
	sending, stop := context.WithCancel(r.ctx)
	load := checkload.Load{
		Node: r.load.AnyURL, Token: r.cluster.Token, Dir: filepath.Join(r.Cluster.Dir, "fleet"),
		Changes: math.MaxInt, Stop: sending, Gap: 300 * time.Millisecond, Check: 3 * time.Second, Failing: 0.05, Flaky: 0.05,
	}
	err := os.Mkdir(load.Dir, 0o700)
	for _, command := range [][]string{
		{"repo", "create", "demo"},
		{"policy", "set", "demo", "main", "--require-check", "ci"},
		{"webhook", "add", "demo", web.URL, "--secret", webhookSecret},
	} {
		if err == nil {
			_, err = r.cluster.Coppice(r.ctx, r.cluster.Nodes[0], command...)
		}
	}
	if err != nil {
		stop()
		web.Close()
		return nil, err
	}
	ctx, giveUp := context.WithCancel(r.ctx)
	var result checkload.Result
	var running sync.WaitGroup
	running.Go(func() { result, err = load.Run(ctx) })
	return func() {
		defer web.Close()
		defer giveUp()
		defer time.AfterFunc(3*r.Timeout, giveUp).Stop()
		stop()
		running.Wait()
		if r.broke("checked", err) == nil {
			r.say("(%d changes landed through checks, and %d were dropped)", result.Landed, result.Dropped)
			_ = r.broke("delivered", r.await(r.Timeout, func() error { return hook.judge(result) })) // The run is over.
		}
	}, nil
}

// receiver is that of a webhook. It fails on one delivery in ten.
type receiver struct {
	log  *record.Writer
	mu   sync.Mutex
	seen map[string]bool
	// taken has the first delivery of each event.
	taken []delivery
}

type delivery struct {
	Ref, Action, Reason string
	Before, After       object.ID
	Change              struct{ Commit object.ID }
	Candidate           struct {
		Commit object.ID `json:"head_sha"`
	} `json:"merge_group"`
}

func (h *receiver) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var d delivery
	var body json.RawMessage
	if cutShort := json.NewDecoder(req.Body).Decode(&body) != nil; cutShort || rand.N(10) == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	unsigned := github.ValidateSignature(req.Header.Get(github.SHA256SignatureHeader), body, []byte(webhookSecret))
	if err := errors.Join(unsigned, json.Unmarshal(body, &d)); err != nil {
		h.log.Violation("delivered", "%v: %s", err, body)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if id := github.DeliveryID(req); !h.seen[id] {
		h.seen[id], h.taken = true, append(h.taken, d)
	}
}

// A change whose push had no answer is pushed again, and may have been dropped by then.
var lifeOfAChange = regexp.MustCompile(`^( queued dropped)* queued (landed|dropped)$`)

// judge returns an error unless every event has come, and in order. Trunk's pushes also show each tip that it has had.
func (h *receiver) judge(result checkload.Result) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	tips, lives, announced := map[string]object.ID{}, map[object.ID]string{}, map[object.ID]bool{}
	for _, d := range h.taken {
		switch {
		case d.Reason != "":
			return fmt.Errorf("events were lost: %s", d.Reason)
		case d.Before != tips[d.Ref]:
			return fmt.Errorf("%s was last at %s, and then moved from %s", d.Ref, tips[d.Ref], d.Before)
		case d.Ref == record.Trunk && !result.Passed[d.After.String()]:
			return fmt.Errorf("trunk moved to %s, which has not passed", d.After)
		}
		tips[d.Ref], announced[d.Candidate.Commit] = d.After, true
		lives[d.Change.Commit] += " " + d.Action
	}
	for _, end := range result.Ends {
		if life := lives[end.Commit]; !lifeOfAChange.MatchString(life) || !strings.HasSuffix(life, string(end.State)) {
			return fmt.Errorf("the change %s has %s, and its events are%s", end.Commit, end.State, life)
		}
		if end.Candidate != nil && !announced[end.Candidate.Commit] {
			return fmt.Errorf("no merge_group told of the candidate %s", end.Candidate.Commit)
		}
	}
	if tip := tips[record.Trunk].String(); tip != result.Trunk {
		return fmt.Errorf("trunk is at %s, and its last event says %s", result.Trunk, tip)
	}
	return nil
}
