package github

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/google/go-github/v93/github"
)

func (s site) checkTrees(t *testing.T) {
	folder := s.fields("ls-tree", "-z", "-d", "--name-only", "HEAD")[0]
	for _, name := range []string{"HEAD", s.git.Run("rev-parse", "HEAD~1"), s.git.Run("rev-parse", "HEAD:"+folder), "HEAD:" + folder} {
		for recursive, flag := range map[bool]string{false: "-z", true: "-r"} {
			var got, want strings.Builder
			for _, e := range answer(s.Git.GetTree(t.Context(), owner, repo, name, recursive)).Entries {
				size := "-"
				if e.Size != nil {
					size = fmt.Sprint(*e.Size)
				}
				fmt.Fprintf(&got, "%s %s %s %7s\t%s\x00", e.GetMode(), e.GetType(), e.GetSHA(), size, e.GetPath())
			}
			want.Write(s.git.Pipe(nil, "ls-tree", "-z", "-l", "-t", flag, name))
			same(t, name, got.String(), asJSON(want.String()))
		}
	}
}

func (s site) checkContents(t *testing.T) {
	byFolder := map[string][]string{}
	for _, line := range s.fields("ls-tree", "-z", "-r", "-t", "HEAD") {
		_, name, _ := strings.Cut(line, "\t")
		folder, _ := path.Split(name)
		byFolder[folder] = append(byFolder[folder], line)
	}
	for folder, lines := range byFolder {
		_, listed, response, err := s.Repositories.GetContents(t.Context(), owner, repo, folder, nil)
		for must(response, err).NextPage > 0 {
			var more []*github.RepositoryContent
			next := fmt.Sprintf("repos/%s/%s/contents/%s?page=%d", owner, repo, folder, response.NextPage)
			response, err = s.Do(must(s.NewRequest(t.Context(), http.MethodGet, next, nil)), &more)
			listed = append(listed, more...)
		}
		if len(listed) != len(lines) {
			t.Fatalf("%q has %d entries, want %d", folder, len(listed), len(lines))
		}
		for i, line := range lines {
			head, name, _ := strings.Cut(line, "\t")
			mode, id := head[:6], head[len(head)-40:]
			same(t, folder, listed[i].GetSHA()+listed[i].GetPath(), id+asJSON(name))
			if mode != "040000" && i < 30 {
				s.checkFile(t, mode, id, name, listed[i])
			}
		}
	}
}

func (s site) checkFile(t *testing.T, mode, id, name string, listed *github.RepositoryContent) {
	file, _, _, err := s.Repositories.GetContents(t.Context(), owner, repo, name, nil)
	if must(file, err); mode == "160000" {
		if file.GetType() != "submodule" || !strings.Contains(s.git.Run("show", "HEAD:.gitmodules")+"\n", " "+file.GetSubmoduleGitURL()+"\n") {
			t.Errorf("the submodule is %v", file)
		}
		return
	}
	want := string(s.git.Pipe(nil, "cat-file", "blob", id))
	same(t, name+" by its link", string(download(listed.GetDownloadURL())), want)
	same(t, name+" as a raw blob", string(answer(s.Git.GetBlobRaw(t.Context(), owner, repo, id))), want)
	blob := answer(s.Git.GetBlob(t.Context(), owner, repo, id))
	same(t, name+" as a blob", must((&github.RepositoryContent{Content: new(blob.GetContent()), Encoding: new(blob.GetEncoding())}).GetContent()), want)
	same(t, name+"'s size", fmt.Sprint(listed.GetSize(), blob.GetSize()), fmt.Sprint(len(want), len(want)))
	if mode == "120000" {
		target, err := s.git.Try(nil, "cat-file", "blob", "HEAD:"+path.Join(path.Dir(name), want))
		if err != nil {
			same(t, name, file.GetType()+" "+file.GetTarget(), "symlink "+want)
			return
		}
		want = string(target)
	}
	same(t, name, string(must(io.ReadAll(answer(s.Repositories.DownloadContents(t.Context(), owner, repo, name, nil))))), want)
}

func (s site) checkArchives(t *testing.T) {
	prefix := fmt.Sprintf("--prefix=%s-%s-%.7s/", owner, repo, s.git.Run("rev-parse", "HEAD"))
	get := func(format github.ArchiveFormat) []byte {
		return download(answer(s.Repositories.GetArchiveLink(t.Context(), owner, repo, format, nil, 0)).String())
	}
	same(t, "the tarball", listTarball(get(github.Tarball)), listTarball(s.git.Pipe(nil, "archive", "--format=tgz", prefix, "HEAD")))
	same(t, "the zipball", listZip(get(github.Zipball)), listZip(s.git.Pipe(nil, "archive", "--format=zip", prefix, "HEAD")))
}

func listTarball(data []byte) string {
	var list strings.Builder
	for in := tar.NewReader(must(gzip.NewReader(bytes.NewReader(data)))); ; {
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			return list.String()
		}
		fmt.Fprintln(&list, must(h, err).Name, h.Typeflag, h.Mode, h.ModTime.Unix(), h.Uname, h.Linkname, h.PAXRecords["comment"])
		must(io.Copy(&list, in))
	}
}

func listZip(data []byte) string {
	var list strings.Builder
	in := must(zip.NewReader(bytes.NewReader(data), int64(len(data))))
	for _, f := range in.File {
		fmt.Fprintln(&list, f.Name, f.Mode().Type(), f.Mode().IsRegular() && f.Mode()&0o100 != 0, f.Modified.Unix())
		must(io.Copy(&list, must(f.Open())))
	}
	return list.String() + in.Comment
}
