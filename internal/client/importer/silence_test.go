package importer

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

func TestAFetchFromASilentServerEnds(t *testing.T) {
	source, err := Create(t.Context(), t.TempDir(), object.SHA1)
	if err != nil {
		t.Fatal(err)
	}
	env := []string{"GIT_SSH_VARIANT=simple", "GIT_SSH_COMMAND=read nothing #"}
	if _, err := source.Talk(t.Context(), 200*time.Millisecond, env, "", "fetch", "old:app.git"); !errors.Is(err, ErrSilent) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAPackIsSentOnlyOnceItHasBegun(t *testing.T) {
	dir := t.TempDir()
	slowGit := "#!/bin/sh\nsleep 0.2\ntouch \"$0.began\"\necho PACK\n"
	if err := os.WriteFile(filepath.Join(dir, "git"), []byte(slowGit), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	err := (&Source{path: dir}).packRevisions(t.Context(), "", func(io.Reader) error {
		_, err := os.Stat(filepath.Join(dir, "git.began"))
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
