package bench

import (
	"fmt"
	"net/http"
	"net/http/cgi"
	"os/exec"
	"path/filepath"
)

// Stock makes the bare repository dir/demo.git, and returns a handler that serves it with stock
// `git http-backend` to callers that hold the token. It is the yardstick, so it does the work that
// Coppice does: it checks every object and fsyncs before it answers. It never collects garbage.
func Stock(dir, token string) (http.Handler, error) {
	git, err := exec.LookPath("git")
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	repo := filepath.Join(dir, "demo.git")
	for _, args := range [][]string{
		{"init", "--quiet", "--bare", "--initial-branch=main", repo},
		{"-C", repo, "config", "http.receivePack", "true"},
		{"-C", repo, "config", "receive.fsckObjects", "true"},
		{"-C", repo, "config", "core.fsync", "committed,reference"},
		{"-C", repo, "config", "receive.autogc", "false"},
		{"-C", repo, "config", "uploadpack.allowFilter", "true"},
	} {
		if out, err := exec.Command(git, args...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("git %v: %w: %s", args, err, out)
		}
	}
	backend := &cgi.Handler{
		Path: git, Args: []string{"http-backend"}, Dir: dir,
		Env: []string{"GIT_PROJECT_ROOT=" + dir, "GIT_HTTP_EXPORT_ALL=1"},
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != token {
			w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		r.TransferEncoding = nil // package cgi refuses chunked bodies, but the backend reads to the end
		backend.ServeHTTP(w, r)
	}), nil
}
