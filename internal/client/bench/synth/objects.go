package synth

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// Object is an object's content. The zero Object stands for one that is missing.
type Object struct {
	Type object.Type
	Data []byte
	// Entry is how it was last sent.
	Entry Entry
}

// Finder looks up the objects of a clone.
type Finder func(object.ID) Object

// Objects is a clone, or part of one, in memory.
type Objects map[object.ID]Object

// Or returns a finder that looks here first.
func (o Objects) Or(elsewhere Finder) Finder {
	return func(id object.ID) Object {
		if found, ok := o[id]; ok {
			return found
		}
		return elsewhere(id)
	}
}

// Unpack decodes a pack as a strict client would, which has the objects that find knows.
func Unpack(pack []byte, find Finder) (Objects, error) {
	ctx := context.Background() // nothing here waits
	received, err := packfile.Receive(object.SHA1, bytes.NewReader(pack), packfile.DefaultLimits, os.TempDir())
	if err != nil {
		return nil, err
	}
	defer received.Close()
	err = received.Resolve(ctx, func(_ context.Context, id object.ID) (object.Type, []byte, error) {
		if base := find(id); base.Type != 0 {
			return base.Type, base.Data, nil
		}
		return 0, nil, packfile.ErrNoBase
	})
	if err != nil {
		return nil, err
	}
	if received.Len() != int(binary.BigEndian.Uint32(pack[8:])) {
		return nil, errors.New("the pack holds an object twice")
	}
	objects := make(Objects, received.Len())
	var entry bytes.Buffer
	for e := range received.All() {
		entry.Reset()
		data, err := received.Content(ctx, e)
		if err = errors.Join(err, received.WriteEntry(&entry, e)); err != nil {
			return nil, err
		}
		objects[e.ID] = Object{e.Type, data, newEntry(e.ID, entry.Bytes())}
	}
	return objects, nil
}

// Added lists a commit and the objects that its parent, which may be zero, does not have at the same path.
func (o Objects) Added(commit, parent object.ID) ([]object.ID, error) {
	after, err := object.ParseCommit(o[commit].Data)
	if err != nil {
		return nil, err
	}
	before, _ := object.ParseCommit(o[parent].Data)
	added := []object.ID{commit}
	if after.Tree == before.Tree {
		return added, nil
	}
	err = o.addTree(&added, after.Tree, before.Tree)
	return added, err
}

func (o Objects) addTree(added *[]object.ID, tree, old object.ID) error {
	if o[tree].Type != object.TypeTree {
		return fmt.Errorf("tree %s is missing", tree)
	}
	*added = append(*added, tree)
	return object.SHA1.Added(o[tree].Data, [][]byte{o[old].Data}, func(e object.TreeEntry, olds []object.TreeEntry) error {
		switch e.Mode.Type() {
		case object.TypeTree:
			if len(olds) == 0 {
				return o.addTree(added, e.ID, object.ID{})
			}
			return o.addTree(added, e.ID, olds[0].ID)
		case object.TypeBlob:
			*added = append(*added, e.ID)
		}
		return nil
	})
}
