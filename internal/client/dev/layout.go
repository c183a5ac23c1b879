package dev

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/support/durable"
)

const (
	defaultPort = 7400
	// Each kind of port takes a band of maxNodes, from the cluster's first port: HTTP, peers, then SSH.
	maxNodes = 300
)

// Options is what was asked for. A zero means as last time, or else the default.
type Options struct {
	Nodes, Replicas, Port int
	Dir                   string
	// NodeFlags are added to every node's command.
	NodeFlags []string
	// Settings become the cluster's, by name, even if it was founded with others.
	Settings map[string]string
}

// layout is what must not be forgotten between runs. It and the secret are kept beside the nodes'
// folders, so that a node can lose its own.
type layout struct {
	Nodes    int `json:"nodes"`
	Replicas int `json:"replicas"`
	Port     int `json:"port"`
	// PeerPort stays when Port changes, since a node keeps its address for life.
	PeerPort int `json:"peer_port"`
}

func loadLayout(o Options) (layout, error) {
	var last layout
	path := filepath.Join(o.Dir, "layout.json")
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return layout{}, fmt.Errorf("reading %s: %w", path, err)
	}
	l := layout{Replicas: cmp.Or(o.Replicas, last.Replicas), Port: cmp.Or(o.Port, last.Port, defaultPort)}
	l.Nodes = cmp.Or(o.Nodes, last.Nodes, max(l.Replicas, 3))
	l.PeerPort = cmp.Or(last.PeerPort, l.Port+maxNodes)
	if l.Replicas == 0 {
		l.Replicas = 3
		if l.Nodes < 3 {
			l.Replicas = 1
		}
	}
	changesReplicas := last.Replicas != 0 && l.Replicas != last.Replicas
	// Three nodes that were started together would have three replicas.
	growsWithOneCopy := last.Replicas == 1 && last.Nodes < 3 && l.Nodes >= 3
	switch {
	case !slices.Contains([]int{1, 3, 5}, l.Replicas):
		return l, errors.New("--replicas must be 1, 3 or 5")
	case l.Nodes < l.Replicas || l.Nodes > maxNodes:
		return l, fmt.Errorf("--nodes must be from %d, the number of replicas, to %d", l.Replicas, maxNodes)
	case l.Port < 1 || l.Port+999 > 65535:
		return l, errors.New("--port must be from 1 to 64536")
	case l.Nodes < last.Nodes || changesReplicas:
		return l, fmt.Errorf("the cluster in %s has %d nodes and %d replicas; it can gain nodes, and for anything "+
			"else use another --dir", o.Dir, last.Nodes, last.Replicas)
	case growsWithOneCopy && o.Replicas == 0:
		return l, fmt.Errorf("the cluster in %s keeps one copy of everything, however many nodes it gains; to accept that add "+
			"--replicas 1, and for three copies use another --dir", o.Dir)
	}
	return l, writeJSON(path, l)
}

func loadSecret(dir string) (string, error) {
	text, err := os.ReadFile(secretPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(rand.Text() + rand.Text() + "\n")
		err = durable.WriteFile(secretPath(dir), text)
	}
	return strings.TrimSpace(string(text)), err
}

func secretPath(dir string) string { return filepath.Join(dir, "secret") }

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// node describes the node with index i.
func (l layout) node(o Options, binary string, i int) *process {
	var founders []string
	for founder := range l.Replicas {
		founders = append(founders, loopback(l.PeerPort+founder))
	}
	name := fmt.Sprintf("n%d", i+1)
	p := &process{Name: name, URL: "http://" + loopback(l.Port+i), Dir: filepath.Join(o.Dir, name)}
	p.SSH = loopback(l.Port + 2*maxNodes + i)
	p.Zone = fmt.Sprintf("z%d", i%l.Replicas+1)
	p.Command = append([]string{
		binary, "node", "--name", name, "--zone", p.Zone, "--dir", p.Dir,
		"--http", loopback(l.Port + i), "--listen", loopback(l.PeerPort + i),
		"--ssh", p.SSH,
		"--peers", strings.Join(founders, ","), "--expect", fmt.Sprint(l.Nodes), "--secret-file", secretPath(o.Dir),
	}, o.NodeFlags...)
	if l.Replicas == 1 && (o.Replicas == 1 || l.Nodes > 1) { // Two nodes can have no more.
		p.Command = append(p.Command, "--allow-one-replica")
	}
	return p
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'))
}
