package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/browse"
)

// maxTreeItems is where GitHub truncates a tree.
const maxTreeItems = 100_000

// pointer names an object.
type pointer struct {
	SHA     object.ID `json:"sha"`
	Type    string    `json:"type,omitempty"`
	URL     string    `json:"url,omitempty"`
	HTMLURL string    `json:"html_url,omitempty"`
}

func (r request) objectURL(t object.Type, id object.ID) string {
	return r.apiURL("/git/" + t.String() + "s/" + id.String())
}

func (r request) pointTo(t object.Type, id object.ID) pointer {
	return pointer{SHA: id, Type: t.String(), URL: r.objectURL(t, id)}
}

// find returns a tree or a blob by its id, as a Tree with a scope that holds it.
func (r *reading) find(ctx context.Context, name string) (browse.Tree, object.Type, error) {
	id, err := object.ParseID(name)
	if err = cmp.Or(err, r.Repo.CheckIDs(id)); err != nil {
		return browse.Tree{}, 0, unprocessable("%v", err)
	}
	scope, err := r.gateway.Find(ctx, r.Call, r.objects, id)
	if scope == nil {
		return browse.Tree{}, 0, cmp.Or(err, browse.ErrNotFound)
	}
	entry, err := scope.Entry(ctx, id)
	return browse.Tree{ID: id, Scope: scope}, entry.Type, err
}

// blob streams even its JSON, so it has no limit of size.
func (r *reading) blob(ctx context.Context) (any, error) {
	found, t, err := r.find(ctx, r.http.PathValue("sha"))
	if t != object.TypeBlob {
		return nil, cmp.Or(err, browse.ErrNotFound)
	}
	blob, err := found.Blob(ctx, found.ID)
	switch {
	case err != nil:
		return nil, err
	case r.wantsRaw():
		return nil, r.raw(blob)
	}
	return nil, download(func(ctx context.Context, header http.Header, w io.Writer) error {
		ctx, endLease := r.objects.LeaseIfSlow(ctx)
		defer endLease()
		in, _, err := blob.Open(ctx)
		header.Set("Content-Type", "application/json")
		address, _ := json.Marshal(r.objectURL(t, found.ID)) // A string cannot fail.
		fmt.Fprintf(w, `{"sha":"%s","size":%d,"url":%s,"encoding":"base64","content":"`, found.ID, blob.Size, address)
		piece := make([]byte, 64*base64LineBytes)
		for left := blob.Size; left > 0 && err == nil; left -= int64(len(piece)) {
			piece = piece[:min(left, int64(len(piece)))]
			if _, err = io.ReadFull(in, piece); err == nil {
				_, err = io.WriteString(w, strings.ReplaceAll(base64Lines(piece), "\n", `\n`))
			}
		}
		if err == nil {
			_, err = io.WriteString(w, "\"}\n")
		}
		return err
	})
}

type gitTree struct {
	pointer
	Entries   []gitTreeEntry `json:"tree"`
	Truncated bool           `json:"truncated"`
}

type gitTreeEntry struct {
	Path string `json:"path"`
	Mode string `json:"mode"`
	pointer
	Size *int64 `json:"size,omitempty"`
}

func (r *reading) tree(ctx context.Context) (any, error) {
	name, path, _ := strings.Cut(r.http.PathValue("name"), ":")
	tree, id, err := r.treeNamed(ctx, name)
	if err != nil {
		return nil, err
	}
	folder, err := tree.Lookup(ctx, path)
	if folder.Mode != object.ModeTree {
		return nil, cmp.Or(err, errNoTree)
	}
	if folder.Path != "" {
		id, folder.Path = folder.ID, ""
	}
	files, more, err := tree.List(ctx, folder, r.http.URL.Query().Has("recursive"), 0, maxTreeItems)
	if err != nil {
		return nil, err
	}
	entries, err := presentAll(ctx, files, func(f browse.Listed) gitTreeEntry {
		e := gitTreeEntry{Path: f.Path, Mode: fmt.Sprintf("%06o", f.Mode), pointer: r.pointTo(f.Mode.Type(), f.ID)}
		if f.Mode == object.ModeSubmodule {
			e.URL = ""
		} else if f.Mode != object.ModeTree {
			e.Size = new(f.Size)
		}
		return e
	})
	return gitTree{pointer{SHA: id, URL: r.objectURL(object.TypeTree, id)}, entries, more}, err
}

var errNoTree = unprocessable("Invalid object requested. SHA must identify a commit or a tree.")

// treeNamed also returns the id that GitHub calls the tree by, which is the commit's if a commit was named.
func (r *reading) treeNamed(ctx context.Context, name string) (browse.Tree, object.ID, error) {
	if id, err := object.ParseID(name); err == nil && r.Repo.CheckIDs(id) == nil {
		switch tree, t, err := r.find(ctx, name); {
		case err != nil, t == object.TypeTree:
			return tree, tree.ID, err
		case t == object.TypeBlob:
			return tree, tree.ID, errNoTree
		}
	}
	commit, err := browse.Commit(ctx, r.objects, name)
	if err != nil {
		return browse.Tree{}, commit.ID, err
	}
	tree, err := r.reveal(ctx, commit)
	return tree, commit.ID, err
}

type signature struct {
	Name  string    `json:"name"`
	Email string    `json:"email"`
	Date  time.Time `json:"date"`
}

func presentSignature(s object.Signature) signature {
	return signature{s.Name, s.Email, browse.Date(s.Time)}
}

// verification says only whether there is a signature. Coppice knows no signer's key.
type verification struct {
	Verified bool   `json:"verified"`
	Reason   string `json:"reason"`
}

var verifications = map[bool]verification{false: {Reason: "unsigned"}, true: {Reason: "unknown_key"}}

// commitText is what both of GitHub's forms of a commit say.
type commitText struct {
	Author       signature    `json:"author"`
	Committer    signature    `json:"committer"`
	Message      string       `json:"message"`
	Tree         pointer      `json:"tree"`
	URL          string       `json:"url"`
	Verification verification `json:"verification"`
}

func (r request) readCommitText(ctx context.Context, commit objectdb.Root) (commitText, error) {
	d, err := browse.Describe(ctx, commit)
	return commitText{
		Author: presentSignature(d.Author), Committer: presentSignature(d.Committer), Message: d.Message(),
		Tree: pointer{SHA: commit.Tree, URL: r.objectURL(object.TypeTree, commit.Tree)}, URL: r.objectURL(object.TypeCommit, commit.ID),
		Verification: verifications[d.Signed],
	}, err
}

// root returns the commit or the tag that the path names by its id.
func (r *reading) root(ctx context.Context, t object.Type) (objectdb.Root, error) {
	id, err := object.ParseID(r.http.PathValue("sha"))
	if err != nil {
		return objectdb.Root{}, browse.ErrNotFound
	}
	if err := r.Repo.CheckIDs(id); err != nil {
		return objectdb.Root{}, err
	}
	root, err := browse.Root(ctx, r.objects, id)
	if err == nil && root.Type != t {
		err = browse.ErrNotFound
	}
	return root, err
}

type gitCommit struct {
	SHA     object.ID `json:"sha"`
	HTMLURL string    `json:"html_url"`
	commitText
	Parents []pointer `json:"parents"`
}

func (r *reading) commitObject(ctx context.Context) (any, error) {
	commit, err := r.root(ctx, object.TypeCommit)
	if err == nil {
		_, err = r.reveal(ctx, commit)
	}
	if err != nil {
		return nil, err
	}
	text, err := r.readCommitText(ctx, commit)
	if err != nil {
		return nil, err
	}
	parents, err := r.pointToParents(ctx, "/git/commits/", commit)
	return gitCommit{commit.ID, r.htmlURL("/commit/" + commit.ID.String()), text, parents}, err
}

func (r request) pointToCommit(route string, id object.ID) pointer {
	return pointer{SHA: id, URL: r.apiURL(route + id.String()), HTMLURL: r.htmlURL("/commit/" + id.String())}
}

func (r request) pointToParents(ctx context.Context, route string, commit objectdb.Root) ([]pointer, error) {
	return presentAll(ctx, commit.Parents, func(id object.ID) pointer { return r.pointToCommit(route, id) })
}

type gitTag struct {
	pointer
	Name         string       `json:"tag"`
	Tagger       signature    `json:"tagger"`
	Message      string       `json:"message"`
	Object       pointer      `json:"object"`
	Verification verification `json:"verification"`
}

func (r *reading) tagObject(ctx context.Context) (any, error) {
	root, err := r.root(ctx, object.TypeTag)
	if err != nil {
		return nil, err
	}
	data, err := browse.Text(ctx, root)
	if err != nil {
		return nil, err
	}
	tag, err := object.ParseTag(data)
	return gitTag{
		pointer{SHA: root.ID, URL: r.objectURL(root.Type, root.ID)}, tag.Name,
		presentSignature(object.ParseSignature([]byte(tag.Tagger))), string(tag.Message),
		r.pointTo(tag.Type, tag.Target), verifications[bytes.HasSuffix(tag.Message, []byte(" SIGNATURE-----\n"))],
	}, err
}
