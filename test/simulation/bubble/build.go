package bubble

import (
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
)

// An Edit replaces some text in one source file, for one build. The file on disk is not touched.
type Edit struct {
	// Package is an import path. Old must occur once in File.
	Package, File, Old, New string
}

// added has a file to add to each of some packages, by the package's last name.
//
//go:embed testdata/*.go
var added embed.FS

const self = "coppice.dev/coppice/test/simulation/bubble"

var addedTo = []string{"runtime", "time", "net", "syscall", self}

func after(pkg, file, old, more string) Edit { return Edit{pkg, file, old, old + "\n" + more} }

const (
	syscallHook = "if err, done := simSyscall(trap); done { return 0, 0, err }"
	results     = " uintptr) (r1, r2 uintptr, err Errno) {"
)

// goEdits are all that is changed in Go's own source. A new release of Go may need them moved, and Build then says which.
var goEdits = []Edit{
	// Time passes while a goroutine waits for a mutex, whose holder may be waiting for the network or the disk.
	after("runtime", "runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"),

	// Each goroutine is of a process, and is held when it wakes in one that is stopped.
	after("runtime", "runtime2.go", "\tbubble  *synctestBubble", "process *SimProcess"),
	after("runtime", "proc.go", "\t\tnewg.bubble = callergp.bubble", "newg.process = callergp.process"),
	after("runtime", "proc.go", "\tgp.bubble = nil", "gp.process = nil"),
	// A call may be preempted, which the collector's workers must not be as they wake. They are of no process, so they make none.
	after("runtime", "proc.go", "\tmcall(park_m)", "if gp.process != nil { simWoken(gp, reason) }"),
	{"time", "sleep.go", "goFunc, f, nil)", "goFunc, simInOwnProcess(f), nil)"},

	// No socket is opened.
	after("net", "dial.go", "address string) (Conn, error) {\n\tctx, cancel := d.dialCtx(ctx)\n\tdefer cancel()",
		"if SimDial != nil { return SimDial(ctx, address) }"),
	after("net", "dial.go", "Listen(ctx context.Context, network, address string) (Listener, error) {",
		"if SimListen != nil { return SimListen(address) }"),

	// No sync reaches the disk, not even that of a file whose every write is synced.
	after("syscall", "syscall_linux.go", "func Syscall(trap, a1, a2, a3"+results, syscallHook),
	after("syscall", "syscall_linux.go", "func Syscall6(trap, a1, a2, a3, a4, a5, a6"+results, syscallHook),
	after("os", "file_unix.go", "type file struct {", "simSynced bool"),
	{"os", "file.go", "\tf, err := openFileNolog(name, flag, perm)", `
	synced := syscall.SimSync != nil && flag&O_SYNC != 0
	if synced { flag &^= O_SYNC }
	f, err := openFileNolog(name, flag, perm)
	if err == nil { f.simSynced = synced }`},
	{"os", "file.go", "\t\tm, e := f.pwrite(b, off)", "m, e := f.pwrite(b, off)\nif f.simSynced { syscall.SimSync() }"},
}

// Build compiles the tests of the package in the working folder against the patched Go, with some further edits, and
// returns the program, which is in dir. It has the race detector if the caller has.
func Build(dir string, edits ...Edit) (program string, err error) {
	overlay, err := writeOverlay(dir, slices.Concat(goEdits, edits))
	if err != nil {
		return "", err
	}
	program = filepath.Join(dir, "simulation.test")
	_, err = goCommand("test", "-c", "-vet=off", "-overlay", overlay, fmt.Sprint("-race=", hasRaceDetector()), "-o", program, ".")
	return program, err
}

// writeOverlay writes the changed files into dir, and returns the file that tells the go command of them.
func writeOverlay(dir string, edits []Edit) (string, error) {
	sources, err := changedSources(edits)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings always can be.
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}

// changedSources returns the text of each file that is added or edited, by its path.
func changedSources(edits []Edit) (map[string]string, error) {
	packages := slices.Clone(addedTo)
	for _, e := range edits {
		packages = append(packages, e.Package)
	}
	folders, err := foldersOf(packages)
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	for _, pkg := range addedTo {
		source, err := added.ReadFile("testdata/" + filepath.Base(pkg) + ".go")
		if err != nil {
			return nil, err
		}
		sources[filepath.Join(folders[pkg], "simulated.go")] = string(source)
	}
	for _, e := range edits {
		path := filepath.Join(folders[e.Package], e.File)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(source)
		}
		if n := strings.Count(sources[path], e.Old); n != 1 {
			return nil, fmt.Errorf("%s has changed, so move the simulation's edit of it: %q is there %d times", path, e.Old, n)
		}
		sources[path] = strings.Replace(sources[path], e.Old, e.New, 1)
	}
	return sources, nil
}

func foldersOf(packages []string) (map[string]string, error) {
	out, err := goCommand(append([]string{"list", "-find", "-f", "{{.ImportPath}} {{.Dir}}"}, packages...)...)
	folders := map[string]string{}
	for line := range strings.Lines(out) {
		pkg, folder, _ := strings.Cut(strings.TrimSpace(line), " ")
		folders[pkg] = folder
	}
	return folders, err
}

func goCommand(args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return string(out), nil
}

func hasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
