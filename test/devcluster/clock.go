package devcluster

import (
	"fmt"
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

// addClockOffset makes package time obey ClockEnv.
func addClockOffset(files overlay) error {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("finding GOROOT: %w", err)
	}
	pkg := filepath.Join(strings.TrimSpace(string(goroot)), "src", "time")
	files[filepath.Join(pkg, "offset.go")] = clockOffsetSource
	const now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	return files.replace(filepath.Join(pkg, "time.go"), now, now+"\tsec += testOffsetSeconds\n")
}
