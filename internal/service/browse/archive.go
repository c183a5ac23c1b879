package browse

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// maxArchivedFiles ends the archive of a tree that names its folders many times over.
	maxArchivedFiles = 1 << 22
	// archivedFileBytes is the work of beginning a file.
	archivedFileBytes = 8 << 10
	// maxLinkBytes is the longest target that a symbolic link can have on Linux.
	maxLinkBytes = 4096
	// maxPrefixBytes is the length of the longest path there.
	maxPrefixBytes = 4096
	// A zip ends with a directory, for which it keeps zippedFileBytes and the name of each member.
	zippedFileBytes = 256
	// writerBytes is the memory of a compressor and its buffers.
	writerBytes = 1 << 20
)

// Format is a kind of archive, as "git archive --format" names it.
type Format string

// The formats.
const (
	Tar     Format = "tar"
	Tarball Format = "tar.gz"
	Zip     Format = "zip"
)

// member is a file of an archive. The name of a folder ends in a slash.
type member struct {
	name    string
	mode    fs.FileMode
	size    int64
	content io.Reader
}

var archivedModes = map[object.Mode]fs.FileMode{
	object.ModeFile: 0o664, object.ModeExecutable: 0o775, object.ModeSymlink: fs.ModeSymlink | 0o777,
	object.ModeTree: fs.ModeDir | 0o775, object.ModeSubmodule: fs.ModeDir | 0o775,
}

// Archive is "git archive --format=FORMAT --prefix=PREFIX COMMIT PATHS". It obeys the attributes export-ignore and eol.
type Archive struct {
	Format Format
	Prefix string
	// Paths, if any, are the only files and folders to include. They are no patterns.
	Paths []string
}

// Write leaves the archive unfinished if it fails, so that no reader takes that for a whole one.
func (a Archive) Write(ctx context.Context, w io.Writer, r *objectdb.Reader, commit objectdb.Root) error {
	if len(a.Prefix) > maxPrefixBytes {
		return refuse("a prefix can have at most %d bytes", maxPrefixBytes)
	}
	tree, err := TreeOf(ctx, commit)
	if err != nil {
		return err
	}
	endLease := r.LeaseIfSlow(ctx)
	defer endLease()
	x := exporter{Tree: tree, attributes: tree.attributes()}
	for _, name := range a.Paths {
		f, err := tree.Lookup(ctx, path.Clean("/"+name))
		if errors.Is(err, ErrNotFound) {
			return refuse("the commit has no path %.200q", name)
		} else if err != nil {
			return err
		}
		x.only = append(x.only, f.Path)
	}
	if err := budget.Count(ctx, writerBytes); err != nil {
		return err
	}
	add, finish := startArchive(ctx, w, a.Format, commit)
	if strings.HasSuffix(a.Prefix, "/") {
		if err := add(member{a.Prefix, archivedModes[object.ModeTree], 0, bytes.NewReader(nil)}); err != nil {
			return err
		}
	}
	err = tree.walk(ctx, tree.Top(), func(f File) error {
		m, err := x.export(ctx, f)
		if err != nil {
			return err
		}
		m.name = a.Prefix + m.name
		return add(m)
	})
	if err != nil {
		return err
	}
	return finish()
}

type exporter struct {
	Tree
	attributes *merge.Attributes
	only       []string
	memory     budget.Room
	files      int
}

// selects reports whether a path is at, above or below one that was asked for.
func (x *exporter) selects(path string) bool {
	holds := func(folder, file string) bool { return folder == "" || strings.HasPrefix(file+"/", folder+"/") }
	return x.only == nil || slices.ContainsFunc(x.only, func(asked string) bool { return holds(asked, path) || holds(path, asked) })
}

// export fails with fs.SkipDir for what is to be left out.
func (x *exporter) export(ctx context.Context, f File) (member, error) {
	m := member{name: f.Path, mode: archivedModes[f.Mode], content: bytes.NewReader(nil)}
	if m.mode.IsDir() {
		m.name += "/"
	}
	x.files++
	ignored, err := x.attributes.IgnoresExport(ctx, m.name)
	switch err = cmp.Or(err, budget.Work(ctx, archivedFileBytes)); {
	case err != nil:
		return m, err
	case x.files > maxArchivedFiles:
		return m, refuse("an archive can have at most %d files", maxArchivedFiles)
	case ignored || !x.selects(f.Path):
		return m, fs.SkipDir
	case m.mode.IsDir():
		return m, nil
	}
	blob, err := x.Blob(ctx, f.ID)
	if err != nil {
		return m, err
	}
	convert, err := x.attributes.LineEndings(ctx, f.Path)
	switch isLink := f.Mode.IsSymlink(); {
	case err != nil:
	case isLink && blob.Size > maxLinkBytes:
		err = refuse("the symbolic link %.200q is too long for an archive", f.Path)
	case isLink || convert == nil:
		m.size = blob.Size
		m.content, err = blob.open(ctx, &x.memory)
	default:
		var data []byte
		if err = x.memory.Fit(ctx, 3*blob.Size); err == nil {
			data, err = blob.load(ctx, &x.memory)
		}
		data = convert(data)
		m.size, m.content = int64(len(data)), metered{ctx, bytes.NewReader(data)}
	}
	return m, err
}

// startArchive records the commit's id where Git does, and gives every file its date.
func startArchive(ctx context.Context, w io.Writer, format Format, commit objectdb.Root) (add func(member) error, finish func() error) {
	date, buffer := time.Unix(commit.Time, 0).UTC(), make([]byte, 32<<10)
	switch format {
	case Tarball:
		compressed := gzip.NewWriter(w)
		add, finishTar := startArchive(ctx, compressed, Tar, commit)
		return add, func() error { return cmp.Or(finishTar(), compressed.Close()) }
	case Zip:
		out := zip.NewWriter(w)
		_ = out.SetComment(commit.ID.String()) // It is not too long.
		return func(m member) error {
			if err := budget.Keep(ctx, zippedFileBytes+len(m.name)); err != nil {
				return err
			}
			header := &zip.FileHeader{Name: m.name, Modified: date, Method: zip.Deflate}
			header.SetMode(m.mode &^ 0o022)
			file, err := out.CreateHeader(header)
			if err == nil {
				_, err = io.CopyBuffer(file, m.content, buffer)
			}
			return err
		}, out.Close
	}
	out := tar.NewWriter(w)
	_ = out.WriteHeader(&tar.Header{ // Its next call reports a failure.
		Typeflag: tar.TypeXGlobalHeader, Name: "pax_global_header", PAXRecords: map[string]string{"comment": commit.ID.String()},
	})
	return func(m member) error {
		header := &tar.Header{Name: m.name, Mode: int64(m.mode.Perm()), Size: m.size, ModTime: date, Uname: "root", Gname: "root"}
		if m.mode&fs.ModeSymlink != 0 {
			target, err := io.ReadAll(m.content)
			if err != nil {
				return err
			}
			header.Typeflag, header.Linkname, header.Size = tar.TypeSymlink, string(target), 0
		}
		err := out.WriteHeader(header)
		if err == nil {
			_, err = io.CopyBuffer(out, m.content, buffer)
		}
		return err
	}, out.Close
}
