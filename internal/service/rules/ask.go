package rules

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/signed"
)

const (
	// answerWithin bounds a push's wait for all its services.
	answerWithin = 5 * time.Second
	// maxQuestionBytes is about the most that a Question may say of commits and paths (I7).
	maxQuestionBytes = 4 << 20
	// askedCommitBytes and askedPathBytes are what each takes of that, besides its text.
	askedCommitBytes, askedPathBytes = 256, 4
)

// errLongQuestion ends the description of an update that a service cannot be shown whole. It is refused, since a part would hide the rest.
var errLongQuestion = fmt.Errorf("the push has over %d MiB of messages and paths, which is too much to show to the operator's service; "+
	"push fewer commits at a time", maxQuestionBytes>>20)

// Question is what the operator's service is sent.
type Question struct {
	Rule       string `json:"rule"`
	Repository string `json:"repository"`
	Ref        string `json:"ref"`
	// Queue says that After is to be merged into the ref by the merge queue.
	Queue      bool      `json:"queue"`
	Before     object.ID `json:"before"`
	After      object.ID `json:"after"`
	Credential string    `json:"credential"`
	User       string    `json:"user"`
	// Commits are those that neither the ref nor trunk has, parents first. Paths are all that they change, in order.
	Commits []AskedCommit `json:"commits"`
	Paths   []string      `json:"paths"`
	// Pack is what Git sent, if that was small. The objects cannot be fetched until the update is made.
	Pack []byte `json:"pack,omitempty"`
}

// written gives a zero Before the width of After.
func (q Question) written() any {
	before, _ := object.Ends(q.Before, q.After)
	return struct {
		Question
		Before string `json:"before"`
	}{q, before}
}

// AskedCommit is one commit of a Question.
type AskedCommit struct {
	ID        object.ID   `json:"id"`
	Parents   []object.ID `json:"parents"`
	Author    Person      `json:"author"`
	Committer Person      `json:"committer"`
	Message   string      `json:"message"`
}

// Person is whom a commit names.
type Person struct {
	Name  string `json:"name"`
	Email string `json:"email"`
}

func personOf(line []byte) Person {
	s := object.ParseSignature(line)
	return Person{s.Name, s.Email}
}

// Ask puts an update to the service of each rule in the set, side by side. Anything but a yes is a violation.
func (s Set) Ask(ctx context.Context, keys auth.Keys, q Question, u *Update) ([]Violation, error) {
	unfit := q.describe(ctx, u)
	if unfit != nil && !errors.Is(unfit, errLongQuestion) {
		return nil, unfit
	}
	waiting, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	found := make([]Violation, len(s))
	var asking panics.Group
	for i, rule := range s {
		if unfit != nil {
			found[i] = violationOf(rule, unfit.Error())
			continue
		}
		asking.Go(func() error {
			q := q
			q.Rule = rule.Name
			body, err := budget.Marshal(ctx, q.written())
			if err == nil {
				found[i] = ask(waiting, keys, rule, q, body)
			}
			return err
		})
	}
	err := cmp.Or(asking.Wait(), ctx.Err())
	return slices.DeleteFunc(found, func(v Violation) bool { return v.Rule == "" }), err
}

// describe fills in the commits and the paths.
func (q *Question) describe(ctx context.Context, u *Update) error {
	paths, room := map[string]bool{}, maxQuestionBytes
	take := func(bytes int) error {
		if room -= bytes; room < 0 {
			return errLongQuestion
		}
		return nil
	}
	addPaths := func(changes []change) (err error) {
		for i := 0; i < len(changes) && err == nil; i++ {
			if path := changes[i].path; !paths[path] {
				paths[path], err = true, take(askedPathBytes+len(path))
			}
		}
		return err
	}
	q.Commits = []AskedCommit{}
	for _, added := range u.Added {
		if added.Type != object.TypeCommit {
			continue
		}
		data, err := u.Objects.Hold(ctx, added.ID)
		if err != nil {
			return err
		}
		if err = take(askedCommitBytes + len(data)); err == nil {
			commit, _ := object.ParseCommit(data) // The push has.
			q.Commits = append(q.Commits, AskedCommit{
				added.ID, append([]object.ID{}, commit.Parents...), personOf(commit.Author), personOf(commit.Committer), string(messageOf(data)),
			})
		}
		budget.Release(ctx, len(data))
		if err == nil {
			err = diff(ctx, u.Objects, added.Tree, added.ParentTrees, addPaths)
		}
		if err != nil {
			return err
		}
	}
	if len(u.Before) > 0 {
		if err := diff(ctx, u.Objects, u.Tree, u.Before, addPaths); err != nil {
			return err
		}
	}
	q.Paths = slices.AppendSeq([]string{}, maps.Keys(paths))
	slices.Sort(q.Paths)
	return budget.Keep(ctx, maxQuestionBytes-room)
}

// ask returns the zero Violation for a yes. A status of 4xx is a no, and its text is shown to the pusher.
func ask(ctx context.Context, keys auth.Keys, rule *cluster.ContentRule, q Question, body []byte) Violation {
	undecided := func(why string) Violation {
		v := violationOf(rule, fmt.Sprintf("the operator's service %s, and commit %s cannot be taken without it; try again, or tell an administrator", why, q.After))
		v.Undecided, v.Commit = true, q.After
		return v
	}
	service, err := keys.OpenWebhook(rule.Ask)
	if err != nil {
		return undecided("has an address that is sealed with a secret which this node lacks")
	}
	status, answer, err := signed.Post(ctx, service.URL, service.Secret, http.Header{"X-Coppice-Event": {"rule"}}, body)
	isNo := status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
	switch {
	case err != nil:
		return undecided("did not answer")
	case status/100 == 2:
		return Violation{}
	case !isNo:
		return undecided(fmt.Sprint("answered with status ", status))
	}
	v := violationOf(rule, fmt.Sprintf("the operator's service refused commit %s, with status %d: %.500q", q.After, status, Redact(string(bytes.TrimSpace(answer)))))
	v.Commit = q.After
	return v
}

// FindUnshown returns a path that one of some new commits changes, and none of the pushed ones from which they are made, or "".
// A service is asked only about the pushed ones.
func FindUnshown(ctx context.Context, objects Objects, pushed, made []Added) (unshown string, err error) {
	changed := map[string]bool{}
	for i := 0; i < len(pushed) && err == nil; i++ {
		err = diff(ctx, objects, pushed[i].Tree, pushed[i].ParentTrees, func(changes []change) (err error) {
			for i := 0; i < len(changes) && err == nil; i++ {
				if path := changes[i].path; !changed[path] {
					changed[path], err = true, budget.Hold(ctx, changeBytes+len(path))
				}
			}
			return err
		})
	}
	for i := 0; i < len(made) && err == nil && unshown == ""; i++ {
		err = diff(ctx, objects, made[i].Tree, made[i].ParentTrees, func(changes []change) error {
			if at := slices.IndexFunc(changes, func(c change) bool { return !changed[c.path] }); at >= 0 {
				unshown = shown(changes[at].path)
			}
			return nil
		})
	}
	return unshown, err
}
