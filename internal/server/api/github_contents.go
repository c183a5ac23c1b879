package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/browse"
)

// GitHub's limits: on a file whose content is in the JSON, and on a folder's entries.
const maxInlineBytes, maxFolderItems = 1 << 20, 1000

// content is a file or a folder.
type content struct {
	Type        string    `json:"type"`
	Name        string    `json:"name"`
	Path        string    `json:"path"`
	SHA         object.ID `json:"sha"`
	Size        int64     `json:"size"`
	URL         string    `json:"url"`
	HTMLURL     *string   `json:"html_url"`
	GitURL      *string   `json:"git_url"`
	DownloadURL *string   `json:"download_url"`
	Links       struct {
		Self string  `json:"self"`
		Git  *string `json:"git"`
		HTML *string `json:"html"`
	} `json:"_links"`

	Content      *string   `json:"content,omitempty"`
	Encoding     string    `json:"encoding,omitempty"`
	Target       string    `json:"target,omitempty"`
	SubmoduleURL string    `json:"submodule_git_url,omitempty"`
	Entries      []content `json:"entries,omitzero"`
}

// snapshot is a reading of the files of one commit.
type snapshot struct {
	*reading
	browse.Tree
	commit object.ID
	// ref is what the client called the commit.
	ref string
}

func (r *reading) wantsRaw() bool { return r.BySignedURL() || r.media() == "raw" }

func (r *reading) snapshot(ctx context.Context) (s snapshot, _ error) {
	ref := r.query("ref")
	commit, err := r.commit(ctx, ref)
	if err != nil {
		return s, err
	}
	s = snapshot{reading: r, commit: commit.ID, ref: cmp.Or(ref, strings.TrimPrefix(r.Repo.Trunk, branchPrefix))}
	if r.wantsRaw() {
		s.Tree, err = browse.TreeOf(ctx, commit)
	} else {
		s.Tree, err = r.reveal(ctx, commit)
	}
	return s, err
}

func (r *reading) contents(ctx context.Context) (any, error) {
	s, err := r.snapshot(ctx)
	if err != nil {
		return nil, err
	}
	switch f, err := s.Lookup(ctx, r.http.PathValue("path")); {
	case err != nil:
		return nil, err
	case f.Mode == object.ModeTree:
		return s.folder(ctx, f)
	default:
		return s.file(ctx, f)
	}
}

func (r *reading) readme(ctx context.Context) (any, error) {
	s, err := r.snapshot(ctx)
	if err != nil {
		return nil, err
	}
	folders := []string{r.http.PathValue("path")}
	if folders[0] == "" {
		folders = []string{".github", "", "docs"}
	}
	for _, folder := range folders {
		if f, err := s.Readme(ctx, folder); err == nil {
			return s.file(ctx, f)
		} else if !errors.Is(err, browse.ErrNotFound) {
			return nil, err
		}
	}
	return nil, browse.ErrNotFound
}

// folder has pages, where GitHub stops at the first.
func (s snapshot) folder(ctx context.Context, folder browse.File) (any, error) {
	p := s.paged(maxFolderItems, maxFolderItems)
	p.size = maxFolderItems
	files, more, err := s.List(ctx, folder, false, p.start(), p.size)
	if err != nil {
		return nil, err
	}
	shown := s.present(folder, 0)
	p.more = more
	shown.Entries, err = presentAll(ctx, files, func(f browse.Listed) content { return s.present(f.File, f.Size) })
	if s.media() == "object" {
		return shown, err
	}
	return shown.Entries, err
}

// present shows a file as a folder's listing does, in which GitHub calls a submodule a file.
func (s snapshot) present(f browse.File, size int64) content {
	_, name := path.Split(f.Path)
	c := content{Type: "file", Name: name, Path: f.Path, SHA: f.ID, Size: size, URL: s.contentsURL(s.ref, f.Path)}
	switch f.Mode.Type() {
	case object.TypeTree:
		c.Type, c.HTMLURL = "dir", new(s.pathURL("tree", s.ref, f.Path))
	case object.TypeBlob:
		c.HTMLURL, c.DownloadURL = new(s.pathURL("blob", s.ref, f.Path)), new(s.rawURL(s.commit, f.Path))
	}
	if f.Mode.IsSymlink() {
		c.Type = "symlink"
	}
	if f.Mode != object.ModeSubmodule {
		c.GitURL = new(s.objectURL(f.Mode.Type(), f.ID))
	}
	c.Links.Self, c.Links.Git, c.Links.HTML = c.URL, c.GitURL, c.HTMLURL
	return c
}

func (r request) contentsURL(ref, path string) string {
	return r.apiURL("/contents/"+path) + "?ref=" + url.QueryEscape(ref)
}

// pathURL is the console's page for a file or a folder. The ref's slashes are escaped, to show where it ends.
func (r request) pathURL(kind, ref, path string) string {
	return r.htmlURL("/"+kind+"/") + url.PathEscape(ref) + "/" + escapePath(path)
}

func (r *reading) rawURL(commit object.ID, path string) string {
	return r.signedURL("/contents/"+path, url.Values{"ref": {commit.String()}})
}

func (s snapshot) file(ctx context.Context, f browse.File) (any, error) {
	if f.Mode == object.ModeSubmodule {
		return s.submodule(ctx, f)
	}
	f, err := s.follow(ctx, f)
	if err != nil {
		return nil, err
	}
	blob, err := s.Blob(ctx, f.ID)
	switch {
	case err != nil:
		return nil, err
	case s.wantsRaw():
		return nil, s.raw(blob)
	case s.media() == "html":
		return nil, s.refuseMedia("raw")
	}
	shown := s.present(f, blob.Size)
	if blob.Size > maxInlineBytes {
		shown.Content, shown.Encoding = new(""), "none"
		return shown, nil
	}
	data, err := blob.Bytes(ctx)
	if f.Mode.IsSymlink() {
		shown.Target = string(data)
	} else {
		shown.Content, shown.Encoding = new(base64Lines(data)), "base64"
	}
	return shown, err
}

// follow returns the regular file that a symbolic link names, or else what it was given. A signed URL is for one path alone.
func (s snapshot) follow(ctx context.Context, f browse.File) (browse.File, error) {
	if !f.Mode.IsSymlink() || s.BySignedURL() {
		return f, nil
	}
	name, err := s.readIfSmall(ctx, f)
	if err != nil || path.IsAbs(string(name)) {
		return f, err
	}
	target, err := s.Lookup(ctx, path.Join(path.Dir(f.Path), string(name)))
	if target.Mode == object.ModeFile || target.Mode == object.ModeExecutable {
		return target, nil
	}
	return f, ifMissing(err, nil)
}

func (s snapshot) readIfSmall(ctx context.Context, f browse.File) ([]byte, error) {
	blob, err := s.Blob(ctx, f.ID)
	if err != nil || blob.Size > maxInlineBytes {
		return nil, err
	}
	return blob.Bytes(ctx)
}

func (s snapshot) submodule(ctx context.Context, f browse.File) (content, error) {
	shown := s.present(f, 0)
	shown.Type = "submodule"
	settings, err := s.Lookup(ctx, ".gitmodules")
	if settings.Mode.Type() != object.TypeBlob {
		return shown, ifMissing(err, nil)
	}
	text, err := s.readIfSmall(ctx, settings)
	shown.SubmoduleURL = object.SubmoduleURL(text, f.Path)
	return shown, err
}

// base64LineBytes make one of GitHub's lines of 60 characters.
const base64LineBytes = 45

func base64Lines(data []byte) string {
	text := make([]byte, 0, (len(data)/base64LineBytes+1)*61)
	for line := range slices.Chunk(data, base64LineBytes) {
		text = append(base64.StdEncoding.AppendEncode(text, line), '\n')
	}
	return string(text)
}

// raw sends a file as plain text or as bytes, and never as anything that a browser would run.
func (r *reading) raw(blob browse.Blob) download {
	return func(ctx context.Context, header http.Header, w io.Writer) error {
		ctx, endLease := r.objects.LeaseIfSlow(ctx)
		defer endLease()
		in, binary, err := blob.Open(ctx)
		if err != nil {
			return err
		}
		header.Set("Content-Type", "application/octet-stream")
		if !binary {
			header.Set("Content-Type", "text/plain; charset=utf-8")
		}
		header.Set("Content-Length", strconv.FormatInt(blob.Size, 10))
		_, err = io.Copy(w, in)
		return err
	}
}

// archive sends a token's holder on to a signed URL, as GitHub does.
func archive(route string, format browse.Format, mediaType string) func(*reading, context.Context) (any, error) {
	return func(r *reading, ctx context.Context) (any, error) {
		commit, err := r.commit(ctx, r.http.PathValue("ref"))
		if err != nil {
			return nil, err
		}
		if !r.BySignedURL() {
			return redirect(r.signedURL(route+commit.ID.String(), url.Values{})), nil
		}
		name := strings.ReplaceAll(r.Repo.FullName(), "/", "-") + "-" + commit.ID.String()[:7]
		return nil, download(func(ctx context.Context, header http.Header, w io.Writer) error {
			header.Set("Content-Type", mediaType)
			header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name + "." + string(format)}))
			return browse.Archive{Format: format, Prefix: name + "/"}.Write(ctx, w, r.objects, commit)
		})
	}
}
