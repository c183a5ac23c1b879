package fsck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zlib"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/panics"
)

// maxHeldBlobBytes is the size beyond which a whole blob is hashed as it streams.
const maxHeldBlobBytes = 8 << 20

// walker verifies the entries of one position.
type walker struct {
	reader *objectdb.Reader
	root   objectdb.Root
	// scope is what the root needs.
	scope objectdb.Scope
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
	if e.Type == object.TypeBlob && e.Depth == 0 && e.Size > maxHeldBlobBytes {
		return hashStream(ctx, e)
	}
	data, base, err := w.rebuild(ctx, e)
	if err != nil {
		return err
	}
	if id, err := object.Hash(e.Type, data); err != nil || id != e.ID || int64(len(data)) != e.Size {
		return fmt.Errorf("its content has %d bytes and hashes to %s", len(data), id)
	}
	w.reader.Cache(e.ID, objectdb.Object{Type: e.Type, Data: data, Depth: e.Depth})
	return w.follow(ctx, e, data, base)
}

// rebuild returns the content of this very entry, whatever is cached, and that of its base if any.
func (w walker) rebuild(ctx context.Context, e objectdb.Entry) (data, base []byte, err error) {
	data, baseID, err := e.Inflate(ctx)
	switch {
	case err != nil:
		return nil, nil, err
	case baseID.IsZero() != (e.Depth == 0):
		return nil, nil, errors.New("the index is wrong about whether it is a delta")
	case baseID.IsZero():
		return data, nil, nil
	}
	from, err := e.FindBase(ctx, baseID)
	if err != nil {
		return nil, nil, err
	}
	if from.Type != e.Type || !w.root.Needs.Includes(line.Mark{Line: from.Line.ID, Position: from.Position}) {
		if err := w.find(ctx, baseID, e.Type); err != nil { // another line may repeat it
			return nil, nil, err
		}
	}
	o, err := from.Object(ctx)
	if err == nil {
		data, err = packfile.ApplyDelta(o.Data, data)
	}
	return data, o.Data, err
}

// follow finds what an object links to. What a tree shares with its base is verified with the base.
func (w walker) follow(ctx context.Context, e objectdb.Entry, data, base []byte) error {
	switch e.Type {
	case object.TypeCommit:
		commit, err := object.ParseCommit(data)
		if err != nil {
			return err
		}
		if e.ID == w.root.ID && (commit.Tree != w.root.Tree || !slices.Equal(commit.Parents, w.root.Parents)) {
			return errors.New("the index is wrong about its tree or its parents")
		}
		for _, parent := range commit.Parents {
			if err := w.find(ctx, parent, object.TypeCommit); err != nil {
				return err
			}
		}
		return w.find(ctx, commit.Tree, object.TypeTree)
	case object.TypeTag:
		tag, err := object.ParseTag(data)
		if err != nil {
			return err
		}
		return w.find(ctx, tag.Target, tag.Type)
	case object.TypeTree:
		return object.Added(data, [][]byte{base}, func(entry object.TreeEntry, _ []object.TreeEntry) error {
			if entry.Mode.Type() == object.TypeCommit {
				return nil // a submodule
			}
			return w.find(ctx, entry.ID, entry.Mode.Type())
		})
	default:
		return nil
	}
}

func (w walker) find(ctx context.Context, id object.ID, t object.Type) error {
	e, found, err := w.scope.FindEntry(ctx, id)
	if err == nil && (!found || e.Type != t) {
		err = fmt.Errorf("it needs %s %s, which is missing", t, id)
	}
	return err
}

func hashStream(ctx context.Context, e objectdb.Entry) error {
	start, err := e.Pack.Bytes(ctx, e.Offset, min(e.End, e.Offset+packfile.MaxHeaderBytes))
	if err != nil {
		return err
	}
	header, n, err := packfile.ParseHeader(start)
	if err != nil {
		return err
	}
	stream, fill := io.Pipe()
	var copying sync.WaitGroup
	defer copying.Wait()
	defer stream.Close()
	copying.Go(func() {
		fill.CloseWithError(panics.Guard(func() error { return e.Pack.Copy(ctx, fill, e.Offset+int64(n), e.End) }))
	})

	var hasher object.Hasher
	hasher.Reset(header.Type, header.Size)
	content, err := zlib.NewReader(stream)
	if err == nil {
		_, err = io.Copy(&hasher, content)
	}
	if id, _ := hasher.Sum(); err == nil && id != e.ID {
		err = fmt.Errorf("its content hashes to %s", id)
	}
	return err
}
