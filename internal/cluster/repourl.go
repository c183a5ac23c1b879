package cluster

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/protocol"
)

// A repository is named NAME or OWNER/NAME. The path of a Git URL names one, and may select some of its refs:
//
//	/REPO.git                   the listed refs, and the caller's own
//	/branch/NAME/~/REPO.git     trunk and NAME alone
//	/prefix/PREFIX/~/REPO.git   also every ref under PREFIX, as does /REPO.git/~/PREFIX
//	/~/REPO.git                 every ref, as does /REPO.git/~
//
// No name of a ref or a repository holds a ~, so both may hold slashes. Git takes a clone's folder from the end of the URL,
// and replaces that end to find a submodule such as ../lib.git, so the repository is best put last.

// DefaultOwner is the owner under which a repository with none also answers, for tools that insist on one.
const DefaultOwner = "coppice"

const branchPrefix, tagPrefix = "refs/heads/", "refs/tags/"

// reservedOwners begin other paths.
var reservedOwners = []string{"api", "branch", "prefix", DefaultOwner}

var namePart = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$`)

// CheckRepoName refuses a stored name that could not stand in a URL.
func CheckRepoName(name string) error {
	parts := strings.SplitN(name, "/", 2)
	if slices.ContainsFunc(parts, func(part string) bool { return !namePart.MatchString(part) || strings.HasSuffix(part, ".git") }) {
		return fmt.Errorf("%.100q cannot name a repository: write NAME or OWNER/NAME, each with up to 100 letters, digits, dots, "+
			"dashes and underscores; start with a letter or digit, and leave off .git", name)
	}
	if len(parts) == 2 && slices.Contains(reservedOwners, parts[0]) {
		return fmt.Errorf("%q cannot own a repository, since other URLs begin with that word", parts[0])
	}
	return nil
}

// StoredRepoName returns the name in the catalog of the repository that a user has named.
func StoredRepoName(typed string) string {
	if name, _ := strings.CutPrefix(typed, DefaultOwner+"/"); !strings.Contains(name, "/") {
		return name
	}
	return typed
}

// FullName returns the repository's name as OWNER/NAME.
func (r *Repo) FullName() string {
	if strings.Contains(r.Name, "/") {
		return r.Name
	}
	return DefaultOwner + "/" + r.Name
}

// RepoNamed returns the repository that a user has named, or nil. It is never a hidden one.
func (s *State) RepoNamed(typed string) *Repo {
	if repo := s.Repos.Get(StoredRepoName(typed)); repo.Served() {
		return repo
	}
	return nil
}

// RepoURL is what the path of a Git URL says. At most one of Prefix and Branch is set.
type RepoURL struct {
	// Repo is a stored name.
	Repo string
	// Prefix starts with refs/.
	Prefix string
	// Branch is a short name.
	Branch string
}

var errRepoURL = errors.New("a repository's URL ends in /REPO.git, /branch/NAME/~/REPO.git, /prefix/PREFIX/~/REPO.git or /~/REPO.git, " +
	"where REPO is NAME or OWNER/NAME")

// ParseRepoURL reads a path that has been unescaped. Its first slash and its .git are optional.
func ParseRepoURL(path string) (u RepoURL, _ error) {
	repo, after, selects := cutAtTilde(strings.TrimPrefix(path, "/"))
	switch word, selected, has := strings.Cut(repo, "/"); {
	case !selects:
	case repo == "":
		repo, u.Prefix = after, fullPrefix("")
	case word == "prefix" && selected != "":
		repo, u.Prefix = after, fullPrefix(selected)
	case word == "branch" && has:
		repo, u.Branch = after, shortName(selected)
		if err := protocol.CheckRefName(branchPrefix + u.Branch); err != nil {
			return RepoURL{}, fmt.Errorf("the URL names no branch: %w", err)
		}
	case strings.HasSuffix(repo, "/"):
		return RepoURL{}, errRepoURL
	default:
		u.Prefix = fullPrefix(after)
	}
	u.Repo = StoredRepoName(strings.TrimSuffix(strings.TrimSuffix(repo, "/"), ".git"))
	if strings.Contains(u.Repo, "/") && CheckRepoName(u.Repo) != nil {
		return RepoURL{}, errRepoURL
	}
	return u, nil
}

// cutAtTilde divides a path around its first ~, if that is a whole part of it.
func cutAtTilde(path string) (before, after string, found bool) {
	before, after, found = strings.Cut(path, "~")
	before, follows := strings.CutSuffix(before, "/")
	after, precedes := strings.CutPrefix(after, "/")
	begins, ends := follows || before == "", precedes || after == ""
	isPart := begins && ends
	if found && isPart {
		return before, after, true
	}
	return path, "", false
}

func fullPrefix(typed string) string {
	switch {
	case typed == "":
		return "refs/"
	case strings.HasPrefix(typed, "refs/"):
		return typed
	}
	return branchPrefix + typed
}

func shortName(ref string) string {
	if name, ok := strings.CutPrefix(ref, branchPrefix); ok {
		return name
	}
	return strings.TrimPrefix(ref, tagPrefix)
}

// BranchPath returns the escaped path of the URL for one branch or tag, given its full name. Any other ref has no such
// URL, and gets that of a prefix.
func BranchPath(repo, ref string) string {
	form := "/branch/"
	if name := shortName(ref); name == ref {
		form = "/prefix/"
	} else if name == shortName(name) {
		ref = name
	}
	return (&url.URL{Path: form + ref + "/~/" + repo + ".git"}).EscapedPath()
}
