// Package auth decides who a caller is and what they may do. Credentials are checked against the
// node's own copy of the catalog group, so a check costs no network call. Only hashes of secrets are
// stored, and no error or record here ever holds a secret.
package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// Access is a level of permission. Each level includes those below it.
type Access uint8

// The levels of access.
const (
	// Read allows fetching from one repository.
	Read Access = 1 + iota
	// Write allows pushing to it too.
	Write
	// Admin allows everything, in every repository.
	Admin
)

var accessNames = [...]string{"none", "read", "write", "admin"}

func (a Access) String() string {
	if a > Admin {
		return fmt.Sprintf("access(%d)", uint8(a))
	}
	return accessNames[a]
}

// MarshalText writes the level's name.
func (a Access) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (a *Access) UnmarshalText(text []byte) error {
	level := slices.Index(accessNames[:], string(text))
	if level < int(Read) {
		return fmt.Errorf("access is %.32q; it must be read, write or admin", text)
	}
	*a = Access(level)
	return nil
}

// Grant is what a credential allows.
type Grant struct {
	Access Access `json:"access"`
	// Repo is the one repository concerned, unless Access is Admin. It is an id, so that a grant
	// does not pass to a later repository of the same name.
	Repo cluster.RepoID `json:"repo,omitempty"`
	// Refs, if any, match the only refs that may be changed. They do not limit reading.
	Refs []cluster.Pattern `json:"refs,omitempty"`
}

// Validate refuses a grant that would not mean what its author thinks.
func (g Grant) Validate() error {
	switch {
	case g.Access < Read || g.Access > Admin:
		return errors.New("access must be read, write or admin")
	case g.Access == Admin && g.Repo != 0:
		return errors.New("admin access covers every repository, so it cannot name one")
	case g.Access != Admin && g.Repo == 0:
		return errors.New("read and write access need a repository")
	case g.Access != Write && len(g.Refs) > 0:
		return errors.New("ref patterns limit pushes, so they need write access")
	}
	return nil
}

// Allows reports whether the grant gives this access to a repository.
func (g Grant) Allows(repo cluster.RepoID, access Access) bool {
	return g.Access == Admin || g.Repo == repo && g.Access >= access
}

// MayChange reports whether the grant allows creating, moving or deleting a ref. A push to
// refs/for/x changes refs/heads/x, so it is allowed by a pattern for either name: one for
// refs/for/x alone lets its holder land changes but not push directly.
func (g Grant) MayChange(repo cluster.RepoID, ref string) bool {
	if !g.Allows(repo, Write) {
		return false
	}
	if branch, queued := strings.CutPrefix(ref, "refs/for/"); queued && g.matches("refs/heads/"+branch) {
		return true
	}
	return g.matches(ref)
}

func (g Grant) matches(ref string) bool {
	return len(g.Refs) == 0 || slices.ContainsFunc(g.Refs, func(p cluster.Pattern) bool { return p.Match(ref) })
}

// RefPattern reads a pattern as people type it: one that does not start with refs/ names branches.
func RefPattern(typed string) cluster.Pattern {
	if typed == "*" || strings.HasPrefix(typed, "refs/") {
		return cluster.Pattern(typed)
	}
	return cluster.Pattern("refs/heads/" + typed)
}

// Identity is a caller whose credential has been checked.
type Identity struct {
	// ID tells the credential from every other, and Name is what its owner called it. Rules and
	// logs use the Name.
	ID   string
	Name string
	// User is whatever the client gave as its user name. It selects a view and proves nothing.
	User string
	// Subject is who the issuer of a signed token says that its holder is.
	Subject string
	Grant
	// Created is when the credential's record was made. Expires, if set, is when the proof runs out.
	Created, Expires time.Time
}

// Root is the ID of the stored credential that the caller's rights come from. Owners, quotas and shares go by it.
func (who Identity) Root() string { return who.ID }

// Issue names the record that gave the caller these rights.
func (who Identity) Issue() Issue { return Issue{who.ID, who.Created.UnixNano()} }

// Person is the best name that there is for the holder of the credential: a verified one, if there is one.
func (who Identity) Person() string { return cmp.Or(who.Subject, who.User) }

// String names the caller in logs.
func (who Identity) String() string {
	if who.Person() == "" {
		return who.Name
	}
	return who.Person() + "@" + who.Name
}
