package fsck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zlib"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// maxHeldBlobBytes is the size beyond which a whole blob is hashed as it streams.
const maxHeldBlobBytes = 8 << 20

// smallObjectBytes is the size of the largest object that is verified with no count of its memory.
const smallObjectBytes = 128 << 10

// maxWorkBytes bounds the memory for all the larger ones that a check has in hand (I7).
var maxWorkBytes = budget.Push.MemoryBytes

// walker verifies the entries of one position.
type walker struct {
	reader *objectdb.Reader
	root   objectdb.Root
	// scope is what the root needs.
	scope  objectdb.Scope
	proofs *proofs
}

func (w walker) verify(ctx context.Context, e objectdb.Entry) error {
	if err := w.verifyEntry(ctx, e); err != nil {
		return fmt.Errorf("%s %s: %w", e.Type, e.ID, err)
	}
	return nil
}

func (w walker) verifyEntry(ctx context.Context, e objectdb.Entry) error {
	if indexed, found, err := e.Pack.FindEntry(ctx, e.ID); err != nil {
		return err
	} else if !found || indexed != e.Entry {
		return errors.New("the index does not lead to it")
	}
	isWholeBlob := e.Type == object.TypeBlob && e.Depth == 0
	if isWholeBlob && e.Size > maxHeldBlobBytes {
		return hashStream(ctx, e)
	}
	if e.Size > smallObjectBytes {
		release, err := holdOffCore(ctx, workBytes(e))
		if err != nil {
			return err
		}
		defer release()
	}
	stored, err := e.Pack.Bytes(ctx, e.Offset, e.End)
	if err != nil {
		return err
	}
	key := w.proofs.keyOf(e, stored)
	proven, known := w.proofs.get(key)
	if known {
		_, err = w.findBase(ctx, e, proven.base)
	} else if proven, err = w.prove(ctx, e); err == nil {
		w.proofs.add(key, proven)
	}
	if err != nil {
		return err
	}
	return w.follow(ctx, e, proven.links)
}

// workBytes is about the memory that it takes to verify an entry. A delta's base may be four times as large, and takes
// twice that to rebuild.
func workBytes(e objectdb.Entry) int64 {
	bytes := 2*(e.End-e.Offset) + e.Size
	if e.Depth > 0 {
		bytes += 8 * e.Size
	}
	return min(bytes, maxWorkBytes)
}

// prove rebuilds the content of this very entry, whatever is cached, and fails unless that is its object.
func (w walker) prove(ctx context.Context, e objectdb.Entry) (proof, error) {
	data, baseID, err := e.Inflate(ctx)
	if err != nil {
		return proof{}, err
	}
	from, err := w.findBase(ctx, e, baseID)
	var base objectdb.Object
	if err == nil && !baseID.IsZero() {
		if base, err = from.Glance(ctx); err == nil {
			data, err = packfile.ApplyDelta(base.Data, data)
		}
	}
	if err != nil {
		return proof{}, err
	}
	if id, err := e.ID.Format().Hash(e.Type, data); err != nil || id != e.ID || int64(len(data)) != e.Size {
		return proof{}, fmt.Errorf("its content has %d bytes and hashes to %s", len(data), id)
	}
	w.reader.Cache(e.ID, objectdb.Object{Type: e.Type, Data: data, Depth: e.Depth})
	links, err := linksOf(e.ID.Format(), e.Type, data, base.Data)
	return proof{baseID, links}, err
}

// findBase returns an entry's delta base, unless the id of that is zero, and fails if the root does not need it.
func (w walker) findBase(ctx context.Context, e objectdb.Entry, id object.ID) (from objectdb.Entry, err error) {
	if id.IsZero() != (e.Depth == 0) {
		return from, errors.New("the index is wrong about whether it is a delta")
	}
	if id.IsZero() {
		return from, nil
	}
	if from, err = e.FindBase(ctx, id); err != nil {
		return from, err
	}
	if from.Type != e.Type || !w.root.Needs.Includes(line.Mark{Line: from.Line.ID, Position: from.Position}) {
		err = w.find(ctx, id, e.Type) // another line may repeat it
	}
	return from, err
}

// linksOf returns what an object links to. What a tree shares with its base is verified with the base.
func linksOf(f object.Format, t object.Type, data, base []byte) (links []link, _ error) {
	switch t {
	case object.TypeCommit:
		commit, err := object.ParseCommit(data)
		return commitLinks(commit.Parents, commit.Tree), err
	case object.TypeTag:
		tag, err := object.ParseTag(data)
		return []link{{tag.Target, tag.Type}}, err
	case object.TypeTree:
		err := f.Added(data, [][]byte{base}, func(entry object.TreeEntry, _ []object.TreeEntry) error {
			if entry.Mode.Type() != object.TypeCommit { // a submodule
				links = append(links, link{entry.ID, entry.Mode.Type()})
			}
			return nil
		})
		return links, err
	default:
		return nil, nil
	}
}

func commitLinks(parents []object.ID, tree object.ID) (links []link) {
	for _, parent := range parents {
		links = append(links, link{parent, object.TypeCommit})
	}
	return append(links, link{tree, object.TypeTree})
}

// follow finds all that an entry links to.
func (w walker) follow(ctx context.Context, e objectdb.Entry, links []link) error {
	isRoot := e.Type == object.TypeCommit && e.ID == w.root.ID
	if isRoot && !slices.Equal(links, commitLinks(w.root.Parents, w.root.Tree)) {
		return errors.New("the index is wrong about its tree or its parents")
	}
	for _, to := range links {
		if err := w.find(ctx, to.id, to.kind); err != nil {
			return err
		}
	}
	return nil
}

func (w walker) find(ctx context.Context, id object.ID, t object.Type) error {
	e, found, err := w.scope.FindEntry(ctx, id)
	isThere := found && e.Type == t
	if err == nil && !isThere {
		err = fmt.Errorf("it needs %s %s, which is missing", t, id)
	}
	return err
}

func hashStream(ctx context.Context, e objectdb.Entry) error {
	start, err := e.Pack.Bytes(ctx, e.Offset, min(e.End, e.Offset+packfile.MaxHeaderBytes))
	if err != nil {
		return err
	}
	header, n, err := packfile.ParseHeader(e.ID.Format(), start)
	if err != nil {
		return err
	}
	stream, fill := io.Pipe()
	var copying panics.WaitGroup
	defer copying.Wait()
	defer stream.Close()
	copying.Go(func() {
		fill.CloseWithError(panics.Guard(func() error { return e.Pack.Copy(ctx, fill, e.Offset+int64(n), e.End) }))
	})

	var hasher object.Hasher
	hasher.Reset(e.ID.Format(), header.Type, header.Size)
	content, err := zlib.NewReader(stream)
	if err == nil {
		_, err = io.Copy(&hasher, content)
	}
	if id, _ := hasher.Sum(); err == nil && id != e.ID {
		err = fmt.Errorf("its content hashes to %s", id)
	}
	return err
}
