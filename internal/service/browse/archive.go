package browse

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"compress/flate"
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"coppice.dev/coppice/internal/git/charset"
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

// Archive is "git archive --format=FORMAT --prefix=PREFIX COMMIT PATHS".
type Archive struct {
	Format Format
	Prefix string
	// Level, if not nil, is that of the compression, from 0 to 9.
	Level *int
	// Folder, if not nil, asks for COMMIT:FOLDER. As in Git, that archive knows nothing of the commit.
	Folder *string
	// Paths are pathspecs.
	Paths []string
	// Date, unless it is zero, is that of every file.
	Date time.Time
	// FillsKeywords obeys the attributes ident and export-subst, as well as the others. IgnoresAttributes obeys none.
	FillsKeywords, IgnoresAttributes bool
	// Listed yields the refs that export-subst may name. FillsKeywords needs it.
	Listed RefLister
	// Tell, if not nil, is given the name of each member.
	Tell func(name string) error
}

// Write leaves the archive unfinished if it fails, so that no reader takes that for a whole one.
func (a Archive) Write(ctx context.Context, w io.Writer, r *objectdb.Reader, commit objectdb.Root) error {
	if len(a.Prefix) > maxPrefixBytes {
		return refuse("a prefix can have at most %d bytes", maxPrefixBytes)
	}
	tree, err := a.tree(ctx, commit)
	if err != nil {
		return err
	}
	ctx, endLease := r.LeaseIfSlow(ctx)
	defer endLease()
	x := exporter{Archive: a, Tree: tree, attributes: tree.attributes(), keywords: substituter{reader: r, commit: commit, listed: a.Listed}}
	if a.IgnoresAttributes {
		x.attributes = Tree{}.attributes()
	}
	if x.only, err = tree.pathspecs(ctx, a.Paths); err != nil {
		return err
	}
	if err := budget.Count(ctx, writerBytes); err != nil {
		return err
	}
	comment, date := commit.ID.String(), time.Unix(commit.Time, 0)
	if a.Folder != nil {
		comment, date = "", time.Now().Truncate(time.Second)
	}
	a.Date = cmp.Or(a.Date, date).UTC()
	var finish func() error
	x.write, finish = startArchive(ctx, w, a, comment)
	if err := x.exportAll(ctx); err != nil {
		return err
	}
	return finish()
}

func (a Archive) tree(ctx context.Context, commit objectdb.Root) (Tree, error) {
	tree, err := TreeOf(ctx, commit)
	if err != nil || a.Folder == nil {
		return tree, err
	}
	folder, err := tree.Lookup(ctx, *a.Folder)
	if isOther := err == nil && folder.Mode != object.ModeTree; isOther || errors.Is(err, ErrNotFound) {
		err = refuse("the commit has no folder %.200q", *a.Folder)
	}
	return Tree{folder.ID, tree.Scope}, err
}

type exporter struct {
	Archive
	Tree
	attributes *merge.Attributes
	keywords   substituter
	only       []pathspec
	write      func(member) error
	// unwritten are the folders above the file at hand in which none has been chosen yet. Git leaves those out.
	unwritten []string
	// memory has a file's content, and filled that with its keywords filled in.
	memory, filled budget.Room
	files          int
}

func (x *exporter) add(m member) error {
	if x.Tell != nil {
		if err := x.Tell(m.name); err != nil {
			return err
		}
	}
	return x.write(m)
}

func (x *exporter) addFolder(name string) error {
	return x.add(member{x.Prefix + name, archivedModes[object.ModeTree], 0, bytes.NewReader(nil)})
}

func (x *exporter) exportAll(ctx context.Context) error {
	if strings.HasSuffix(x.Prefix, "/") {
		if err := x.addFolder(""); err != nil {
			return err
		}
	}
	return x.walk(ctx, x.Top(), func(f File) error { return x.export(ctx, f) })
}

// export fails with fs.SkipDir for what is to be left out.
func (x *exporter) export(ctx context.Context, f File) error {
	name := f.Path
	if archivedModes[f.Mode].IsDir() {
		name += "/"
	}
	x.files++
	if x.files > maxArchivedFiles {
		return refuse("an archive can have at most %d files", maxArchivedFiles)
	}
	if chosen, err := selects(ctx, x.only, f); !chosen {
		return cmp.Or(err, fs.SkipDir)
	}
	ignored, err := x.attributes.IgnoresExport(ctx, name)
	if err := cmp.Or(err, budget.Work(ctx, archivedFileBytes)); err != nil {
		return err
	}
	for last := len(x.unwritten) - 1; last >= 0 && !strings.HasPrefix(name, x.unwritten[last]); last-- {
		x.unwritten = x.unwritten[:last]
	}
	for ; f.Mode != object.ModeTree && len(x.unwritten) > 0; x.unwritten = x.unwritten[1:] {
		if err := x.addFolder(x.unwritten[0]); err != nil {
			return err
		}
	}
	switch {
	case ignored:
		return fs.SkipDir
	case f.Mode == object.ModeTree:
		x.unwritten = append(x.unwritten, name)
		return nil
	case f.Mode == object.ModeSubmodule:
		return x.addFolder(name)
	}
	content, size, err := x.content(ctx, f)
	if err != nil {
		return err
	}
	return x.add(member{x.Prefix + name, archivedModes[f.Mode], size, content})
}

func (x *exporter) content(ctx context.Context, f File) (_ io.Reader, size int64, _ error) {
	blob, err := x.Blob(ctx, f.ID)
	if err != nil {
		return nil, 0, err
	}
	c, err := x.attributes.Conversion(ctx, f.Path)
	if !x.FillsKeywords {
		c.Ident, c.Subst = false, false
	}
	switch isLink := f.Mode.IsSymlink(); {
	case err != nil:
		return nil, 0, err
	case isLink && blob.Size > maxLinkBytes:
		return nil, 0, refuse("the symbolic link %.200q is too long for an archive", f.Path)
	case isLink || c == merge.Conversion{}:
		content, err := blob.open(ctx, &x.memory)
		return content, blob.Size, err
	}
	data, err := blob.load(ctx, &x.memory)
	if err == nil {
		data, err = x.convert(ctx, f, c, data)
	}
	return metered{ctx, bytes.NewReader(data)}, int64(len(data)), err
}

// convert takes Git's steps in Git's order. It fails where it cannot, since a wrong file is worse than no archive.
func (x *exporter) convert(ctx context.Context, f File, c merge.Conversion, data []byte) ([]byte, error) {
	copies := 2
	if c.Encoding != "" {
		copies += charset.MemoryRatio
	}
	if err := x.memory.Fit(ctx, int64(len(data)+copies*c.MostBytes(data))); err != nil {
		return nil, err
	}
	data = c.Apply(f.ID, data)
	if c.Encoding != "" {
		encode := charset.Encoder(c.Encoding)
		if encode == nil {
			return nil, refuse("%.200q has the working-tree-encoding %.100q, which is not known here", f.Path, c.Encoding)
		}
		var isSure bool
		if data, isSure = encode(data); !isSure {
			return nil, refuse("%.200q has a character that cannot be written in %.100q here; make this archive in a clone", f.Path, c.Encoding)
		}
	}
	if c.Subst && x.Folder == nil {
		return x.keywords.apply(ctx, f.Path, data, &x.filled)
	}
	return data, nil
}

// startArchive puts any comment where Git records the commit's id.
func startArchive(ctx context.Context, w io.Writer, a Archive, comment string) (add func(member) error, finish func() error) {
	level, buffer := *cmp.Or(a.Level, new(gzip.DefaultCompression)), make([]byte, 32<<10)
	switch a.Format {
	case Tarball:
		compressed, _ := gzip.NewWriterLevel(w, level) // The level is valid.
		a.Format = Tar
		add, finishTar := startArchive(ctx, compressed, a, comment)
		return add, func() error { return cmp.Or(finishTar(), compressed.Close()) }
	case Zip:
		out := zip.NewWriter(w)
		_ = out.SetComment(comment)                // It is not too long.
		deflater, _ := flate.NewWriter(nil, level) // The level is valid.
		out.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) {
			deflater.Reset(w)
			return deflater, nil
		})
		return func(m member) error {
			if err := budget.Keep(ctx, zippedFileBytes+len(m.name)); err != nil {
				return err
			}
			header := &zip.FileHeader{Name: m.name, Modified: a.Date, Method: zip.Deflate}
			if level == 0 {
				header.Method = zip.Store
			}
			header.SetMode(m.mode &^ 0o022)
			file, err := out.CreateHeader(header)
			if err == nil {
				_, err = io.CopyBuffer(file, m.content, buffer)
			}
			return err
		}, out.Close
	}
	out := tar.NewWriter(w)
	if comment != "" {
		_ = out.WriteHeader(&tar.Header{ // Its next call reports a failure.
			Typeflag: tar.TypeXGlobalHeader, Name: "pax_global_header", PAXRecords: map[string]string{"comment": comment},
		})
	}
	return func(m member) error {
		header := &tar.Header{Name: m.name, Mode: int64(m.mode.Perm()), Size: m.size, ModTime: a.Date, Uname: "root", Gname: "root"}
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
