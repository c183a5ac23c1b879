package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

func encode(t testing.TB, write func(w *Writer)) []byte {
	var out bytes.Buffer
	w := NewWriter(&out)
	write(w)
	if err := w.Send(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func decode(message []byte) *Reader { return NewReader(bytes.NewReader(message)) }

func expect(t testing.TB, got, want any, err error) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v, %v\nwant %+v", got, err, want)
	}
}

func idOf(git *gittest.Repo, name string) object.ID {
	id, _ := object.ParseID(git.Run("rev-parse", name))
	return id
}

// tagged returns a repository of two commits and a tag, and its refs.
func tagged(t *testing.T) (*gittest.Repo, []Ref) {
	git := gittest.New(t)
	git.Commit()
	git.Commit()
	git.Run("tag", "--message=first", "v1", "@~")
	return git, []Ref{
		{Name: "HEAD", ID: idOf(git, "@"), Target: "refs/heads/main"},
		{Name: "refs/heads/main", ID: idOf(git, "@")},
		{Name: "refs/tags/v1", ID: idOf(git, "v1"), Peeled: idOf(git, "@~")},
	}
}

func TestListingsAreByteForByteGits(t *testing.T) {
	git, refs := tagged(t)
	stock := git.Pipe(nil, "upload-pack", "--advertise-refs", ".")
	a, err := ReadAdvertisement(decode(stock))
	expect(t, a.Refs, refs, err)
	expect(t, string(encode(t, func(w *Writer) {
		advertiser := NewAdvertiser(w, a.Capabilities) // which holds the symref already
		for _, ref := range refs {
			ref.Target = ""
			advertiser.Ref(ref)
		}
		advertiser.End()
	})), string(stock), nil)

	for _, c := range []struct {
		git  *gittest.Repo
		refs []Ref
	}{{git, refs}, {gittest.New(t), []Ref{{Name: "HEAD", Target: "refs/heads/main"}}}} {
		request := &LsRefsRequest{Prefixes: []string{"HEAD", "refs/"}, Symrefs: true, Peel: true, Unborn: true}
		server := c.git.Command("upload-pack", "--stateless-rpc", ".")
		server.Env = append(server.Env, "GIT_PROTOCOL=version=2")
		server.Stdin = bytes.NewReader(encode(t, func(w *Writer) { request.Write(w, nil) }))
		stock, err := server.Output()
		expect(t, string(encode(t, func(w *Writer) {
			for _, ref := range c.refs {
				request.WriteRef(w, ref)
			}
			w.Flush()
		})), string(stock), err)
		listed, err := ReadRefs(decode(stock))
		expect(t, listed, c.refs, err)
	}
}

// serve answers a GET with advertise and a POST with answer, and returns its URL.
func serve(t *testing.T, advertise func(*Writer), answer func(io.Reader, io.Writer)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			answer(r.Body, w)
			return
		}
		service := r.URL.Query().Get("service")
		w.Header().Set("Content-Type", "application/x-"+service+"-advertisement")
		_, _ = w.Write(encode(t, func(w *Writer) { WriteService(w, service); advertise(w) }))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestGitPushesAndUnderstandsTheReport(t *testing.T) {
	git, refs := tagged(t)
	tip, parent := refs[0].ID, refs[2].Peeled
	report := &Report{Results: []Result{
		{Ref: "refs/for/main", Actual: Update{Ref: "refs/heads/main", Old: parent, New: tip}},
		{Ref: "refs/heads/stale", Reason: ReasonFetchFirst},
	}}
	url := serve(t, func(w *Writer) {
		a := NewAdvertiser(w, Capabilities{"report-status-v2", "side-band-64k", "push-options"})
		a.Have(parent)
		a.End()
	}, func(body io.Reader, reply io.Writer) {
		p, err := ReadPushRequest(NewReader(body))
		expect(t, p.Updates, []Update{{New: tip, Ref: "refs/for/main"}, {New: tip, Ref: "refs/heads/stale"}}, err)
		pack, err := io.ReadAll(body)
		expect(t, []any{p.Options, p.HasPack(), string(pack[:12])},
			[]any{[]string{"a b"}, true, "PACK\x00\x00\x00\x02\x00\x00\x00\x01"}, err)
		band := NewSideband(reply, p.Capabilities.Framing())
		_ = band.Progress("hello\n")
		_ = band.KeepAlive()
		_, _ = band.Write(encode(t, func(w *Writer) { report.Write(w, p.Capabilities) }))
		_ = band.Close()
	})
	out, _ := git.Command("push", "-o", "a b", url, "@:refs/for/main", "@:refs/heads/stale").CombinedOutput()
	for _, want := range []string{
		"remote: hello", fmt.Sprintf("%.7s..%.7s  HEAD -> main", parent, tip), "[rejected]",
	} {
		if !strings.Contains(string(out), want) {
			t.Errorf("Git did not print %q:\n%s", want, out)
		}
	}
	got, err := ReadReport(decode(encode(t, func(w *Writer) { report.Write(w, Capabilities{"report-status-v2"}) })))
	expect(t, got, report, err)
}

func TestGitsFetchesReadAlikeInBothVersions(t *testing.T) {
	wanted := Ref{Name: "refs/heads/x", ID: object.ID{1}}
	for version, c := range map[string]struct {
		advertise func(*Writer)
		read      func(*Reader, *Writer) (*FetchRequest, error)
	}{
		"0": {func(w *Writer) {
			a := NewAdvertiser(w, strings.Fields("multi_ack_detailed thin-pack ofs-delta no-progress filter"))
			a.Ref(wanted)
			a.End()
		}, func(r *Reader, _ *Writer) (*FetchRequest, error) {
			f, err := ReadWants(r)
			return f, errors.Join(err, f.ReadHaves(r))
		}},
		"2": {func(w *Writer) {
			WriteCapabilities(w, Capabilities{"ls-refs", "fetch=filter"})
		}, func(r *Reader, w *Writer) (*FetchRequest, error) {
			command, _ := ReadCommand(r)
			if command.Name == "fetch" {
				return command.Fetch()
			}
			request, err := command.LsRefs()
			request.WriteRef(w, wanted)
			w.Flush()
			return nil, err
		}},
	} {
		git, _ := tagged(t)
		url := serve(t, c.advertise, func(body io.Reader, reply io.Writer) {
			_, _ = reply.Write(encode(t, func(w *Writer) {
				if f, err := c.read(NewReader(body), w); f != nil {
					expect(t, []any{f.Wants, len(f.Haves), f.Filter}, []any{[]object.ID{{1}}, 2, "blob:none"}, err)
					expect(t, f.ThinPack && f.OfsDelta && f.NoProgress && !f.IncludeTag, true, nil)
					w.Error("far enough")
				}
			}))
		})
		git.Run("remote", "add", "origin", url)
		_, err := git.Try(nil, "-c", "protocol.version="+version,
			"fetch", "--no-tags", "--filter=blob:none", "origin", "x")
		if err == nil || !strings.Contains(err.Error(), "far enough") {
			t.Errorf("version %s: %v", version, err)
		}
	}
}

func TestRefNamesAreJudgedAsGitJudgesThem(t *testing.T) {
	git := gittest.New(t)
	for _, name := range []string{
		"a", "a/b", "é", "@", "a@b", "-a", "a.b", "a./b", "a.locks", "{a}", "",
		"a/", "/a", "a//b", ".a", "a/.b", "a.", "a..b", "a.lock", "a.lock/b", "a@{b",
		"a b", "a\tb", "a\x7f", "a~", "a^", "a:", "a?", "a*", "a[", `a\b`,
	} {
		_, stock := git.Try(nil, "check-ref-format", "refs/heads/"+name)
		if err := CheckRefName("refs/heads/" + name); (err == nil) != (stock == nil) {
			t.Errorf("%q: we say %v, and Git says %v", name, err, stock)
		}
	}
	for _, name := range []string{
		"HEAD", "heads/a", "refs/a",
		// Git takes these, though not every client can store them.
		"refs/heads/\xff", "refs/heads/" + strings.Repeat("a", maxRefPartBytes+1),
		"refs/heads" + strings.Repeat("/a", maxRefParts-1), "refs/heads" + strings.Repeat("/"+strings.Repeat("a", 200), 3),
	} {
		if CheckRefName(name) == nil {
			t.Errorf("%.20q was accepted", name)
		}
	}
}
