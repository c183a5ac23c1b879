package checkout

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// A clone gives up its place among the short requests once it has waited shortWait for another to build. After
	// longWait it builds as well, so that no clone depends on another's getting anywhere.
	shortWait, longWait = 50 * time.Millisecond, 10 * time.Second

	// rowsPerAppend bounds how long one write to the files keeps others waiting.
	rowsPerAppend = 1024
)

// A level opens batchTrees at a time, and the source is asked for up to batchObjects. Large batches share the
// blocks of the indexes. But a pack has neighbouring folders side by side, so a batch that spans the whole tree
// would touch all of the pack for a few entries of each block.
var batchTrees, batchObjects = limit.Of(1024, 3), limit.Of(32<<10, 4)

// Object is a tree or blob, with an entry that holds it whole unless it is of over MaxObjectBytes.
type Object struct {
	ID    object.ID
	Size  int64
	Entry []byte
}

// Source is where the objects are that the cache lacks.
type Source interface {
	// Encode passes all of some objects to keep, a few at a time, and perhaps from several goroutines.
	Encode(ctx context.Context, ids []object.ID, keep func([]Object) error) error
	// Load returns a tree, whose length the caller releases from the budget.
	Load(ctx context.Context, id object.ID) ([]byte, error)
	// Long is called when the work turns out to take a while.
	Long(ctx context.Context) error
	// Keep is called before memory is taken that lasts as long as the Checkout.
	Keep(ctx context.Context, bytes int) error
}

// builder adds the rows of one kind that some trees lack. It goes a level at a time, in batches, and never
// looks below a tree that has its row. What it has added stays if it fails, so the next goes on from there.
type builder struct {
	*Checkout
	source Source
	kind   kind
	buffer []byte
}

// level is trees at one depth.
type level struct {
	todo []object.ID
	// open are waiting for the rows of their subtrees, and take heldBytes of the budget.
	open      []folder
	heldBytes int
}

// folder is a tree and its children. Objects are the tree itself or its blobs, depending on the kind.
type folder struct {
	id                object.ID
	objects, subtrees []object.ID
}

func (b *builder) build(ctx context.Context, trees []object.ID) error {
	if !slices.ContainsFunc(trees, func(id object.ID) bool { return b.lacks(b.kind, id) }) {
		return nil
	}
	unlock, err := b.lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	stack := []level{{todo: trees}}
	defer func() {
		for _, l := range stack {
			budget.Release(ctx, l.heldBytes)
		}
	}()
	for len(stack) > 0 {
		top := &stack[len(stack)-1]
		if err := b.link(ctx, top); err != nil {
			return err
		}
		batch := b.nextBatch(b.kind, &top.todo, batchTrees)
		if len(batch) == 0 {
			stack = stack[:len(stack)-1]
			continue
		}
		subtrees, err := b.open(ctx, top, batch)
		if err != nil {
			return err
		}
		stack = append(stack, level{todo: subtrees})
	}
	return nil
}

func (b *builder) lock(ctx context.Context) (unlock func(), err error) {
	value, _ := b.cache.building.LoadOrStore(rowKey{kind: b.kind, repo: b.repo}, make(chan struct{}, 1))
	lock := value.(chan struct{})
	for _, timeout := range [...]time.Duration{shortWait, longWait} {
		select {
		case lock <- struct{}{}:
			return func() { <-lock }, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(timeout):
		}
		if err := b.source.Long(ctx); err != nil {
			return nil, err
		}
	}
	return func() {}, nil
}

func (b *builder) lacks(k kind, id object.ID) bool {
	_, found := b.find(rowKey{k, b.repo, id})
	return !found
}

// nextBatch takes ids from todo until it has a batch that lack their rows, each once.
func (b *builder) nextBatch(k kind, todo *[]object.ID, size int) (batch []object.ID) {
	taken := map[object.ID]bool{}
	for ; len(*todo) > 0 && len(batch) < size; *todo = (*todo)[1:] {
		if id := (*todo)[0]; b.lacks(k, id) && !taken[id] {
			batch, taken[id] = append(batch, id), true
		}
	}
	return batch
}

// open reads a batch of trees, adds the objects that their rows will name, and returns their subtrees.
func (b *builder) open(ctx context.Context, l *level, batch []object.ID) (subtrees []object.ID, _ error) {
	if err := b.addObjects(ctx, batch); err != nil {
		return nil, err
	}
	var objects []object.ID
	for _, id := range batch {
		f, err := b.read(ctx, id)
		if err != nil {
			return nil, err
		}
		const folderBytes = 80
		bytes := folderBytes + 2*object.IDBytes*(len(f.objects)+len(f.subtrees))
		if err := budget.Hold(ctx, bytes); err != nil {
			return nil, err
		}
		l.open, l.heldBytes = append(l.open, f), l.heldBytes+bytes
		objects, subtrees = append(objects, f.objects...), append(subtrees, f.subtrees...)
	}
	return subtrees, b.addObjects(ctx, objects)
}

func (b *builder) read(ctx context.Context, id object.ID) (folder, error) {
	tree, err := b.load(ctx, id)
	if err != nil {
		return folder{}, err
	}
	defer budget.Release(ctx, len(tree))
	f := folder{id: id}
	if b.kind == kindStructure {
		f.objects = []object.ID{id}
	}
	err = object.Added(tree, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
		if t := e.Mode.Type(); t == object.TypeTree {
			f.subtrees = append(f.subtrees, e.ID)
		} else if t == object.TypeBlob && b.kind == kindFiles {
			f.objects = append(f.objects, e.ID)
		}
		return nil
	})
	return f, err
}

// load returns a tree, whose length the caller releases from the budget.
func (b *builder) load(ctx context.Context, id object.ID) ([]byte, error) {
	entry, found := b.generation.read(Key{Repo: b.repo, ID: id}, b.buffer, MaxObjectBytes)
	header, length, err := packfile.ParseHeader(entry)
	if !found || err != nil || header.Size > MaxObjectBytes {
		return b.source.Load(ctx, id)
	}
	b.buffer = entry
	return budget.Load(ctx, header.Size, func() ([]byte, error) { return packfile.Inflate(entry[length:], header.Size) })
}

// link adds the rows of a level's open trees, whose children all have theirs by now.
func (b *builder) link(ctx context.Context, l *level) error {
	for folders := range slices.Chunk(l.open, rowsPerAppend) {
		rows := make([]newRow, len(folders))
		for i, f := range folders {
			children, err := b.addresses(nil, kindObject, f.objects)
			if err == nil {
				children, err = b.addresses(children, b.kind, f.subtrees)
			}
			if err != nil {
				return err
			}
			rows[i] = newRow{key: rowKey{b.kind, b.repo, f.id}, children: children}
		}
		if err := b.append(rows); err != nil {
			return err
		}
	}
	budget.Release(ctx, l.heldBytes)
	l.open, l.heldBytes = nil, 0
	return nil
}

// addObjects gives each of some objects its row.
func (b *builder) addObjects(ctx context.Context, todo []object.ID) error {
	for len(todo) > 0 {
		batch, err := b.copyForward(ctx, b.nextBatch(kindObject, &todo, batchObjects))
		if err == nil && len(batch) > 0 {
			objectsAdded.Add(float64(len(batch)))
			err = b.source.Encode(ctx, batch, b.keep)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyForward adds the objects whose entries the cache has already, and returns the others.
func (b *builder) copyForward(ctx context.Context, ids []object.ID) (rest []object.ID, _ error) {
	var objects []Object
	var bytes int64
	for _, id := range ids {
		key := Key{Repo: b.repo, ID: id}
		entry, found := b.generation.read(key, nil, MaxObjectBytes)
		if !found {
			entry, found = b.cache.old.Load().read(key, nil, MaxObjectBytes)
		}
		header, _, err := packfile.ParseHeader(entry)
		if !found || err != nil {
			rest = append(rest, id)
			continue
		}
		objects, bytes = append(objects, Object{id, header.Size, entry}), bytes+int64(len(entry))
		if err := budget.Work(ctx, len(entry)); err != nil {
			return nil, err
		}
		if bytes >= MaxObjectBytes {
			if err := b.keep(objects); err != nil {
				return nil, err
			}
			objects, bytes = objects[:0], 0
		}
	}
	return rest, b.keep(objects)
}

// keep is safe for concurrent use. Once the disk that it was given is used up it adds rows alone, so a
// checkout of any size is still spared its walk.
func (b *builder) keep(objects []Object) error {
	rows := make([]newRow, len(objects))
	for i, o := range objects {
		rows[i] = newRow{key: rowKey{kindObject, b.repo, o.ID}, size: o.Size}
		if b.entriesBytes.Load()+b.rowsBytes.Load() < b.maxBytes {
			rows[i].entry = o.Entry
		}
	}
	return b.append(rows)
}
