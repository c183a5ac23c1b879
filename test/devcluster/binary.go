package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
)

// Binary returns the path of the coppice binary under test, which is built on first use.
// COPPICE_BINARY names another, such as a release or a build with a planted bug.
func Binary() (string, error) { return binary() }

var binary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("COPPICE_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	return build("test", nil)
})

func moduleRoot() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(module))), nil
}

// DetectsRaces reports whether the test, and so its nodes, run with the race detector.
func DetectsRaces() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// build links coppice in a folder of bin. An edit may replace more files than those of the clock.
func build(folder string, edit func(root string, files overlay) error) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir, race := filepath.Join(root, "bin", folder), "-race=false"
	if DetectsRaces() {
		dir, race = filepath.Join(root, "bin", folder+"-race"), "-race"
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Packages are tested in parallel. The first links the binary, and the rest find it up to date.
	file, err := lock(filepath.Join(dir, "lock"), 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	files := overlay{}
	if err = addClockOffset(files); err == nil && edit != nil {
		err = edit(root, files)
	}
	if err != nil {
		return "", err
	}
	index, err := files.write(dir)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "coppice")
	cmd := exec.Command("go", "build", "-C", root, race, "-overlay", index, "-o", path, "./cmd/coppice")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building coppice: %w\n%s", err, out)
	}
	return path, nil
}

// overlay maps the paths of source files to the text that a build sees in their place.
type overlay map[string]string

// replace edits a file, which must contain the old text.
func (o overlay) replace(path, old, replacement string) error {
	if _, ok := o[path]; !ok {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		o[path] = string(text)
	}
	if !strings.Contains(o[path], old) {
		return fmt.Errorf("%s no longer contains %q; adapt test/devcluster", path, old)
	}
	o[path] = strings.ReplaceAll(o[path], old, replacement)
	return nil
}

// write puts the files in dir, and returns the argument for go build -overlay.
func (o overlay) write(dir string) (index string, err error) {
	replace := map[string]string{}
	for path, text := range o {
		replace[path] = filepath.Join(dir, filepath.Base(filepath.Dir(path))+"-"+filepath.Base(path)+".overlay")
		err = errors.Join(err, os.WriteFile(replace[path], []byte(text), 0o644))
	}
	listing, _ := json.Marshal(map[string]any{"Replace": replace}) // These are strings.
	index = filepath.Join(dir, "overlay.json")
	return index, errors.Join(err, os.WriteFile(index, listing, 0o644))
}
