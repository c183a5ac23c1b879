package attacks

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/test/devcluster"
)

// act makes a request of Git LFS, and returns a status of 0 if there was no answer.
func (s *site) act(method string, a lfs.Action, body io.Reader) (status int, answer string) {
	request, _ := http.NewRequestWithContext(s.Context(), method, a.Href, body)
	for name, value := range a.Header {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (s *site) requireAct(want int, method string, a lfs.Action, body string) (answer string) {
	s.Helper()
	status, answer := s.act(method, a, strings.NewReader(body))
	if status != want {
		s.Fatalf("%s %s: got %d %.200q, want %d", method, a.Href, status, answer, want)
	}
	return answer
}

// byToken is an address of the API, with the site's token for its credential.
func (s *site) byToken(path string) lfs.Action {
	return lfs.Action{
		Href: s.cluster.Nodes[0].URL + "/" + s.repo + ".git/info/lfs/" + path, Header: map[string]string{"Authorization": "Bearer " + s.token},
	}
}

func batchOf(op lfs.Operation, file lfs.Pointer) string {
	body, _ := json.Marshal(lfs.Batch{Operation: op, Objects: []lfs.Object{{Pointer: file}}})
	return string(body)
}

func (s *site) batch(op lfs.Operation, file lfs.Pointer) lfs.Object {
	s.Helper()
	var answer lfs.Batch
	json.Unmarshal([]byte(s.requireAct(http.StatusOK, "POST", s.byToken("objects/batch"), batchOf(op, file))), &answer)
	return answer.Objects[0]
}

func TestTheDoorsOfLFS(t *testing.T) {
	c := devcluster.Start(t, "--nodes=1", "--replicas=1")
	admin, stranger := newSite(t, c, "ours"), newSite(t, c, "theirs").as("--write")
	writer, reader := admin.as("--write", "--name", "writer"), admin.as("--read")
	secret, other := noise(2<<20), "other"
	file, otherFile := lfs.PointerTo([]byte(secret)), lfs.PointerTo([]byte(other))
	put := writer.batch(lfs.Upload, file).Actions[lfs.Upload]
	requireError := func(o lfs.Object, code int) {
		t.Helper()
		if o.Error == nil || o.Error.Code != code || o.Actions != nil {
			t.Errorf("got %+v with %+v, want the error %d", o, o.Error, code)
		}
	}

	// Nothing passes for a file but its own bytes.
	for _, wrong := range []string{noise(len(secret)), secret[:len(secret)-1], secret + "x", ""} {
		writer.requireAct(http.StatusBadRequest, "PUT", put, wrong)
	}
	writer.act("PUT", put, io.MultiReader(strings.NewReader(secret[:3<<19]), iotest.ErrReader(io.ErrClosedPipe)))
	requireError(reader.batch(lfs.Download, file), http.StatusNotFound)
	writer.requireAct(http.StatusOK, "PUT", put, secret)
	writer.requireAct(http.StatusBadRequest, "PUT", put, noise(len(secret)))
	get := reader.batch(lfs.Download, file).Actions[lfs.Download]
	if reader.requireAct(http.StatusOK, "GET", get, "") != secret || writer.batch(lfs.Upload, file).Actions != nil {
		t.Error("the file is not stored as it was sent")
	}
	requireError(writer.batch(lfs.Upload, lfs.Pointer{OID: file.OID, Size: 1}), http.StatusUnprocessableEntity)
	requireError(writer.batch(lfs.Upload, lfs.Pointer{OID: otherFile.OID, Size: 1 << 62}), http.StatusRequestEntityTooLarge)
	writer.requireAct(http.StatusUnprocessableEntity, "POST", writer.byToken("objects/batch"), batchOf(lfs.Upload, lfs.Pointer{OID: "../x"}))
	writer.requireAct(http.StatusRequestEntityTooLarge, "POST", writer.byToken("objects/batch"), `{"objects":[`+strings.Repeat("{},", 2000)+`{}]}`)

	// Another repository's token or pass learns nothing of it, there or here.
	requireError(stranger.batch(lfs.Download, file), http.StatusNotFound)
	theirs := stranger.batch(lfs.Upload, file).Actions[lfs.Upload]
	for _, header := range []map[string]string{theirs.Header, stranger.byToken("").Header} {
		stranger.requireAct(http.StatusNotFound, "GET", lfs.Action{Href: get.Href, Header: header}, "")
		stranger.requireAct(http.StatusNotFound, "POST", lfs.Action{Href: admin.byToken("objects/batch").Href, Header: header}, batchOf(lfs.Download, file))
	}
	stranger.requireAct(http.StatusUnauthorized, "GET", lfs.Action{Href: get.Href}, "")

	// A reader uploads nothing, nor does a pass that was given for downloads.
	direct := reader.byToken("objects/" + otherFile.OID + "?size=5")
	for _, header := range []map[string]string{direct.Header, admin.batch(lfs.Download, file).Actions[lfs.Download].Header} {
		reader.requireAct(http.StatusForbidden, "PUT", lfs.Action{Href: direct.Href, Header: header}, other)
		reader.requireAct(http.StatusForbidden, "POST", lfs.Action{Href: admin.byToken("objects/batch").Href, Header: header}, batchOf(lfs.Upload, otherFile))
	}

	// A pass is no token, and a token no pass.
	pass, refs := put.Header["Coppice-Authorization"], c.Nodes[0].URL+"/api/v1/repos/ours/refs"
	for _, as := range []string{pass, "Bearer " + strings.TrimPrefix(pass, "Pass ")} {
		writer.requireAct(http.StatusUnauthorized, "GET", lfs.Action{Href: refs, Header: map[string]string{"Authorization": as}}, "")
	}
	minted := writer.mint(auth.Write)
	_, signed, _ := strings.Cut(minted.token, "_")
	writer.requireAct(http.StatusUnauthorized, "GET", lfs.Action{Href: get.Href, Header: map[string]string{"Authorization": "Pass " + signed}}, "")

	// Its record is no ref.
	if listed := admin.admin("ref", "list", "ours"); strings.Contains(listed, file.OID) {
		t.Errorf("the refs are %s", listed)
	}
	admin.mustRefuse("", "~lfs/"+file.OID, admin.first, admin.Pack(admin.first))

	// Files count in a quota, but not an administrator's.
	admin.admin("quota", "set", "*", "--bytes-per-day", "3MiB")
	first, second := noise(2<<20), noise(2<<20)
	early := writer.batch(lfs.Upload, lfs.PointerTo([]byte(second))).Actions[lfs.Upload]
	writer.requireAct(http.StatusOK, "PUT", minted.batch(lfs.Upload, lfs.PointerTo([]byte(first))).Actions[lfs.Upload], first)
	requireError(writer.batch(lfs.Upload, lfs.PointerTo([]byte(second))), http.StatusTooManyRequests)
	writer.requireAct(http.StatusTooManyRequests, "PUT", early, "")
	admin.requireAct(http.StatusOK, "PUT", admin.batch(lfs.Upload, lfs.PointerTo([]byte(second))).Actions[lfs.Upload], second)

	// A pass dies with its token, and with its repository.
	ofMinted := minted.batch(lfs.Download, file).Actions[lfs.Download]
	admin.admin("token", "revoke", minted.token)
	writer.requireAct(http.StatusUnauthorized, "GET", ofMinted, "")
	admin.admin("token", "revoke", "writer")
	writer.requireAct(http.StatusUnauthorized, "GET", lfs.Action{Href: get.Href, Header: put.Header}, "")
	admin.admin("repo", "delete", "ours", "--yes")
	admin.admin("repo", "create", "ours")
	reader.requireAct(http.StatusNotFound, "GET", get, "")
	requireError(admin.batch(lfs.Download, file), http.StatusNotFound)
}
