package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// cloneUses is how many pushes a stock client makes before it starts again from nothing.
const cloneUses = 40

var (
	// saysCorrupt matches what Git prints of a whole response that is wrong, and not of a broken one.
	saysCorrupt = regexp.MustCompile(`did not send all necessary|did not receive expected|fsck error|` +
		`unresolved delta|appears twice|pack is corrupted|pack has bad object|already resolved`)
	saysAbsent = regexp.MustCompile(`couldn't find remote ref`)
	traceLine  = regexp.MustCompile(`(?m)^[0-9:.]+ (http|pkt-line)\.c:.*\n`)
	// saysPost matches an update on its way: a POST, or over SSH the command.
	saysPost     = regexp.MustCompile(`Send header: POST |push> [0-9a-f]{40,64} `)
	saysAccepted = regexp.MustCompile(`(?m)^[ +*-]\t`)
	saysRejected = regexp.MustCompile(`(?m)^!\t.*\[(?:remote )?rejected\] \((.*)\)$`)
)

// stock is a client that runs Git in a bare repository.
type stock struct {
	client
	dir     string
	overSSH bool
}

func (l *Load) runStock(ctx context.Context, index int) {
	dir := filepath.Join(l.Dir, fmt.Sprintf("stock-%s-%d", l.Name, index))
	defer os.RemoveAll(dir)
	for uses := 0; ctx.Err() == nil; uses++ {
		s := stock{client: l.elsewhere(), dir: dir, overSSH: l.SSH != nil && index%2 == 1}
		s.user = filepath.Base(dir)
		if uses%cloneUses == 0 {
			if err := s.init(ctx); err != nil && ctx.Err() == nil {
				l.Log.Violation("checker", "stock Git does not work: %v", err)
				return
			}
		}
		s.act(context.WithoutCancel(ctx))
		time.Sleep(pollInterval)
	}
}

func (s stock) init(ctx context.Context) error {
	if err := errors.Join(os.RemoveAll(s.dir), os.MkdirAll(s.dir, 0o700)); err != nil {
		return err
	}
	_, _, err := s.git(ctx, nil, "init", "--bare", "--template=", "--object-format="+s.Format.String())
	return err
}

// git runs Git with every check of what it receives turned on.
func (s stock) git(ctx context.Context, input []byte, args ...string) (stdout, stderr string, err error) {
	cmd := exec.CommandContext(ctx, "git", append([]string{
		"-c", "transfer.fsckObjects=true", "-c", "fetch.unpackLimit=1", "-c", "gc.auto=0", "-c", "core.fsync=none",
		"-c", "http.lowSpeedLimit=1", "-c", fmt.Sprint("http.lowSpeedTime=", requestTimeout.Seconds()),
	}, args...)...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_DIR=" + s.dir, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0"}
	cmd.Env = append(cmd.Env, fmt.Sprintf("GIT_SSH_COMMAND=ssh -F none -i '%s' -o BatchMode=yes -o LogLevel=ERROR "+
		"-o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o ConnectTimeout=%.0f -o ServerAliveInterval=%.0f",
		s.SSHKey, requestTimeout.Seconds(), requestTimeout.Seconds()))
	if args[0] == "push" && s.overSSH {
		cmd.Env = append(cmd.Env, "GIT_TRACE_PACKET=1")
	} else if args[0] == "push" {
		cmd.Env = append(cmd.Env, "GIT_TRACE_CURL=1", "GIT_TRACE_CURL_NO_DATA=1")
	}
	var out, messages strings.Builder
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), &out, &messages
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err = cmd.Run(); err != nil {
		text := strings.ReplaceAll(traceLine.ReplaceAllString(messages.String(), ""), s.Token, "TOKEN")
		err = errors.New(strings.TrimSpace(text[max(0, len(text)-300):]))
	}
	return out.String(), messages.String(), err
}

func (s stock) url() string {
	if s.overSSH {
		return "ssh://" + s.user + "@" + s.SSH(s.node.url) + "/" + s.Repo + ".git" + s.selector
	}
	return strings.Replace(s.node.url, "//", "//"+s.user+":"+s.Token+"@", 1) + "/" + s.Repo + ".git" + s.selector
}

// act fetches a branch and trunk, and then pushes the branch, deletes it, or lands a change.
func (s stock) act(ctx context.Context) {
	b := s.branches.pick()
	trunk, ok := s.pull(ctx, s.trunkRef, "refs/heads/main")
	if !ok || trunk == nil {
		return
	}
	tip, ok := s.pull(ctx, b.ref, "refs/heads/topic")
	if !ok {
		return
	}
	w := write{ref: b.ref, old: tip, base: tip}
	switch {
	case chance(0.15) && s.TrunkRate > 0 && !s.Rewrites && s.landing.TryRLock():
		defer s.landing.RUnlock()
		w = write{ref: queue, base: trunk, new: s.trunkChange(trunk)}
	case tip == nil, !b.steady && chance(0.15):
		w.base, w.new = trunk, s.work(trunk)
	case chance(0.1):
		w.merged, w.new = trunk, s.mergeInAnyOrder(s.work(tip), trunk)
	case b.steady || chance(0.85):
		w.new = s.work(tip)
	}
	if w.new != nil {
		if _, _, err := s.git(ctx, s.graph.pack(w.haves(), w.new), "unpack-objects"); err != nil {
			s.Log.Violation("closed", "stock Git lacks part of %s, which it has fetched: %v", w.base.id, err)
			return
		}
	}
	s.node = s.elsewhere().node
	s.push(ctx, w)
}

// pull fetches a ref. It returns the tip if the graph has it.
func (s stock) pull(ctx context.Context, ref, local string) (tip *commit, ok bool) {
	op := s.begin(record.Fetch, ref)
	op.Stock, op.SSH = true, s.overSSH
	_, messages, err := s.git(ctx, nil, "fetch", "--no-tags", s.url(), "+"+ref+":"+local)
	if saysAbsent.MatchString(messages) {
		op.Kind = record.Read
		return nil, s.end(op, nil)
	}
	if saysCorrupt.MatchString(messages) {
		s.Log.Violation("closed", "stock Git fetching %s via %s: %v", ref, s.node.name, err)
	}
	if err != nil {
		s.checkServed(op, err)
	} else {
		var id string
		if id, _, err = s.git(ctx, nil, "rev-parse", local); err == nil {
			op.New, err = object.ParseID(strings.TrimSpace(id))
		}
	}
	if !s.end(op, err) {
		return nil, false
	}
	if ref == s.trunkRef && s.graph.commit(op.New) == nil {
		s.fetchTrunk(ctx, s.trunk.Load())
	}
	tip = s.graph.commit(op.New)
	return tip, tip != nil
}

// push runs `git push` with a lease, which makes the old id on the wire known.
func (s stock) push(ctx context.Context, w write) {
	var from, lease string
	if w.new != nil {
		from = w.new.id.String()
	} else if s.Unlisted {
		s.selector = "/~/" + w.ref // It may be another's.
	}
	if w.old != nil {
		lease = w.old.id.String()
	}
	s.due = time.Now()
	s.mark(w, &w.ref)
	op := w.op(s.client)
	op.Stock, op.SSH = true, s.overSSH
	out, trace, err := s.git(ctx, nil, "push", "--porcelain", "--force-with-lease="+w.ref+":"+lease, s.url(), from+":"+w.ref)
	posts := len(saysPost.FindAllString(trace, -1))
	if posts > 1 { // Git may have replayed the POST, and shown only the second answer
		first := *op
		first.Outcome, first.Tampered, op.Repeat = record.Unknown, true, true
		s.end(&first, nil)
	}
	switch rejected := saysRejected.FindStringSubmatch(out); {
	case posts == 0 && (rejected != nil || err == nil):
		return // Git did not try
	case posts == 0:
		op.Outcome = record.Failed
	case rejected != nil:
		op.Outcome, err = interpret(rejected[1]), errors.New(rejected[1])
		if op.Outcome == record.Failed && saysLacking.MatchString(rejected[1]) && s.Rewrites && anyDropped(w.haves()) {
			op.Outcome = record.Refused
		}
	case err != nil || !saysAccepted.MatchString(out):
		op.Outcome = record.Unknown
	}
	s.end(op, err)
}

// mirror has stock Git fetch and check trunk and all of this recorder's refs.
func (c client) mirror(ctx context.Context) bool {
	s := stock{client: c, dir: filepath.Join(c.Dir, "mirror-"+c.Name)}
	defer os.RemoveAll(s.dir)
	op := c.begin(record.List, c.branches.prefix)
	op.Stock = true
	if err := os.RemoveAll(s.dir); err != nil {
		return c.end(op, err)
	}
	_, messages, err := s.git(ctx, nil, "clone", "--mirror", "--template=", s.url(), s.dir)
	if saysCorrupt.MatchString(messages) {
		c.Log.Violation("closed", "stock Git mirroring via %s: %v", c.node.name, err)
	}
	if err != nil {
		return c.end(op, err)
	}
	for _, prefix := range []string{c.branches.prefix, c.tags.prefix} {
		op := *op
		op.Ref, op.Refs = prefix, map[string]object.ID{}
		listing, _, err := s.git(ctx, nil, "for-each-ref", "--format=%(refname) %(objectname)", prefix)
		for line := range strings.Lines(listing) {
			ref, id, _ := strings.Cut(strings.TrimSpace(line), " ")
			op.Refs[ref], _ = object.ParseID(id) // a zero id would not get past the judge
		}
		if !c.end(&op, err) {
			return false
		}
	}
	return true
}
