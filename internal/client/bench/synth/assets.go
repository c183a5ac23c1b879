package synth

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// Root is a commit and its root tree, which is where assets are kept. An asset is a large file that does not compress. The
// zero Root is an empty history.
type Root struct {
	Head object.ID
	tree []byte
}

// RootOf returns the Root of a commit.
func RootOf(objects Objects, head object.ID) (Root, error) {
	parsed, err := object.ParseCommit(objects[head].Data)
	return Root{head, objects[parsed.Tree].Data}, err
}

// ReplaceAsset appends to the pack a commit that has a new version of an asset. So history grows, and the checkout does not.
// Each version has a name of its own, such as "asset-3@9f02", so that no server tries to make a delta of it.
func (r Root) ReplaceAsset(asset string, size int, change Change, pack *Pack) Root {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], change.Seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data) // which never fails
	file := whole(object.TypeBlob, data)
	pack.addUncompressed(file)
	name := fmt.Appendf(nil, "%s@%x", asset, change.Seed)
	return r.commit([]object.TreeEntry{{Mode: object.ModeFile, Name: name, ID: file.id}}, nil, change, pack)
}

// Merge appends to the pack a commit that takes the assets of other histories, which hold nothing else.
func (r Root) Merge(others []Root, change Change, pack *Pack) Root {
	var assets []object.TreeEntry
	var heads []object.ID
	for _, other := range others {
		asset, _, _ := object.SHA1.NextEntry(other.tree)
		assets, heads = append(assets, asset), append(heads, other.Head)
	}
	return r.commit(assets, heads, change, pack)
}

func (r Root) commit(assets []object.TreeEntry, merged []object.ID, change Change, pack *Pack) Root {
	data := r.tree
	for _, asset := range assets {
		data = withoutPrefix(data, asset.Name[:bytes.IndexByte(asset.Name, '@')+1])
	}
	tree := whole(object.TypeTree, withEntries(data, assets))
	if !bytes.Equal(tree.data, r.tree) {
		pack.add(tree)
	}
	head := commit(tree.id, r.Head, change, merged...)
	pack.add(head)
	return Root{head.id, tree.data}
}

func withoutPrefix(tree, prefix []byte) (kept []byte) {
	for len(tree) > 0 {
		var e object.TreeEntry
		if e, tree, _ = object.SHA1.NextEntry(tree); !bytes.HasPrefix(e.Name, prefix) {
			kept = object.SHA1.AppendEntry(kept, e)
		}
	}
	return kept
}

func (p *Pack) addUncompressed(it item) {
	p.open()
	start := len(p.data)
	out := bytes.NewBuffer(packfile.AppendHeader(p.data, packfile.Header{Type: it.kind, Size: int64(len(it.data))}))
	w, _ := zlib.NewWriterLevel(out, zlib.NoCompression) // The level is valid, and a buffer never fails.
	_, _ = w.Write(it.data)
	_ = w.Close()
	p.data = out.Bytes()
	p.Entries = append(p.Entries, newEntry(it.id, p.data[start:]))
}
