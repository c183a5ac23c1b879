package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/browse"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
)

const (
	commitRoute = "POST /api/v1/repos/{repo}/commits"

	maxCommitBodyBytes = 32 << 20
	maxCommitFiles     = 10_000
	// dateBytes is about what it takes to store the date of a request.
	dateBytes = 128
)

// NewCommit asks for a commit on Parent, and for Ref to be moved from there to it.
type NewCommit struct {
	// Ref is created if it does not exist. It may be a queue's, as is refs/for/main.
	Ref string `json:"ref"`
	// Parent is zero for the first commit of a history.
	Parent  object.ID `json:"parent,omitzero"`
	Message Text      `json:"message"`
	// Each part of Author defaults to the caller's, or to the present.
	Author signature `json:"author,omitzero"`
	Files  []NewFile `json:"files"`
	// Options are those of "git push -o".
	Options []string `json:"options,omitempty"`
}

// NewFile changes one path. It has one of Text, Base64, Submodule and Delete, or else only a Mode.
type NewFile struct {
	Path      Text      `json:"path"`
	Text      *Text     `json:"text,omitempty"`
	Base64    []byte    `json:"base64,omitzero"`
	Submodule object.ID `json:"submodule,omitzero"`
	Delete    bool      `json:"delete,omitempty"`
	Mode      string    `json:"mode,omitempty"`
}

// Committed is the commit that was made, and the update that a push of it would have reported.
type Committed struct {
	Commit object.ID `json:"commit"`
	Update
}

// Text is a string that is refused if it is not Unicode. Package json would quietly mend it.
type Text string

// UnmarshalJSON counts the replacement characters, before and after.
func (t *Text) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*string)(t)); err != nil || !strings.Contains(string(*t), "\ufffd") {
		return err
	}
	escapes := bytes.ToLower(bytes.ReplaceAll(data, []byte(`\\`), nil))
	if strings.Count(string(*t), "\ufffd") > bytes.Count(data, []byte("\ufffd"))+bytes.Count(escapes, []byte(`\ufffd`)) {
		return errors.New(`some text is not valid Unicode; send such content as "base64"`)
	}
	return nil
}

var fileModes = map[string]object.Mode{"": 0, "100644": object.ModeFile, "100755": object.ModeExecutable, "120000": object.ModeSymlink}

func (f NewFile) edit() (browse.Edit, error) {
	mode, known := fileModes[f.Mode]
	edit := browse.Edit{Path: string(f.Path), Delete: f.Delete, Content: f.Base64, Commit: f.Submodule, Mode: mode}
	if f.Text != nil {
		edit.Content = []byte(*f.Text)
	}
	changes := []bool{f.Text != nil, f.Base64 != nil, !f.Submodule.IsZero(), f.Delete, mode != 0 && edit.Content == nil}
	switch first := slices.Index(changes, true); {
	case !known:
		return edit, invalid(`the mode of %.200q must be "100644", "100755", or "120000" for a symbolic link`, f.Path)
	case first < 0 || slices.Contains(changes[first+1:], true):
		return edit, invalid(`%.200q needs just one of "text", "base64", "submodule" and "delete", or else only a "mode"`, f.Path)
	case mode == object.ModeSymlink && (len(edit.Content) == 0 || slices.Contains(edit.Content, 0)):
		return edit, invalid("the symbolic link %.200q needs a path as its text", f.Path)
	}
	return edit, nil
}

func (c NewCommit) draft(r request) (d browse.Draft, err error) {
	switch {
	case strings.TrimSpace(string(c.Message)) == "":
		return d, invalid(`give a "message"`)
	case len(c.Files) == 0 || len(c.Files) > maxCommitFiles:
		return d, invalid(`give from 1 to %d "files"`, maxCommitFiles)
	}
	ids := []object.ID{c.Parent}
	for _, f := range c.Files {
		ids = append(ids, f.Submodule)
	}
	repo := *r.Repo
	repo.SettleFormat(object.FormatOf(ids...)) // as the push will
	d.Message, d.Format = string(c.Message), repo.ObjectFormat
	d.Author, err = c.author(r)
	d.Edits = make([]browse.Edit, len(c.Files))
	for i := 0; i < len(c.Files) && err == nil; i++ {
		d.Edits[i], err = c.Files[i].edit()
	}
	return d, cmp.Or(checkRefName(c.Ref), repo.CheckIDs(ids...), err)
}

func (c NewCommit) author(r request) (string, error) {
	name := cmp.Or(c.Author.Name, withoutBrackets(cmp.Or(r.Who.Person(), r.Who.Label, r.Who.Name)))
	date := cmp.Or(c.Author.Date, clock.Now().UTC())
	if withoutBrackets(name+c.Author.Email) != name+c.Author.Email || min(date.Year(), date.UTC().Year()) < 1970 {
		return "", invalid("an author's name and email cannot hold <, > or a line break, and the date cannot be before 1970")
	}
	return fmt.Sprintf("%s <%s> %d %s", name, c.Author.Email, date.Unix(), date.Format("-0700")), nil
}

var withoutBrackets = strings.NewReplacer("<", "", ">", "", "\n", "").Replace

// createCommit makes the pack that Git would, and pushes it. So every rule and check is the push's own.
func (s *server) createCommit(ctx context.Context, r request) (Committed, error) {
	var asked NewCommit
	if err := r.decode(&asked); err != nil {
		return Committed{}, err
	}
	draft, err := asked.draft(r)
	if _, queues := mergequeue.Target(asked.Ref); err == nil && queues && asked.Author.Date.IsZero() {
		if asked.Author.Date, err = s.firstDate(ctx, r, asked, draft); err == nil {
			draft.Author, err = asked.author(r)
		}
	}
	if err != nil {
		return Committed{}, err
	}
	var made browse.Made
	var old object.ID
	var queued *Committed
	objects := s.ObjectDB.NewReader(r.Repo)
	err = objects.Replan(ctx, maxReadAttempts, func(ctx context.Context) (err error) {
		if draft.Parent, old, err = asked.findParent(ctx, objects); err == nil {
			made, err = draft.Make(ctx)
		}
		if err == nil {
			queued, err = findQueued(ctx, r, objects, asked.Ref, made)
		}
		if err == nil && queued == nil {
			queued, err = asked.findLanded(ctx, objects, made)
		}
		return err
	}, nil)
	if err != nil {
		return Committed{}, cmp.Or(s.Gateway.Confirm(ctx, r.Call), explainRead(err))
	} else if queued != nil {
		return *queued, s.Gateway.Confirm(ctx, r.Call)
	}
	moved, err := s.Gateway.Push(ctx, r.Call, protocol.Update{Ref: asked.Ref, Old: old, New: made.ID}, made.Pack, asked.Options)
	problem, isProblem := errors.AsType[*gateway.Problem](err)
	if hasMoved := isProblem && problem.Status == http.StatusConflict; hasMoved || push.ReasonOf(err) == push.Exists {
		earlier, unfound := findEarlier(ctx, objects, asked.Ref, made)
		return earlier, cmp.Or(s.Gateway.Confirm(ctx, r.Call), ifMissing(unfound, err))
	}
	if err == nil && moved.Old == moved.New { // The queue has left it out, so made.ID may name nothing.
		earlier, _ := findEarlier(ctx, objects, moved.Ref, made) // The push has succeeded, whatever this finds.
		made.ID = cmp.Or(earlier.Commit, made.ID)
	}
	return Committed{made.ID, Update{moved.Ref, moved.Old, moved.New}}, err
}

// firstDate returns the date for every try of a request to a queue. A search for an earlier try would miss one that is under way.
// A try may come under a renewed credential, so that is no part of the request.
func (s *server) firstDate(ctx context.Context, r request, asked NewCommit, draft browse.Draft) (time.Time, error) {
	branch, _ := mergequeue.Target(asked.Ref)
	if !r.Who.MayChange(r.Repo.ID, cluster.QueuePrefix+strings.TrimPrefix(branch, branchPrefix)) {
		return time.Time{}, nil // The push refuses it.
	}
	if err := s.Gateway.Quotas.Account(r.Who).Take(quota.Bytes, dateBytes); err != nil {
		return time.Time{}, err
	}
	request := sha256.New()
	person, _, _ := strings.Cut(draft.Author, ">")
	squashes := slices.Contains(asked.Options, mergequeue.OptionSquash)
	fmt.Fprintf(request, "%t %q %s %x", squashes, person, asked.Parent, sha256.Sum256([]byte(draft.Message)))
	for _, e := range draft.Edits {
		fmt.Fprintf(request, " %q %t %o %s %t %x", e.Path, e.Delete, e.Mode, e.Commit, e.Content == nil, sha256.Sum256(e.Content))
	}
	q := checks.Queue{DB: s.ObjectDB.RefDB, Repo: r.Repo.ID, Branch: branch, Permit: s.Gateway.Permit(r.Call)}
	date := clock.Now().UTC()
	if squashes && !asked.Parent.IsZero() {
		objects := s.ObjectDB.NewReader(r.Repo)
		err := objects.Replan(ctx, maxReadAttempts, func(ctx context.Context) error {
			parent, isOn, err := findOnBranch(ctx, objects, asked.Parent, branch)
			if err == nil && !isOn {
				date = browse.SquashedDate(parent)
			}
			return err
		}, nil)
		if err = ifMissing(err, nil); err != nil { // What is missing is explained later.
			return date, explainRead(err)
		}
	}
	return q.FirstDate(ctx, request.Sum(nil), date)
}

// findOnBranch returns a commit, and whether a branch has it or the queue's copy of it.
func findOnBranch(ctx context.Context, objects *objectdb.Reader, id object.ID, branch string) (commit objectdb.Root, isOn bool, _ error) {
	commit, unread := browse.Root(ctx, objects, id)
	tip, err := browse.Commit(ctx, objects, branch)
	if err = cmp.Or(unread, err); err == nil {
		isOn, err = tip.Reaches(ctx, commit)
	}
	if err == nil && !isOn {
		_, isOn, err = tip.Line.Whole().FindLanded(ctx, id, tip)
	}
	return commit, isOn, err
}

// findParent also returns the tip that the ref must still have, which is zero if it is to be created.
func (c NewCommit) findParent(ctx context.Context, objects *objectdb.Reader) (parent objectdb.Root, old object.ID, _ error) {
	if c.Parent.IsZero() {
		return parent, old, nil
	}
	if _, queues := mergequeue.Target(c.Ref); !queues {
		switch record, err := objects.RefDB.Read(ctx, objects.Repo.ID, c.Ref); {
		case err != nil:
			return parent, old, err
		case record.Tip == c.Parent:
			parent, err = objects.TipRoot(ctx, record)
			return parent, c.Parent, c.checkParent(parent, err)
		case record.Exists():
			old = c.Parent
		}
	}
	parent, err := browse.Root(ctx, objects, c.Parent)
	return parent, old, c.checkParent(parent, err)
}

func (c NewCommit) checkParent(parent objectdb.Root, err error) error {
	if ifMissing(err, nil) == nil && parent.Type != object.TypeCommit {
		return unprocessable("the parent %s is no commit of this repository", c.Parent)
	}
	return err
}

// findEarlier answers a request that is sent again because its reply was lost. Its commit would have another date, and so
// another id.
func findEarlier(ctx context.Context, objects *objectdb.Reader, ref string, made browse.Made) (Committed, error) {
	tip, err := browse.Commit(ctx, objects, ref)
	if err != nil {
		return Committed{}, err
	}
	id, err := made.FindEarlier(ctx, tip)
	return Committed{id, Update{ref, tip.ID, tip.ID}}, err
}

// findLanded is findEarlier for a change to a queue, whose first date may have been forgotten. It returns nil if none has landed.
func (c NewCommit) findLanded(ctx context.Context, objects *objectdb.Reader, made browse.Made) (*Committed, error) {
	branch, queues := mergequeue.Target(c.Ref)
	if !queues {
		return nil, nil
	}
	earlier, err := findEarlier(ctx, objects, branch, made)
	if err != nil {
		return nil, ifMissing(err, nil)
	}
	return &earlier, nil
}

// findQueued is findEarlier for a change that waits for its checks. It returns nil if the caller has queued no such change.
func findQueued(ctx context.Context, r request, objects *objectdb.Reader, ref string, made browse.Made) (*Committed, error) {
	branch, queues := mergequeue.Target(ref)
	if !queues || len(r.Repo.RuleFor(branch).Checks) == 0 {
		return nil, nil
	}
	changes, err := (&checks.Queue{DB: objects.RefDB, Repo: r.Repo.ID, Branch: branch}).Read(ctx)
	for _, c := range changes {
		isOwn := c.Stage == checks.Waiting && c.Credential.Is(r.Who.Issue())
		if !isOwn || c.Tree != made.Tree {
			continue
		}
		var repeated object.ID
		commit, err := browse.Commit(ctx, objects, c.Ref)
		if err == nil {
			repeated, err = made.Repeats(ctx, commit)
		}
		if err = ifMissing(err, nil); !repeated.IsZero() || err != nil {
			return &Committed{c.Commit, Update{c.Ref, c.Commit, c.Commit}}, err
		}
	}
	return nil, err
}
