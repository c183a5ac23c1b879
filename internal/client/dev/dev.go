// Package dev runs a whole cluster on one machine, as real node processes.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/node"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	demoRepo = "demo"
	// slowStart is how long the nodes may take before the user is told where to look.
	slowStart = 30 * time.Second
)

// manifest is cluster.json.
type manifest struct {
	Token string     `json:"token"`
	Nodes []*process `json:"nodes"`
}

// Run starts the nodes, tells the user how to use them, and stops them when ctx ends. It does not
// restart a node that dies.
func Run(ctx context.Context, o Options, out io.Writer) (err error) {
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	lock, err := node.LockDir(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := filepath.Join(o.Dir, "cluster.json")
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	m := &manifest{}
	defer m.stop()
	if err := m.start(o); err != nil {
		return err
	}
	deaths := m.watch()
	slow := time.AfterFunc(slowStart, func() { fmt.Fprintf(out, "Still starting. The logs are %s/n*.log\n", o.Dir) })
	err = m.prepare(ctx, o.Settings, deaths)
	slow.Stop()
	if err == nil {
		err = writeJSON(path, m)
	}
	if err == nil {
		m.greet(out, o.Dir)
	}
	for err == nil && ctx.Err() == nil {
		select {
		case p := <-deaths:
			if ctx.Err() == nil {
				fmt.Fprintf(out, "%s has stopped (%v). Its command is in %s\n", p.Name, p.cmd.ProcessState, path)
			}
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (m *manifest) start(o Options) error {
	l, err := loadLayout(o)
	if err != nil {
		return err
	}
	secret, err := loadSecret(o.Dir)
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	m.Token = auth.FirstToken(secret)
	for i := range l.Nodes {
		p := l.node(o, binary, i)
		if err := p.start(l.Nodes); err != nil {
			return err
		}
		m.Nodes = append(m.Nodes, p)
	}
	return nil
}

// watch yields each node when it exits.
func (m *manifest) watch() <-chan *process {
	deaths := make(chan *process, len(m.Nodes))
	for _, p := range m.Nodes {
		go func() {
			<-p.exited
			deaths <- p
		}()
	}
	return deaths
}

// prepare waits until pushes can be served, and fails if a node dies first. It does without a node that
// exits with success, as one does that has been removed from the cluster.
func (m *manifest) prepare(ctx context.Context, settings map[string]string, deaths <-chan *process) error {
	for {
		dead, err := m.tryPrepare(ctx, settings, deaths)
		if dead == nil {
			return err
		}
		if !dead.cmd.ProcessState.Success() || len(m.Nodes) == 1 {
			return dead.obituary()
		}
		m.Nodes = slices.DeleteFunc(m.Nodes, func(p *process) bool { return p == dead })
	}
}

func (m *manifest) tryPrepare(ctx context.Context, settings map[string]string, deaths <-chan *process) (*process, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go resumeGroups(ctx, slices.Clone(m.Nodes), m.Token)
	done := make(chan error, 1)
	go func() {
		var err error
		for _, p := range m.Nodes {
			err = cmp.Or(err, p.awaitReady(ctx))
		}
		done <- cmp.Or(err, m.furnish(ctx, settings))
	}()
	select {
	case err := <-done:
		return nil, err
	case p := <-deaths:
		cancel()
		<-done //nolint:errcheck // It was cancelled, and must only stop reading the list of nodes.
		return p, nil
	}
}

// furnish applies the settings, and creates the repository to try things on.
func (m *manifest) furnish(ctx context.Context, settings map[string]string) error {
	client := &api.Client{URL: m.Nodes[0].URL, Token: m.Token}
	for name, value := range settings {
		if err := insist(ctx, client, http.MethodPut, "/settings/"+name, api.NewValue{Value: value}); err != nil {
			return fmt.Errorf("setting %s: %w", name, err)
		}
	}
	err := insist(ctx, client, http.MethodPost, "/repos", api.Repo{Name: demoRepo})
	refusal, ok := errors.AsType[*api.Error](err)
	existsAlready := ok && refusal.Status == http.StatusConflict
	if err == nil || existsAlready {
		return nil
	}
	return fmt.Errorf("creating the repository %s: %w", demoRepo, err)
}

// insist repeats a call until it is carried out or refused. Just after the start, a busy machine may be slow, shed the
// call, or change a leader.
func insist(ctx context.Context, client *api.Client, method, path string, in any) error {
	const tries, pause = 30, time.Second
	for try := 1; ; try++ {
		err := client.Do(ctx, method, path, in, &struct{}{})
		problem, answered := errors.AsType[*api.Error](err)
		refused := answered && problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests
		if err == nil || refused || try == tries || !wait.For(ctx, pause) {
			return err
		}
	}
}

func (m *manifest) greet(out io.Writer, dir string) {
	url := m.Nodes[0].URL
	fmt.Fprintf(out, `Coppice is running. Nodes: %d. Their data and logs are in %s

    git clone %s/%s.git

To administer it:

    export COPPICE_URL=%s COPPICE_TOKEN=%s
    coppice status

Press Ctrl-C to stop it.
`, len(m.Nodes), dir, strings.Replace(url, "://", "://me:"+m.Token+"@", 1), demoRepo, url, m.Token)
}

func (m *manifest) stop() {
	var stopping sync.WaitGroup
	for _, p := range m.Nodes {
		stopping.Go(p.stop)
	}
	stopping.Wait()
}
