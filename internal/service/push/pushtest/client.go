package pushtest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// Files maps paths to contents. In a change, empty content deletes the path.
type Files map[string]string

// Object is an object that a Client made.
type Object struct {
	Type object.Type
	Data []byte
	// path is where it was first used, and links are the objects that it names.
	path  string
	links []object.ID
}

// Client makes objects and packs.
type Client struct {
	objects map[object.ID]Object
	files   map[object.ID]Files
}

// NewClient returns a Client with no objects.
func NewClient() *Client {
	return &Client{objects: map[object.ID]Object{}, files: map[object.ID]Files{}}
}

// Add makes an object of any content, which refers to links.
func (c *Client) Add(t object.Type, data []byte, links ...object.ID) object.ID {
	return c.add(Object{Type: t, Data: data, links: links})
}

func (c *Client) add(o Object) object.ID {
	id, _ := object.SHA1.Hash(o.Type, o.Data) // tests make no collisions
	if _, ok := c.objects[id]; !ok {
		c.objects[id] = o
	}
	return id
}

// Commit makes a commit with its parents' files, the first parent's winning, and then a change.
func (c *Client) Commit(change Files, parents ...object.ID) object.ID {
	files := Files{}
	for _, parent := range slices.Backward(parents) {
		maps.Copy(files, c.files[parent])
	}
	maps.Copy(files, change)
	maps.DeleteFunc(files, func(_, content string) bool { return content == "" })
	id := c.CommitTree(c.Tree(files), parents...)
	c.files[id] = files
	return id
}

// CommitTree makes a commit of a tree.
func (c *Client) CommitTree(tree object.ID, parents ...object.ID) object.ID {
	text := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		text = fmt.Appendf(text, "parent %s\n", parent)
	}
	n := len(c.objects)
	text = fmt.Appendf(text, "author A <a@example.com> %d +0000\ncommitter C <c@example.com> %[1]d +0000\n\nChange %d\n",
		1_700_000_000+n, n)
	return c.Add(object.TypeCommit, text, append([]object.ID{tree}, parents...)...)
}

// Tag makes an annotated tag.
func (c *Client) Tag(name string, target object.ID) object.ID {
	text := fmt.Appendf(nil, "object %s\ntype %s\ntag %s\ntagger T <t@example.com> 1700000000 +0000\n\n%[3]s\n",
		target, c.objects[target].Type, name)
	return c.Add(object.TypeTag, text, target)
}

// Tree makes the trees and blobs of some files, and returns the top tree.
func (c *Client) Tree(files Files) object.ID { return c.tree("/", files) }

func (c *Client) tree(path string, files Files) object.ID {
	var entries []object.TreeEntry
	folders := map[string]Files{}
	for name, content := range files {
		folder, rest, nested := strings.Cut(name, "/")
		if !nested {
			id := c.add(Object{Type: object.TypeBlob, Data: []byte(content), path: path + name})
			entries = append(entries, object.TreeEntry{Mode: 0o100644, Name: []byte(name), ID: id})
			continue
		}
		if folders[folder] == nil {
			folders[folder] = Files{}
		}
		folders[folder][rest] = content
	}
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		id := c.tree(path+name+"/", folders[name])
		entries = append(entries, object.TreeEntry{Mode: object.ModeTree, Name: []byte(name), ID: id})
	}
	slices.SortFunc(entries, object.CompareEntries)
	tree := Object{Type: object.TypeTree, path: path}
	for _, e := range entries {
		tree.Data, tree.links = object.SHA1.AppendEntry(tree.Data, e), append(tree.links, e.ID)
	}
	return c.add(tree)
}

// Object returns an object that the client made.
func (c *Client) Object(id object.ID) Object { return c.objects[id] }

// Reachable returns the objects that tips reach, newest first.
func (c *Client) Reachable(tips ...object.ID) []object.ID {
	var ids []object.ID
	seen := map[object.ID]bool{}
	for stack := slices.Clone(tips); len(stack) > 0; {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if !seen[id] && !id.IsZero() {
			seen[id], ids = true, append(ids, id)
			for _, link := range slices.Backward(c.objects[id].links) {
				stack = append(stack, link)
			}
		}
	}
	return ids
}

// Pack returns a thin pack of what tip reaches and haves do not. As Git does, it sends the newest
// version of a path against one that the server has, and each older version against the newer.
func (c *Client) Pack(tip object.ID, haves ...object.ID) []byte {
	had, bases := map[object.ID]bool{}, map[string]object.ID{}
	for _, id := range slices.Backward(c.Reachable(haves...)) {
		had[id] = true
		if len(haves) == 1 {
			bases[c.objects[id].path] = id
		}
	}
	return c.pack(slices.DeleteFunc(c.Reachable(tip), func(id object.ID) bool { return had[id] }), bases)
}

// PackOf returns a self-contained pack of exactly these objects.
func (c *Client) PackOf(ids ...object.ID) []byte { return c.pack(ids, map[string]object.ID{}) }

func (c *Client) pack(ids []object.ID, bases map[string]object.ID) []byte {
	var out bytes.Buffer
	w := packfile.NewWriter(object.SHA1, &out, uint32(len(ids)))
	for _, id := range ids {
		o := c.objects[id]
		entry := packfile.AppendWhole(nil, o.Type, o.Data)
		if base, ok := bases[o.path]; ok && o.path != "" {
			if delta := packfile.Diff(c.objects[base].Data, o.Data); delta != nil {
				entry = packfile.AppendDelta(nil, base, delta)
			}
		}
		bases[o.path] = id
		_, _ = w.Write(entry) // a Buffer does not fail
	}
	_ = w.Close()
	return out.Bytes()
}

// Text returns a file of a hundred lines, one of which says what it is given, so that two of them
// make a small delta.
func Text(says any) string {
	var text strings.Builder
	for i := range 100 {
		fmt.Fprintf(&text, "line %d of a file that is long enough to be worth a delta\n", i)
	}
	return fmt.Sprintln(text.String(), says)
}
