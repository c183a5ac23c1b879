package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/durable"
)

// Target is a repository to drive, and the processes that serve it.
type Target struct {
	URLs      []*url.URL // of the same repository; each command picks one at random
	Token     string
	ReadToken string     // for the fetches that follow a push; Token if empty
	Key       ssh.Signer // for URLs of SSH

	PIDs    []int // whose CPU and memory to report
	Dirs    []string
	sshURLs []*url.URL // of the nodes in a Manifest
}

// Manifest is the part of the cluster.json of `coppice dev` that a benchmark needs.
type Manifest struct {
	Token string `json:"token"`
	Nodes []Node `json:"nodes"`
}

// Node is one server process in a Manifest.
type Node struct {
	URL string `json:"url"`
	SSH string `json:"ssh,omitempty"`
	PID int    `json:"pid"`
	Dir string `json:"dir"`
}

// Write replaces the file at path, so that a reader never sees half of it.
func (m Manifest) Write(path string) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}

// AddURL adds an address of the repository. A password in it becomes the token.
func (t *Target) AddURL(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || !slices.Contains([]string{"http", "https", "ssh"}, u.Scheme) {
		return errors.New("a repository's URL must look like http://USER:TOKEN@HOST:PORT/REPO.git")
	}
	if password, ok := u.User.Password(); ok {
		t.Token = password
	}
	t.URLs = append(t.URLs, u)
	return nil
}

// AddCluster adds every node in a cluster.json. The token there is used if there is no other.
func (t *Target) AddCluster(path, repo string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var m Manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	t.Token = cmp.Or(t.Token, m.Token)
	for _, n := range m.Nodes {
		t.PIDs, t.Dirs = append(t.PIDs, n.PID), append(t.Dirs, n.Dir)
		if n.SSH != "" {
			t.sshURLs = append(t.sshURLs, &url.URL{Scheme: "ssh", Host: n.SSH, Path: "/" + repo + ".git"})
		}
		if err := t.AddURL(strings.TrimSuffix(n.URL, "/") + "/" + repo + ".git"); err != nil {
			return err
		}
	}
	return nil
}

// API is for what only Coppice offers. It also returns the repository's name.
func (t *Target) API() (_ *api.Client, repo string, _ error) {
	u := t.URLs[0]
	named, err := cluster.ParseRepoURL(u.Path)
	return &api.Client{URL: u.Scheme + "://" + u.Host, Token: t.Token}, named.Repo, err
}
