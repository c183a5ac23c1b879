package importer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/silence"
)

// maxRefusalBytes bounds what is shown of an answer that is not Git's.
const maxRefusalBytes = 1000

// Target is the repository to import into.
type Target struct {
	// URL ends in .git. An administrator's Token also lets in the malformed objects of old histories.
	URL, Token string
	Trunk      string
	// User is the name under which the refs' records and logs show the pushes.
	User string
	// Mirrors has refs forced and deleted as the updates say, even unlisted ones.
	Mirrors bool

	client *api.Client
	repo   string
}

// User begins the name under which an import pushes.
const User = "import"

func (t Target) authorization() string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(t.User+":"+t.Token))
}

// push speaks Git's protocol itself, since `git push` matches each refspec against every ref on both sides.
func (t Target) push(ctx context.Context, updates []protocol.Update, pack io.Reader) (*protocol.Report, error) {
	url, options := t.URL, []string{"lenient"}
	if t.Mirrors {
		url, options = t.URL+"/~", append(options, "mirror")
	}
	var commands bytes.Buffer
	w := protocol.NewWriter(&commands)
	(&protocol.PushRequest{
		Updates: updates, Options: options,
		Capabilities: protocol.Capabilities{"report-status", "side-band-64k", "push-options", "quiet", protocol.FormatCapability(protocol.FormatOf(updates))},
	}).Write(w)
	if err := w.Send(); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/git-receive-pack", io.MultiReader(&commands, pack))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", t.authorization())
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	response, err := silence.Do(http.DefaultClient, request, MaxSilence)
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

// List returns all the server's refs.
func (t Target) List(ctx context.Context, source *Source) (map[string]object.ID, error) {
	env, err := t.Env(ctx, source, t.URL+"/~")
	if err != nil {
		return nil, err
	}
	lines, err := source.Git(ctx, env, "", "ls-remote", "--refs", t.URL+"/~")
	if err != nil {
		return nil, err
	}
	return ParseListing(lines)
}

// ParseListing reads the lines of `git ls-remote`.
func ParseListing(lines []string) (_ map[string]object.ID, err error) {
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
	env, err := t.Env(ctx, source, t.URL)
	if err != nil {
		return nil, err
	}
	return parseIDs(source.Git(ctx, env, "", "fetch", "--negotiate-only", "--negotiation-tip="+tip.String(), t.URL))
}

// Env returns the variables with which Git, run in source, can talk to one of the server's URLs, and has any more settings.
func (t Target) Env(ctx context.Context, source *Source, url string, more ...string) ([]string, error) {
	headers, err := t.headerSettings(ctx, source, url)
	// Git cannot negotiate without the last two, and the user may have set others.
	return Settings(append(slices.Concat(more, headers), "http.lowSpeedLimit", "1", "http.lowSpeedTime", fmt.Sprint(MaxSilence.Seconds()),
		"protocol.version", "2", "fetch.negotiationAlgorithm", "default")...), err
}
