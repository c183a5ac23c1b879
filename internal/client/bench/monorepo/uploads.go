package monorepo

import (
	"context"
	"fmt"
	"strconv"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/git/object"
)

// namesakes is how many others clone later commits under a shared user name.
const namesakes = 16

// upload is a one-file push to a new branch from a stale clone. The cases differ in who cloned.
type upload struct {
	name        string
	cloneAccess string // of a token that is used for the clone alone, if there is one
	sharedName  bool
	negotiate   bool
	coppiceOnly bool // as stock Git would do the same as in another case
}

func uploads(kind cloneKind, behind int) (scenarios []scenario) {
	for _, u := range []upload{
		{name: "the token that cloned"},
		{name: "a renewed token", cloneAccess: "--write", coppiceOnly: true},
		{name: "a read token cloned", cloneAccess: "--read", coppiceOnly: true},
		{name: "a shared user name", sharedName: true, coppiceOnly: true},
		{name: "renewed, push.negotiate", cloneAccess: "--write", negotiate: true},
	} {
		scenarios = append(scenarios, scenario{
			name: fmt.Sprintf("%s push, %d behind, %s", kind.name, behind, u.name), behind: behind, coppiceOnly: u.coppiceOnly,
			prepare: func(ctx context.Context, a *agent) error { return u.prepare(ctx, a, kind) },
			play:    u.play,
		})
	}
	return scenarios
}

// prepare has the server see a clone by this agent. To spare the disk, all uploads share one real clone of each kind.
func (u upload) prepare(ctx context.Context, a *agent, kind cloneKind) (err error) {
	cloner := *a
	if u.cloneAccess != "" {
		if cloner.token, err = a.server.newToken(ctx, u.cloneAccess); err != nil {
			return err
		}
	}
	if shared, ok := a.server.staleClones[kind]; ok {
		a.work = shared
		return cloner.pretendToClone(kind)
	}
	cloner.dir += "-kept"
	if a.work, err = cloner.clone(ctx, kind); err == nil {
		a.server.staleClones[kind] = a.work
	}
	return err
}

func (u upload) play(ctx context.Context, a *agent) error {
	for i := 0; u.sharedName && i < namesakes; i++ {
		if err := a.server.advanceTrunk(ctx); err != nil {
			return err
		}
		if err := a.pretendToClone(shallowTreeless); err != nil {
			return err
		}
	}
	commit, err := a.work.commit(ctx, a.base, "Add a file", newFile(a.user))
	if err != nil {
		return err
	}
	branch := "agents/" + a.user
	push := []string{"push", "--quiet", a.url(), commit + ":refs/heads/" + branch}
	a.work.env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=push.negotiate", "GIT_CONFIG_VALUE_0=" + strconv.FormatBool(u.negotiate)}
	a.measure("", 1, func() error { return a.work.run(ctx, push...) }, func() error { return a.checkPushed(branch, commit) })
	// If the branch were listed, the next push from this clone would rest on it.
	return a.server.stage.run(ctx, "push", "--quiet", a.url(), ":refs/heads/"+branch)
}

// checkPushed has the server send a pushed commit back.
func (a *agent) checkPushed(branch, commit string) error {
	base, err := object.ParseID(a.base)
	if err != nil {
		return err
	}
	got, err := a.ask(remote.Fetch{Branch: branch, Haves: []object.ID{base}})
	if err == nil && got != commit {
		err = fmt.Errorf("%s is at %s, not %s", branch, got, commit)
	}
	return err
}
