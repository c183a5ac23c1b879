package devcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// ClockEnv returns the environment variable that sets a process's wall clock off by so much. It works
// in the binary that Binary builds, and reaches every time.Now there, so no code can forget to obey it.
func ClockEnv(offset time.Duration) string { return "COPPICE_TEST_CLOCK_OFFSET=" + offset.String() }

const clockOffsetSource = `package time

import "syscall"

var testOffsetSeconds int64

func init() {
	text, _ := syscall.Getenv("COPPICE_TEST_CLOCK_OFFSET")
	offset, _ := ParseDuration(text)
	testOffsetSeconds = int64(offset / Second)
}
`

// writeClockOverlay writes, in dir, a build overlay that makes package time obey ClockEnv.
func writeClockOverlay(dir string) (path string, _ error) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("finding GOROOT: %w", err)
	}
	pkg := filepath.Join(strings.TrimSpace(string(goroot)), "src", "time")
	source, err := os.ReadFile(filepath.Join(pkg, "time.go"))
	if err != nil {
		return "", err
	}
	const now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if !bytes.Contains(source, []byte(now)) {
		return "", errors.New("time.Now has changed in this version of Go; adapt writeClockOverlay")
	}
	replace := map[string]string{}
	for name, text := range map[string][]byte{
		"time.go":   bytes.Replace(source, []byte(now), []byte(now+"\tsec += testOffsetSeconds\n"), 1),
		"offset.go": []byte(clockOffsetSource),
	} {
		replace[filepath.Join(pkg, name)] = filepath.Join(dir, name+".overlay")
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name+".overlay"), text, 0o644))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // These are strings.
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o644))
}
