package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/transfer"
)

// A format covers all that a backup stores, the formats of packs and of the ref log included. A partial backup has one of its own,
// since an earlier release would take it for whole, and prune the last copy of what it leaves out. So has one with rules on content,
// which an earlier release would restore without them, or with SHA-256.
const (
	wholeFormat   = 1
	partialFormat = 2
	rulesFormat   = 3
	format        = rulesFormat
)

const (
	backupsDir   = "backups/"
	partialDir   = "partial/"
	condemnedDir = "condemned/"
	dataDir      = "data/"
)

// The parts of a backup, and their entries.
const (
	partRefs        = "refs"        // savedRef, in order of name
	partLines       = "lines"       // savedLine
	partLog         = "log"         // logPiece
	partLandings    = "landings"    // transfer.Landing
	partNotes       = "notes"       // transfer.Note
	partLFS         = "lfs"         // savedFile, in order of id
	partCredentials = "credentials" // JSON
)

var knownParts = []string{partRefs, partLines, partLog, partLandings, partNotes, partLFS, partCredentials}

// Summary describes a backup.
type Summary struct {
	// ID begins with a number, which is above that of every backup in its store that had read anything when this one began.
	ID    string    `json:"id"`
	Repo  string    `json:"repo"`
	Began time.Time `json:"began"`
	Refs  int64     `json:"refs"`
	// Bytes is the size of the history, and of the files in Git LFS.
	Bytes       int64 `json:"bytes"`
	Credentials int   `json:"credentials"`
	LFSFiles    int64 `json:"lfs_files,omitempty"`
	// LeftOut has the refs, the ids of the files in Git LFS, and the pieces of the ref log that the cluster had lost, in order.
	LeftOut []string `json:"left_out,omitempty"`
}

type manifest struct {
	Summary
	Origin   string              `json:"origin"`
	Settings json.RawMessage     `json:"settings"`
	Parts    map[string][]string `json:"parts"`
	// Table is a page of all the other files.
	Table file `json:"table"`
	// Checkpoint is the number under which the repository was asked to remember it. It is zero if release 0.3 wrote it, which
	// may have kept slices of a future that was undone.
	Checkpoint int `json:"checkpoint,omitempty"`
	// isCutShort says that its entries have only the start of each id (widen.go).
	isCutShort bool
}

// rememberedBy reports whether a repository vouches that nothing has been undone of what was read for the manifest.
func (m *manifest) rememberedBy(repo transfer.Description) bool {
	return !repo.Doubts(m.ID) || m.Checkpoint > 0 && repo.Checkpoints.Of(m.ID) >= m.Checkpoint
}

// envelope is a manifest as it is stored.
type envelope struct {
	Format   int             `json:"format"`
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

type file struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// Used is how many of its bytes the backup needs.
	Used int64 `json:"used,omitempty"`
}

type span struct {
	File   string `cbor:"file"`
	Offset int64  `cbor:"offset"`
	Size   int64  `cbor:"size"`
	Sum    uint32 `cbor:"sum"`
}

type savedSlice struct {
	transfer.Slice
	Spans []span `cbor:"spans"`
}

// savedRef has no Slices if its line is shared. That is then a savedLine, which may be longer.
type savedRef struct {
	transfer.Ref
	Slices []savedSlice `cbor:"slices,omitempty"`
}

type savedLine struct {
	transfer.Line
	Slices []savedSlice `cbor:"slices"`
}

type logPiece struct {
	ID    string `cbor:"id,omitempty"`
	Spans []span `cbor:"spans"`
}

func sizeOf(saved []savedSlice) (bytes int64) {
	for _, slice := range saved {
		bytes += slice.Size
	}
	return bytes
}

// DamageError reports a file of a backup that is not as it was written.
type DamageError struct{ File, Problem string }

func (e *DamageError) Error() string { return "the backup is damaged: " + e.File + " " + e.Problem }

func errMismatch(name string) error { return &DamageError{name, "does not match its checksum"} }
func errMissing(name string) error  { return &DamageError{name, "is missing"} }

// unreadError reports a file that the store did not give out. That may be rot, or only an outage.
type unreadError struct {
	file  string
	cause error
}

func (e *unreadError) Error() string { return e.file + " cannot be read: " + e.cause.Error() }
func (e *unreadError) Unwrap() error { return e.cause }

func isDamage(err error) bool {
	_, is := errors.AsType[*DamageError](err)
	return is
}

var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil)
	manifestName    = regexp.MustCompile(`^[a-z]+/(\d{6}-[a-z2-7]{8})\.json$`)
	// randomName also matches what a folder's unfinished write leaves.
	randomName = regexp.MustCompile(`^[a-z]+/[a-z2-7]{26}(\.\d+\.tmp)?$`)
)

// newName returns one that no file has had.
func newName(dir string) string { return dir + strings.ToLower(rand.Text()) }

func digest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func manifestPath(dir, id string) string { return dir + id + ".json" }

// listManifests returns the ids in a folder, oldest first.
func listManifests(ctx context.Context, store Store, dir string) (ids []string, _ error) {
	names, err := store.List(ctx, dir)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if match := manifestName.FindStringSubmatch(name); match != nil {
			ids = append(ids, match[1])
		}
	}
	return ids, err
}

// numberOf takes an id that has matched manifestName.
func numberOf(id string) (number int) {
	_, _ = fmt.Sscanf(id, "%d", &number)
	return number
}

// nextID returns an id that sorts after some others.
func nextID(others []string) string {
	var last int
	if len(others) > 0 {
		last = numberOf(slices.Max(others))
	}
	return fmt.Sprintf("%06d-%.8s", last+1, newName(""))
}

func (m *manifest) write(ctx context.Context, store Store, dir string) error {
	body, err := json.Marshal(m)
	stored := envelope{wholeFormat, digest(body), body}
	if len(m.LeftOut) > 0 {
		stored.Format = partialFormat
	}
	if repo := decodeSettings(m.Settings); len(repo.ContentRules) > 0 || repo.ObjectFormat != object.SHA1 {
		stored.Format = rulesFormat
	}
	if err == nil {
		body, err = json.Marshal(stored)
	}
	if err != nil {
		return err
	}
	return store.Put(ctx, manifestPath(dir, m.ID), body)
}

func readManifest(ctx context.Context, store Store, name string) (m manifest, _ error) {
	data, err := get(ctx, store, name, 0, whole)
	if err != nil {
		return m, err
	}
	var stored envelope
	err = json.Unmarshal(data, &stored)
	if stored.Format > format {
		return m, fmt.Errorf("%s has format %d and this program reads up to %d: upgrade it", name, stored.Format, format)
	}
	again, _ := json.Marshal(stored)
	sound := stored.Format > 0 && digest(stored.Manifest) == stored.SHA256
	if err != nil || !sound || !bytes.Equal(again, data) {
		return m, errMismatch(name)
	}
	if err := json.Unmarshal(stored.Manifest, &m); err != nil {
		return m, err
	}
	m.isCutShort = stored.Format < rulesFormat && decodeSettings(m.Settings).ObjectFormat != object.SHA1
	return m, nil
}

// get is Store.Get for a file that must exist.
func get(ctx context.Context, store Store, name string, offset, size int64) ([]byte, error) {
	data, err := store.Get(ctx, name, offset, size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errMissing(name)
	} else if err != nil {
		return nil, &unreadError{name, err}
	}
	return data, nil
}

func (f file) read(ctx context.Context, store Store) ([]byte, error) {
	data, err := get(ctx, store, f.Name, 0, whole)
	if err == nil && digest(data) != f.SHA256 {
		return nil, errMismatch(f.Name)
	}
	return data, err
}

func encodePage[T any](entries []T) []byte {
	return compressor.EncodeAll(transfer.Encode(entries), nil)
}

func readPage[T any](ctx context.Context, store Store, f file) (entries []T, _ error) {
	data, err := f.read(ctx, store)
	if err != nil {
		return nil, err
	}
	if data, err = decompressor.DecodeAll(data, nil); err == nil {
		err = transfer.Decode(data, &entries)
	}
	if err != nil {
		return nil, &DamageError{f.Name, "cannot be decoded: " + err.Error()}
	}
	return entries, nil
}

// snapshot is a backup or a checkpoint that is open for reading.
type snapshot struct {
	manifest
	store Store
	files map[string]file
	// wholeIDs is filled when it is first needed, if the ids were cut short.
	wholeIDs map[object.ID]object.ID
}

func open(ctx context.Context, store Store, dir, id string) (*snapshot, error) {
	m, err := readManifest(ctx, store, manifestPath(dir, id))
	if err != nil {
		return nil, err
	}
	table, err := readPage[file](ctx, store, m.Table)
	s := &snapshot{manifest: m, store: store, files: map[string]file{m.Table.Name: m.Table}}
	for _, f := range table {
		s.files[f.Name] = f
	}
	return s, err
}

// entries yields those of a part, and holds one page at a time.
func entries[T any](ctx context.Context, s *snapshot, part string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for entry, err := range storedEntries[T](ctx, s, part) {
			if err == nil {
				err = s.widen(ctx, &entry)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

func storedEntries[T any](ctx context.Context, s *snapshot, part string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, name := range s.Parts[part] {
			page, err := readPage[T](ctx, s.store, s.files[name])
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, entry := range page {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// checkPresent fails unless a listing has each of some files, at its size.
func checkPresent(files map[string]file, listed map[string]int64) error {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if size, present := listed[name]; !present {
			return errMissing(name)
		} else if size != files[name].Size {
			return &DamageError{name, fmt.Sprintf("has %d bytes, and should have %d", size, files[name].Size)}
		}
	}
	return nil
}
