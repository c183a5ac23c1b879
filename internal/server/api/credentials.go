package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
	"unicode"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/gateway"
)

const (
	// idBytesInName is how much of its ID names a credential that was given no name.
	idBytesInName = 12
	maxNameBytes  = 100
	maxPatterns   = 64
	maxGrantRepos = 1000
)

// Permission is what a credential allows.
type Permission struct {
	// Name is what rules and logs call the credential. No other may have it.
	Name   string      `json:"name,omitempty"`
	Access auth.Access `json:"access,omitzero"`
	// A request may give Repo, Repos or both. In an answer, Repo is the first of Repos.
	Repo  string            `json:"repo,omitempty"`
	Repos []string          `json:"repos,omitempty"`
	Refs  []cluster.Pattern `json:"refs,omitempty"`
	// Shared declares that many clients will use it under one user name.
	Shared bool `json:"shared,omitempty"`
}

// NewCredential asks for a token, or with PublicKey for a key, or with Trust for a trust.
type NewCredential struct {
	Permission
	TTL       Duration    `json:"ttl,omitempty"`
	PublicKey string      `json:"public_key,omitempty"`
	Trust     *auth.Trust `json:"trust,omitempty"`
}

// Credential is a token, a key or a trust.
type Credential struct {
	ID string `json:"id"`
	Permission
	Created   time.Time   `json:"created,omitzero"`
	Expires   time.Time   `json:"expires,omitzero"`
	PublicKey string      `json:"public_key,omitempty"`
	Trust     *auth.Trust `json:"trust,omitempty"`
	// Root, for a minted token, names the stored credential that it counts as. Subject is its holder, as an issuer names them.
	Root    string `json:"root,omitempty"`
	Subject string `json:"subject,omitempty"`
	// SharedUsers is how many user names an upgrade has declared it to be shared for.
	SharedUsers int `json:"shared_users,omitempty"`
	// Token is the secret, and is only in the answer that creates it.
	Token string `json:"token,omitempty"`
}

// Credentials is a page of the credentials of one kind, oldest first.
type Credentials struct {
	Credentials []Credential `json:"credentials"`
	// Next, if there are more, is the "after" that gets them.
	Next string `json:"next,omitempty"`
}

func (s *server) present(c *auth.Credential) Credential {
	shown := Credential{
		ID:         auth.ShortID(c.ID),
		Permission: Permission{Name: c.Name, Access: c.Access, Refs: c.Refs, Shared: c.Shared},
		Created:    c.Created, Expires: c.Expires, PublicKey: c.PublicKey, Trust: c.Trust, SharedUsers: len(c.SharedUsers),
	}
	for _, id := range c.Repos {
		if repo := s.Catalog.State().RepoByID(id); repo != nil {
			shown.Repos = append(shown.Repos, repo.Title())
		}
	}
	slices.Sort(shown.Repos)
	shown.Repos = slices.Compact(shown.Repos)
	if len(shown.Repos) > 0 {
		shown.Repo = shown.Repos[0]
	}
	return shown
}

// whoami answers an administrator even in an outage, for the console's sake. Any other grant names repositories and refs.
func (s *server) whoami(ctx context.Context, r request) (Credential, error) {
	if r.Who.Access != auth.Admin {
		if err := cmp.Or(s.Gateway.Vouch(ctx, r.Call), s.Gateway.Confirm(ctx, r.Call)); err != nil {
			return Credential{}, err
		}
	}
	return s.presentCaller(r.Who), nil
}

// listCredentials gives them all, unless a limit is asked for.
func (s *server) listCredentials(kind auth.Kind) handler {
	return document(func(ctx context.Context, r request) (Credentials, error) {
		limit, err := r.limit()
		if err = cmp.Or(err, s.catchUp(ctx)); err != nil {
			return Credentials{}, err
		}
		all, after, paged := s.Catalog.Credentials(), r.query("after"), r.query("limit") != ""
		start := sort.Search(len(all), func(i int) bool { return placeOf(all[i]) > after })
		rest := slices.DeleteFunc(all[start:], func(c *auth.Credential) bool { return c.Kind != kind })
		page := Credentials{Credentials: []Credential{}}
		if paged && len(rest) > limit {
			rest, page.Next = rest[:limit], placeOf(rest[limit-1])
		}
		for _, c := range rest {
			page.Credentials = append(page.Credentials, s.present(c))
		}
		return page, nil
	})
}

// placeOf sorts as the catalog's list does, and still marks the place once that credential is revoked.
func placeOf(c *auth.Credential) string {
	return fmt.Sprintf("%019d-%s", c.Created.UnixNano(), auth.ShortID(c.ID))
}

func (s *server) createCredential(kind auth.Kind) func(context.Context, request) (Credential, error) {
	return func(ctx context.Context, r request) (Credential, error) {
		asked, grant, err := s.readNewCredential(ctx, r)
		if err != nil {
			return Credential{}, err
		}
		record, secret, err := asked.record(kind, grant)
		if err != nil {
			return Credential{}, invalid("%v", err)
		}
		if err := checkName(record.Name); err != nil { // A key may be named after its comment.
			return Credential{}, err
		}
		created := s.present(&record)
		created.Token = secret
		if err = s.Catalog.AddCredential(ctx, record); errors.Is(err, catalog.ErrExists) {
			err = conflict("%v, and rules go by names; choose another with --name, or revoke that one first", err)
		}
		return created, refusalAsConflict(err)
	}
}

func (s *server) readNewCredential(ctx context.Context, r request) (asked NewCredential, grant auth.Grant, err error) {
	if err := r.decode(&asked); err != nil {
		return asked, grant, err
	}
	grant, err = s.grant(r.Who, asked.Permission)
	if problem, is := errors.AsType[*gateway.Problem](err); is && problem.Status == http.StatusNotFound {
		if err := s.catchUp(ctx); err != nil { // This node may have missed a restore.
			return asked, grant, err
		}
		r.Who.Refresh(s.Catalog)
		grant, err = s.grant(r.Who, asked.Permission)
	}
	return asked, grant, cmp.Or(err, checkName(asked.Name))
}

func (s *server) grant(by auth.Identity, asked Permission) (auth.Grant, error) {
	grant := auth.Grant{Access: asked.Access, Refs: asked.Refs, Shared: asked.Shared}
	if asked.Repo != "" {
		asked.Repos = append(asked.Repos, asked.Repo)
	}
	if len(asked.Repos) > maxGrantRepos {
		return grant, invalid("a credential may name at most %d repositories", maxGrantRepos)
	}
	for _, name := range asked.Repos {
		repo := s.Catalog.State().RepoNamed(name)
		if repo == nil || !by.Allows(repo.ID, auth.Read) { // A token must not learn which others exist.
			return grant, notFound("there is no repository %.100q that this token opens; `coppice repo list` shows those there are", name)
		}
		if !slices.Contains(grant.Repos, repo.ID) {
			grant.Repos = append(grant.Repos, repo.ID)
		}
	}
	if err := grant.Validate(); err != nil {
		return grant, invalid("%v", err)
	}
	if len(grant.Refs) > maxPatterns {
		return grant, invalid("a credential may have at most %d ref patterns", maxPatterns)
	}
	return grant, checkPatterns(grant.Refs)
}

func (asked *NewCredential) record(kind auth.Kind, grant auth.Grant) (c auth.Credential, secret string, err error) {
	switch kind {
	case auth.KindToken:
		secret = auth.NewSecret()
		c = auth.NewToken(secret, asked.Name, grant)
	case auth.KindKey:
		c, err = auth.NewKey(asked.PublicKey, asked.Name, grant)
	case auth.KindTrust:
		c, err = auth.NewTrust(*cmp.Or(asked.Trust, &auth.Trust{}), asked.Name, grant)
	}
	if err != nil {
		return c, "", err
	}
	c.Name = cmp.Or(c.Name, string(kind)+"-"+c.ID[:idBytesInName])
	if asked.TTL > 0 {
		c.Expires = c.Created.Add(time.Duration(asked.TTL))
	}
	return c, secret, nil
}

func checkName(name string) error {
	if len(name) > maxNameBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return invalid("a name is at most %d printable characters", maxNameBytes)
	}
	if strings.Contains(name, ":") {
		return invalid("a name may not have a colon, since the ref log puts one between that name and the user's")
	}
	return nil
}

func (s *server) revokeCredential(kind auth.Kind) func(context.Context, request) (Credential, error) {
	return func(ctx context.Context, r request) (Credential, error) {
		found := s.credentialsNamed(kind, r)
		switch {
		case len(found) == 0:
			// This may be a second try at a revocation that was saved and not enforced.
			missing := notFound("no %s has that id or name; `coppice %[1]s list` shows them", kind)
			return Credential{}, cmp.Or(s.enforce(ctx), missing)
		case len(found) > 1:
			return Credential{}, conflict("%d %ss have that name; give an id", len(found), kind)
		}
		ctx, cancel := outlastingCaller(ctx)
		defer cancel()
		if err := s.Catalog.Revoke(ctx, found[0]); err != nil {
			return Credential{}, refusalAsConflict(err)
		}
		return s.present(found[0]), s.enforce(ctx)
	}
}

// credentialsNamed returns those of a kind whose id or name is in a request's path.
func (s *server) credentialsNamed(kind auth.Kind, r request) []*auth.Credential {
	id := auth.RecordID(s.Catalog, r.http.PathValue("id"))
	return slices.DeleteFunc(s.Catalog.Credentials(), func(c *auth.Credential) bool {
		return c.Kind != kind || auth.ShortID(c.ID) != id && c.Name != id
	})
}

// Sharing says whether many clients use a credential under one user name.
type Sharing struct {
	Shared *bool `json:"shared"`
}

// shareCredential takes the place of whatever an upgrade has declared.
func (s *server) shareCredential(kind auth.Kind) func(context.Context, request) (Credential, error) {
	return func(ctx context.Context, r request) (Credential, error) {
		var asked Sharing
		if err := cmp.Or(r.decode(&asked), s.catchUp(ctx)); err != nil {
			return Credential{}, err
		}
		found := s.credentialsNamed(kind, r)
		switch {
		case asked.Shared == nil:
			return Credential{}, invalid("give shared, as true or false")
		case len(found) == 0:
			return Credential{}, notFound("no stored %s has that id or name; `coppice %[1]s list` shows them", kind)
		case len(found) > 1:
			return Credential{}, conflict("%d %ss have that name; give an id", len(found), kind)
		}
		edit := func(c auth.Credential) (auth.Credential, bool) {
			c.Shared, c.SharedUsers, c.SharedUsersCounted = *asked.Shared, nil, false
			return c, c.ID == found[0].ID
		}
		edited, _ := edit(*found[0])
		return s.present(&edited), s.Catalog.EditCredentials(ctx, edit)
	}
}
