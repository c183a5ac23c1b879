package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

const (
	listingTimeout = 10 * time.Minute
	// maxPushedRefs bounds the command line of one push to the other server.
	maxPushedRefs = 100
)

// remote is the other server. Only this machine's Git talks to it, so the user's keys, helpers and proxies all work.
type remote struct {
	// url has no secret, and is all that is ever shown or given to Git as an argument.
	url string
	// place is the same for the usual spellings of one repository, over HTTP and SSH.
	place string
	// rough is the place with nothing to tell apart the homes of two SSH users, or the folders app and app.git. 0.5 went by that.
	rough string
	// login is for origin, which is a scheme and a host.
	login  *url.Userinfo
	origin string
}

var scpLike = regexp.MustCompile(`^(\w[^@:/]*@)?(\w[^@:/]*|\[[^@\]]+\]):([^@:]*)$`)

// errBadURL does not repeat the URL, which may hold a secret.
var errBadURL = errors.New("the URL must look like https://USER:TOKEN@HOST/PATH, ssh://USER@HOST/PATH, USER@HOST:PATH or file:///PATH; " +
	"percent-encode any special character of a password")

func parseRemote(typed string) (r remote, err error) {
	place := func(host, path string) string {
		return strings.ToLower(host) + "/" + strings.Trim(strings.TrimSuffix(strings.TrimRight(path, "/"), ".git"), "/")
	}
	if !strings.Contains(typed, "://") {
		if parts := scpLike.FindStringSubmatch(typed); parts != nil {
			r = remote{url: typed, rough: place(parts[2], parts[3])}
			r.place = homeOf(strings.TrimSuffix(parts[1], "@"), parts[3]) + r.rough
			return r, nil
		}
		if typed == "" || strings.ContainsAny(typed, ":@") {
			return r, errBadURL
		}
		path, err := filepath.Abs(typed)
		return remote{url: path, place: place("", path) + besideNamesake(path), rough: place("", path)}, err
	}
	u, err := url.Parse(typed)
	// A password with a slash in it can pass for a port and a path.
	if misread := err != nil || strings.ContainsAny(typed, "?#") || u.Host != "" && strings.Contains(u.Path, "@"); misread {
		return r, errBadURL
	}
	_, hasPassword := u.User.Password()
	switch {
	case u.Scheme == "http", u.Scheme == "https":
		r.login, r.origin, u.User = u.User, u.Scheme+"://"+u.Host, nil
	case u.Scheme == "ssh" && !hasPassword, u.Scheme == "file" && u.User == nil:
	default:
		return r, errBadURL
	}
	r.url, r.rough = u.String(), place(u.Host, u.Path)
	switch r.place = r.rough; {
	case u.Scheme == "file":
		r.place += besideNamesake(u.Path)
	case u.Scheme == "ssh" && strings.HasPrefix(u.Path, "/~/"):
		r.place = homeOf(u.User.Username(), u.Path[1:]) + r.rough
	}
	return r, nil
}

// homeOf marks the place of a path that is in an SSH user's home. The user "git" is a forge's, whose paths are the same over HTTP.
func homeOf(user, path string) string {
	if user == "" || user == "git" || strings.HasPrefix(path, "/") {
		return ""
	}
	return user + "@"
}

// besideNamesake marks the place of the folder app if there is also an app.git.
func besideNamesake(path string) string {
	path = strings.TrimSuffix(filepath.Clean(path), "/.git")
	_, absent := os.Stat(path)
	_, namesakeAbsent := os.Stat(path + ".git")
	if absent != nil || namesakeAbsent != nil {
		return ""
	}
	return "/.git"
}

// sharesAgreements reports whether another place may have the same rough one.
func (r remote) sharesAgreements() bool { return r.place != r.rough }

// user is the name under which a command pushes the remote's refs here. It tells them from those of any other server.
func (r remote) user(command string) string {
	return fmt.Sprintf("%s-%.4x", command, sha256.Sum256([]byte(r.place)))
}

// ImportUser returns the name under which to import a folder, so that a mirror of the same repository follows those refs.
// A `git clone --mirror` stands for its origin, and any other clone for itself. That is only a guess, so no ref is forced on it alone.
func ImportUser(ctx context.Context, source *importer.Source) string {
	ask := func(args ...string) string {
		lines, _ := source.Git(ctx, nil, "", args...) // Git fails if a setting is absent.
		return strings.Join(lines, "")
	}
	place := ask("rev-parse", "--absolute-git-dir")
	if ask("config", "--bool", "remote.origin.mirror") == "true" && ask("config", "remote.origin.fetch") == "+refs/*:refs/*" {
		place = ask("config", "remote.origin.url")
	}
	r, err := parseRemote(place)
	if err != nil {
		return importer.User
	}
	return r.user(importer.User)
}

// env gives Git the URL's login by a helper, which takes the place of the user's own if they could store a secret.
func (r remote) env() []string {
	const helper = `!f() { printf 'username=%s\npassword=%s\n' "$COPPICE_MIRROR_USER" "$COPPICE_MIRROR_PASSWORD"; }; f`
	settings := []string{"http.lowSpeedLimit", "1", "http.lowSpeedTime", "600", "push.pushOption", ""}
	if r.login == nil {
		return importer.Settings(settings...)
	}
	password, _ := r.login.Password()
	key := "credential." + r.origin
	if len(r.secrets()) > 0 {
		settings = append(settings, key+".helper", "")
	}
	settings = append(settings, key+".username", r.login.Username(), key+".helper", helper)
	return append(importer.Settings(settings...), "COPPICE_MIRROR_USER="+r.login.Username(), "COPPICE_MIRROR_PASSWORD="+password)
}

// secrets include a long user name, since some servers take a token there.
func (r remote) secrets() (secrets []string) {
	const minTokenBytes = 20
	if name := r.login.Username(); len(name) >= minTokenBytes && !strings.Contains(name, "@") {
		secrets = append(secrets, name)
	}
	if password, _ := r.login.Password(); password != "" {
		secrets = append(secrets, password)
	}
	return secrets
}

// redact is for what Git or the server says.
func (r remote) redact(text string) string {
	for _, secret := range r.secrets() {
		text = strings.ReplaceAll(text, secret, "[secret]")
	}
	return text
}

// links are what a server says of its symbolic refs.
type links struct {
	// head is its default branch.
	head    string
	aliases map[string]bool
	// namesAliases is false before version 2 of the protocol, which tells only of HEAD.
	namesAliases bool
}

// list returns the server's branches and tags.
func (r remote) list(ctx context.Context, git cache) (refs map[string]object.ID, l links, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	trace, err := filepath.Abs(filepath.Join(git.folder.Name(), "listing-trace"))
	if err != nil {
		return nil, l, err
	}
	if err := os.WriteFile(trace, nil, 0o600); err != nil {
		return nil, l, err
	}
	defer os.Remove(trace)
	env := append(r.env(), "GIT_TRACE2_EVENT="+trace)
	lines, err := git.Git(ctx, env, "", "ls-remote", "--symref", r.url, "HEAD", "refs/heads/*", "refs/tags/*")
	if err != nil {
		return nil, l, err
	}
	events, err := os.ReadFile(trace)
	if err != nil {
		return nil, l, err
	}
	l = links{aliases: map[string]bool{}, namesAliases: bytes.Contains(events, []byte(`"key":"negotiated-version","value":"2"`))}
	var tips []string
	for _, line := range lines {
		link, isLink := strings.CutPrefix(line, "ref: ")
		switch target, name, _ := strings.Cut(link, "\t"); {
		case !isLink:
			tips = append(tips, line)
		case name == "HEAD":
			l.head = target
		default:
			l.aliases[name] = true
		}
	}
	if refs, err = importer.ParseListing(tips); err != nil {
		return nil, l, fmt.Errorf("the listing of %s: %w", r.url, err)
	}
	maps.DeleteFunc(refs, func(ref string, _ object.ID) bool { return !isMirrored(ref) || strings.HasSuffix(ref, "^{}") })
	for ref, id := range refs {
		if id.IsZero() {
			return nil, l, fmt.Errorf("%s has a damaged ref, %s; repair or delete it", r.url, ref)
		}
	}
	return refs, l, nil
}

func isBranch(ref string) bool { return strings.HasPrefix(ref, "refs/heads/") }

func isMirrored(ref string) bool { return isBranch(ref) || strings.HasPrefix(ref, "refs/tags/") }

const unreported = "the other server did not say whether it took the push"

// push makes each update only if its ref is still where it was listed. One counts as made only if the server says so.
func (r remote) push(ctx context.Context, git *importer.Source, updates []protocol.Update, flags ...string) (importer.Rejections, error) {
	rejected := importer.Rejections{}
	args := []string{"push", "--porcelain", "--no-verify", "--no-follow-tags", "--no-recurse-submodules", r.url}
	args = append(args, flags...)
	for _, u := range updates {
		args = append(args, "--force-with-lease="+u.Ref+":"+idOrNothing(u.Old), idOrNothing(u.New)+":"+u.Ref)
		rejected[u.Ref] = unreported
	}
	lines, err := git.Talk(ctx, importer.MaxSilence, r.env(), "", args...)
	for _, line := range lines {
		fields := strings.SplitN(line, "\t", 3)
		if len(fields) < 3 || strings.HasPrefix(fields[2], "[remote failure]") { // That is Git's word for no report.
			continue
		}
		if _, ref, _ := strings.Cut(fields[1], ":"); fields[0] == "!" {
			rejected[ref], err = "the other server says: "+r.redact(fields[2]), nil
		} else if strings.Contains(" +-*=", fields[0]) {
			delete(rejected, ref)
		}
	}
	return rejected, err
}

func idOrNothing(id object.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}
