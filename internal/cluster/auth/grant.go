// Package auth decides who a caller is and what they may do. Credentials are checked against the
// node's own copy of the catalog group, so a check costs no network call. Only hashes of secrets are
// stored, and no error or record here ever holds a secret.
//
//	grant.go                        what a credential allows, and who a caller is
//	credential.go, key.go           the stored records of tokens and SSH keys
//	checker.go                      from a token of any kind to an Identity
//	shared.go                       who counts as one of a fleet under one user name
//	issue.go                        the reference to a credential that links and changes keep, and how it is resolved
//	mint.go                         signed tokens that other tokens make, and their revocation
//	trust.go, claims.go, issuer.go  the tokens of OpenID Connect issuers
//	secret.go                       what follows from the cluster's secret, and what outlasts it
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
	// Read allows fetching from some repositories.
	Read Access = 1 + iota
	// Write allows pushing to them too.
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
	Access Access `json:"access,omitzero"`
	// Repos are the repositories concerned, unless Access is Admin. They are ids, so that a grant
	// does not pass to a later repository of the same name.
	Repos List[cluster.RepoID] `json:"repo,omitempty"`
	// Refs, if any, match the only refs that may be changed. They do not limit reading.
	Refs []cluster.Pattern `json:"refs,omitempty"`
	// Shared declares that many clients use the credential under one user name. They are listed only that name's latest
	// refs. It allows nothing more, so any token may mint a shared one.
	Shared bool `json:"shared,omitempty"`
}

// Validate refuses a grant that would not mean what its author thinks.
func (g Grant) Validate() error {
	switch {
	case g.Access < Read || g.Access > Admin:
		return errors.New("access must be read, write or admin")
	case g.Access == Admin && len(g.Repos) > 0:
		return errors.New("admin access covers every repository, so it cannot name one")
	case g.Access != Admin && len(g.Repos) == 0:
		return errors.New("read and write access need a repository")
	case g.Access != Write && len(g.Refs) > 0:
		return errors.New("ref patterns limit pushes, so they need write access")
	}
	return nil
}

// Allows reports whether the grant gives this access to a repository.
func (g Grant) Allows(repo cluster.RepoID, access Access) bool {
	if g.Access == Admin {
		return true
	}
	return g.Access >= access && slices.Contains(g.Repos, repo)
}

// covers refuses a grant that allows anything which g does not.
func (g Grant) covers(narrower Grant) error {
	if g.Access == Admin {
		return errors.New("an administrator's tokens are stored, not minted")
	}
	if narrower.Access > g.Access {
		return fmt.Errorf("a token with %v access cannot mint one with %v access", g.Access, narrower.Access)
	}
	for _, repo := range narrower.Repos {
		if !g.Allows(repo, Read) {
			return errors.New("a token cannot mint one for a repository that it does not open")
		}
	}
	for _, pattern := range narrower.Refs {
		// Taken as a name, a pattern matches another only if each of its stars falls within one of the other's.
		if !g.matchesEitherName(string(pattern)) {
			return fmt.Errorf("%.200s is not within any one of the token's own patterns, %v", pattern, g.Refs)
		}
	}
	return nil
}

// MayChange reports whether the grant allows creating, moving or deleting a ref. A push to
// refs/for/x changes refs/heads/x, so it is allowed by a pattern for either name: one for
// refs/for/x alone lets its holder land changes but not push directly.
func (g Grant) MayChange(repo cluster.RepoID, ref string) bool {
	return g.Allows(repo, Write) && g.matchesEitherName(ref)
}

func (g Grant) matchesEitherName(ref string) bool {
	if branch, queued := strings.CutPrefix(ref, cluster.QueuePrefix); queued && g.matches("refs/heads/"+branch) {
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
	// logs use the Name. For a minted token, both are those of its root.
	ID   string
	Name string
	// Minted is the ID of a minted token, and Label is what its parent called it, which proves nothing.
	Minted, Label string
	// User is whatever the client gave as its user name. It says whose refs are listed, and proves nothing.
	User string
	// Subject is who the issuer of a signed token says that its holder is.
	Subject string
	Grant
	// ForAdmin is set if the proof is a pass, and an administrator's.
	ForAdmin bool
	// Created is when the credential's record was made. Expires, if set, is when the proof runs out.
	Created, Expires time.Time

	signer Signer
	// claims are those of an issuer's token. One that is minted from it has none.
	claims claims
	// opensAll says that the proof is good for every repository of its record. A minted token, a pass or a link is not.
	opensAll bool
	// sharedUsers are the record's.
	sharedUsers []string
}

func (who Identity) noLaterThanExpiry(t time.Time) time.Time {
	if !who.Expires.IsZero() && who.Expires.Before(t) {
		return who.Expires
	}
	return t
}

// Root is the ID of the stored credential that the caller's rights come from. Owners, quotas and shares go by it.
func (who Identity) Root() string { return who.ID }

// Person is the best name that there is for the holder of the credential: a verified one, if there is one.
func (who Identity) Person() string { return cmp.Or(who.Subject, who.User) }

// String names the caller in logs.
func (who Identity) String() string {
	if who.Person() == "" {
		return who.Name
	}
	return who.Person() + "@" + who.Name
}
