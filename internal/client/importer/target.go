package importer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// maxRefusalBytes bounds what is shown of an answer that is not Git's.
const maxRefusalBytes = 1000

// Target is the repository to import into.
type Target struct {
	// URL ends in .git. An administrator's Token also lets in the malformed objects of old histories.
	URL, Token string
	Trunk      string
}

func (t Target) authorization() string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte("import:"+t.Token))
}

// push speaks Git's protocol itself, since `git push` matches each refspec against every ref on both sides.
func (t Target) push(ctx context.Context, updates []protocol.Update, pack io.Reader) (*protocol.Report, error) {
	var commands bytes.Buffer
	w := protocol.NewWriter(&commands)
	(&protocol.PushRequest{
		Updates: updates, Options: []string{"lenient"},
		Capabilities: protocol.Capabilities{"report-status", "side-band-64k", "push-options", "quiet"},
	}).Write(w)
	if err := w.Send(); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.URL+"/git-receive-pack", io.MultiReader(&commands, pack))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", t.authorization())
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes))
		return nil, fmt.Errorf("the server answered %s: %q", response.Status, bytes.TrimSpace(text))
	}
	band := protocol.NewSidebandReader(protocol.NewReader(bufio.NewReader(response.Body)), io.Discard)
	return protocol.ReadReport(protocol.NewReader(band))
}

// list returns all the server's refs.
func (t Target) list(ctx context.Context, source *Source) (map[string]object.ID, error) {
	lines, err := t.ask(ctx, source, "ls-remote", "--refs", t.URL+"/~")
	if err != nil {
		return nil, err
	}
	refs := make(map[string]object.ID, len(lines))
	for _, line := range lines {
		id, name, _ := strings.Cut(line, "\t")
		if refs[name], err = object.ParseID(id); err != nil {
			return nil, err
		}
	}
	return refs, nil
}

// common returns the latest commits in a tip's history that the server has.
func (t Target) common(ctx context.Context, source *Source, tip object.ID) ([]object.ID, error) {
	return parseIDs(t.ask(ctx, source, "fetch", "--negotiate-only", "--negotiation-tip="+tip.String(), t.URL))
}

// ask runs a command of Git's that talks to the server. The token stays off the command line, where
// anyone could read it.
func (t Target) ask(ctx context.Context, source *Source, args ...string) ([]string, error) {
	env := []string{
		"LC_ALL=C", "GIT_CONFIG_COUNT=3", "GIT_CONFIG_KEY_0=http.extraHeader", "GIT_CONFIG_VALUE_0=Authorization: " + t.authorization(),
		// Git cannot negotiate without these, and the user may have set others.
		"GIT_CONFIG_KEY_1=protocol.version", "GIT_CONFIG_VALUE_1=2",
		"GIT_CONFIG_KEY_2=fetch.negotiationAlgorithm", "GIT_CONFIG_VALUE_2=default",
	}
	return source.git(ctx, env, "", args...)
}
