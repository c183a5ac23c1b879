package lfscopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
)

// loadBytes bounds what a Relay has on this machine at once, unless one file is larger.
const loadBytes = 1 << 30

// Relay copies files between Coppice and another server. Each direction returns the files that its sender lacks.
type Relay struct {
	Here importer.Target
	// URL is the other server's, and Env has the variables with which Git can talk to it.
	URL string
	Env []string
	// Dir takes the files on their way.
	Dir      string
	Progress *importer.Progress
	// Wary has In bring nothing, and fail with ErrUndecided for each file that Coppice lacks.
	Wary bool
}

// Failure ends a copy that has dealt with all but some files. Those are not known to be missing.
type Failure struct {
	Files map[lfs.Pointer]bool
	// Cause is the first that was met.
	Cause error
}

func (f *Failure) Error() string { return f.Cause.Error() }

func (f *Failure) add(cause error, files ...lfs.Pointer) {
	f.Cause = cmp.Or(f.Cause, cause)
	for _, file := range files {
		f.Files[file] = true
	}
}

// In brings those of some files that Coppice lacks.
func (r Relay) In(ctx context.Context, files []lfs.Pointer) (missing []lfs.Pointer, _ error) {
	lacking, _, err := findLacking(ctx, r.Here, files, r.Progress)
	if err != nil {
		return nil, err
	}
	if r.Wary && len(lacking) > 0 {
		failure := &Failure{Files: map[lfs.Pointer]bool{}}
		failure.add(ErrUndecided, lacking...)
		return nil, failure
	}
	return r.inLoads(ctx, lacking, func(l load) ([]lfs.Pointer, error) {
		if _, err := l.fetch(ctx, "there", r.Env, r.storages()...); err != nil {
			return nil, err
		}
		settled := slices.DeleteFunc(slices.Clone(l.files), func(file lfs.Pointer) bool { return l.failure.Files[file] })
		return upload(ctx, l.store, r.Here, settled, r.Progress)
	})
}

// Out sends some files to the other server.
func (r Relay) Out(ctx context.Context, files []lfs.Pointer) (missing []lfs.Pointer, _ error) {
	return r.inLoads(ctx, files, func(l load) ([]lfs.Pointer, error) { return r.send(ctx, l) })
}

// OutIfLacking is Out for files that the other server probably has. It downloads no load of which that server has all.
func (r Relay) OutIfLacking(ctx context.Context, files []lfs.Pointer) (missing []lfs.Pointer, _ error) {
	return r.inLoads(ctx, files, func(l load) ([]lfs.Pointer, error) {
		if r.wantsNone(ctx, l) {
			return nil, nil
		}
		return r.send(ctx, l)
	})
}

// wantsNone is for a load with no file at hand. Git-lfs then makes one batch request, and fails unless the other server has them all.
func (r Relay) wantsNone(ctx context.Context, l load) bool {
	return l.commit(ctx) == nil && r.push(ctx, l, "--all", "there", loadRef) == nil
}

func (r Relay) send(ctx context.Context, l load) (missing []lfs.Pointer, _ error) {
	env, err := r.envHere(ctx, l)
	if err != nil {
		return nil, err
	}
	missing, err = l.fetch(ctx, "here", env, nil)
	sent := slices.DeleteFunc(slices.Clone(l.files), l.store.lacks)
	if err != nil || len(sent) == 0 {
		return missing, err
	}
	args := []string{"--object-id", "there"}
	for _, file := range sent {
		args = append(args, file.OID)
	}
	if err := r.push(ctx, l, args...); err != nil {
		return missing, err
	}
	if err := os.RemoveAll(string(l.store)); err != nil {
		return missing, err
	}
	_, err = r.withLoad(ctx, load{files: sent, failure: l.failure}, func(empty load) ([]lfs.Pointer, error) { return nil, r.confirm(ctx, empty) })
	return missing, err
}

// confirm fails the files that the other server lacks after their upload, since git-lfs takes a 422 for advice, and succeeds.
// A folder, like some servers, wants every file that it is offered, and shows that it has one only by giving it.
func (r Relay) confirm(ctx context.Context, l load) error {
	if r.wantsNone(ctx, l) {
		return nil
	}
	refused, err := l.fetch(ctx, "there", r.Env, r.storages()...)
	for _, file := range refused {
		l.failure.add(fmt.Errorf("the other server did not keep the file %s", file.OID), file)
	}
	return err
}

// envHere names a nearer URL than the user's settings do, since nothing makes git-lfs drop a header that is set for the same one.
func (r Relay) envHere(ctx context.Context, l load) ([]string, error) {
	return r.Here.Env(ctx, l.Source, apiOf(r.Here)+"/objects", "lfs.url", apiOf(r.Here)) // The user may have set another lfs.url.
}

func (r Relay) push(ctx context.Context, l load, args ...string) error {
	urls, _ := l.Git(ctx, r.Env, "", "config", "--name-only", "--get-regexp", `^lfs\.(push)?url$`) // Git fails if there are none.
	if slices.Contains(urls, "lfs.pushurl") && !slices.Contains(urls, "lfs.url") {
		return errors.New("your Git's lfs.pushurl would send them where clones of the other server do not look; unset it")
	}
	for _, flags := range r.storages() {
		if _, err := l.Git(ctx, r.Env, "", slices.Concat(flags, []string{"lfs", "push"}, args)...); err != nil {
			return err
		}
	}
	return nil
}

// storages returns Git's flags for each place where the other server may keep files. Git-lfs applies the user's lfs.storage to
// a server that is a folder, though the folder's other users may have no such setting.
func (r Relay) storages() [][]string {
	if filepath.IsAbs(r.URL) || strings.HasPrefix(r.URL, "file://") {
		return [][]string{nil, {"-c", "lfs.storage=lfs"}}
	}
	return [][]string{nil}
}

// load is some files, and a temporary repository for them, which has the remotes "here" and "there".
type load struct {
	*importer.Source
	store store
	files []lfs.Pointer
	// failure is that of the whole copy.
	failure *Failure
}

func (r Relay) inLoads(ctx context.Context, files []lfs.Pointer, carry func(load) ([]lfs.Pointer, error)) (missing []lfs.Pointer, _ error) {
	failure := &Failure{Files: map[lfs.Pointer]bool{}}
	for len(files) > 0 {
		count, room := 1, loadBytes-files[0].Size
		for ; count < min(len(files), filesPerBatch) && files[count].Size <= room; count++ {
			room -= files[count].Size
		}
		lacked, err := r.withLoad(ctx, load{files: files[:count], failure: failure}, carry)
		if err != nil {
			failure.add(err, files[:count]...)
		}
		missing, files = append(missing, lacked...), files[count:]
	}
	if failure.Cause != nil {
		return missing, failure
	}
	return missing, nil
}

func (r Relay) withLoad(ctx context.Context, l load, carry func(load) ([]lfs.Pointer, error)) ([]lfs.Pointer, error) {
	if exec.CommandContext(ctx, "git", "lfs", "version").Run() != nil {
		return nil, cmp.Or(ctx.Err(), errors.New("git-lfs is not installed on this machine"))
	}
	dir, err := os.MkdirTemp(r.Dir, "coppice-lfs-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	repo, err := importer.Create(ctx, dir, object.SHA1) // It will hold only pointers.
	settings := map[string]string{
		"remote.here.url": r.Here.URL, "remote.there.url": r.URL,
		"lfs.storage": "lfs", "lfs.locksverify": "false", "lfs.allowincompletepush": "false",
	}
	for key, value := range settings {
		if err == nil {
			_, err = repo.Git(ctx, nil, "", "config", key, value)
		}
	}
	if err != nil {
		return nil, err
	}
	l.Source, l.store = repo, store(filepath.Join(dir, "lfs"))
	return carry(l)
}

// saidToBeMissing matches git-lfs's complaint that a server, or a folder, has no such file.
var saidToBeMissing = regexp.MustCompile(`\[([0-9a-f]{64})\].*\[(?:404|410|422)\]|missing object "?([0-9a-f]{64})`)

const loadRef = "refs/heads/load"

// commit gives loadRef a commit that has just the load's files, since git-lfs goes by commits.
func (l load) commit(ctx context.Context) error {
	var commit strings.Builder
	commit.WriteString("commit " + loadRef + "\ncommitter coppice <> 0 +0000\ndata 0\n")
	for i, file := range l.files {
		fmt.Fprintf(&commit, "M 100644 inline %d\ndata %d\n%s", i, len(file.Blob()), file.Blob())
	}
	_, err := l.Git(ctx, nil, commit.String(), "fast-import", "--quiet")
	return err
}

// fetch gets the files, and returns those that the remote lacks. No other failure passes for that.
func (l load) fetch(ctx context.Context, remote string, env []string, storages ...[]string) (missing []lfs.Pointer, _ error) {
	if err := l.commit(ctx); err != nil {
		return nil, err
	}
	failed := map[lfs.Pointer]error{}
	for _, flags := range storages {
		if slices.ContainsFunc(l.files, l.store.lacks) {
			_, failure := l.Git(ctx, env, "", append(flags, "lfs", "fetch", "--all", remote, loadRef)...)
			l.noteFailed(failed, cmp.Or(failure, errors.New("git lfs fetch left out a file")))
		}
	}
	for _, file := range l.files {
		switch {
		case !l.store.lacks(file):
		case failed[file] == nil:
			missing = append(missing, file)
		default:
			l.failure.add(failed[file], file)
		}
	}
	return missing, nil
}

// noteFailed gives a fetch's failure to each file that it does not call missing.
func (l load) noteFailed(failed map[lfs.Pointer]error, failure error) {
	lacked := map[string]bool{}
	for _, match := range saidToBeMissing.FindAllStringSubmatch(failure.Error(), -1) {
		lacked[match[1]+match[2]] = true
	}
	for _, file := range l.files {
		if !lacked[file.OID] {
			failed[file] = failure
		}
	}
}

// Describe names some files for people, on lines that are indented. rest says where to find those that it has no room for.
func Describe(files []lfs.Pointer, rest string) string {
	const maxNamed = 20
	var bytes uint64
	var ids strings.Builder
	for i, file := range files {
		bytes += uint64(file.Size)
		if i < maxNamed {
			ids.WriteString("\n    " + file.OID)
		}
	}
	if more := len(files) - maxNamed; more > 0 {
		fmt.Fprintf(&ids, "\n    and %d more, %s", more, rest)
	}
	return fmt.Sprintf("%s in Git LFS (%s):%s", english.Plural(len(files), "file", ""), humanize.IBytes(bytes), &ids)
}
