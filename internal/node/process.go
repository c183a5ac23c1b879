package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
)

const (
	// ballastBytes are allocated and never touched. They cost no memory, and keep the collector from
	// running many times a second while the real heap is small.
	ballastBytes = 64 << 20
	// heapPercent of the machine's memory is where the collector starts to work harder. The rest is
	// for the databases, which are mapped, and the kernel's cache.
	heapPercent = 70
)

var ballast []byte

// version is set by the release build.
var version string

// Version names this build.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); version == "" && ok && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return cmp.Or(version, "development")
}

// SetUpProcess sets what is global: the log, and the collector unless the environment has.
func SetUpProcess(cfg *Config) {
	options := &slog.HandlerOptions{Level: cfg.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if cfg.LogJSON {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	slog.SetDefault(slog.New(handler))

	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, ballastBytes)
		if memory := memoryBytes(); memory > 0 {
			debug.SetMemoryLimit(memory/100*heapPercent + int64(len(ballast)))
		}
	}
}

// memoryBytes returns the smaller of the machine's memory and the container's, or zero if unknown.
func memoryBytes() int64 {
	var kib int64
	text, _ := os.ReadFile("/proc/meminfo")
	if _, err := fmt.Sscanf(string(text), "MemTotal: %d kB", &kib); err != nil {
		return 0
	}
	memory := kib << 10
	own, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(strings.TrimSpace(string(own)), "0::")
	for _, path := range []string{group + "/memory.max", "/memory.max", "/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile("/sys/fs/cgroup" + path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			memory = min(memory, limit)
		}
	}
	return memory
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
