package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"

	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/stack"
	"coppice.dev/coppice/internal/support/timeouts"
)

// nextRelease is the release that this source leads up to.
const nextRelease = "v0.6.0"

// bytesPerHeapSample is eight times Go's, at which the heap's profile took 0.6% of a node's CPU.
const bytesPerHeapSample = 4 << 20

// version is set by the release build.
var version string

// Version names this build: by its release, or else by the next one and the commit, if Go recorded that.
func Version() string {
	var commit string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = fmt.Sprintf("+%.8s", setting.Value)
			}
		}
	}
	return cmp.Or(version, nextRelease+"-dev"+commit)
}

// SetUpProcess sets what is global: the timeouts and the log, and the threads and the collector unless the environment has.
func SetUpProcess(cfg *Config) {
	timeouts.SetRoundTrip(cfg.RoundTrip)
	stack.Reuse()
	cores.Oversubscribe()
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") {
		runtime.MemProfileRate = bytesPerHeapSample
	}

	options := &slog.HandlerOptions{Level: cfg.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if cfg.LogJSON {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	slog.SetDefault(slog.New(handler))

	shareMemory(cfg.CacheMemoryMiB << 20)
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		tuneCollector(cfg.CacheMemoryMiB << 20)
	}
}

// LockDir creates a folder, and keeps other processes out of it until the file is closed.
func LockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another process is using %s: %w", dir, err)
	}
	return file, nil
}
