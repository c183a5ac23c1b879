package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
)

const (
	// idBytesInName is how much of its ID names a credential that was given no name.
	idBytesInName = 12
	maxNameBytes  = 100
	maxPatterns   = 64
)

// Permission is what a credential allows.
type Permission struct {
	// Name is what rules and logs call the credential. No other may have it.
	Name   string            `json:"name,omitempty"`
	Access auth.Access       `json:"access"`
	Repo   string            `json:"repo,omitempty"`
	Refs   []cluster.Pattern `json:"refs,omitempty"`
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
	// Token is the secret, and is only in the answer that creates it.
	Token string `json:"token,omitempty"`
}

// Credentials is all the credentials of one kind, oldest first.
type Credentials struct {
	Credentials []Credential `json:"credentials"`
}

func (s *server) present(c *auth.Credential) Credential {
	shown := Credential{
		ID:         auth.ShortID(c.ID),
		Permission: Permission{Name: c.Name, Access: c.Access, Refs: c.Refs},
		Created:    c.Created, Expires: c.Expires, PublicKey: c.PublicKey, Trust: c.Trust,
	}
	for _, repo := range s.Catalog.State().Repos {
		if repo.ID == c.Repo {
			shown.Repo = repo.Name
		}
	}
	return shown
}

func (s *server) whoami(_ context.Context, r request) (Credential, error) {
	return s.present(&auth.Credential{ID: r.Who.ID, Name: r.Who.Name, Grant: r.Who.Grant, Expires: r.Who.Expires}), nil
}

func (s *server) listCredentials(kind auth.Kind) handler {
	return document(func(ctx context.Context, _ request) (Credentials, error) {
		if err := s.catchUp(ctx); err != nil {
			return Credentials{}, err
		}
		list := []Credential{}
		for _, c := range s.Catalog.Credentials() {
			if c.Kind == kind {
				list = append(list, s.present(c))
			}
		}
		slices.SortFunc(list, func(a, b Credential) int { return a.Created.Compare(b.Created) })
		return Credentials{list}, nil
	})
}

func (s *server) createCredential(kind auth.Kind) handler {
	return document(func(ctx context.Context, r request) (Credential, error) {
		var asked NewCredential
		if err := r.decode(&asked); err != nil {
			return Credential{}, err
		}
		grant, err := s.grant(asked.Permission)
		if err != nil {
			return Credential{}, err
		}
		record, secret, err := asked.record(kind, grant)
		if err != nil {
			return Credential{}, invalid("%v", err)
		}
		if err := checkName(&record); err != nil {
			return Credential{}, err
		}
		created := s.present(&record)
		created.Token = secret
		if err = s.Catalog.AddCredential(ctx, record); errors.Is(err, catalog.ErrExists) {
			err = conflict("%v, and rules go by names; choose another with --name, or revoke that one first", err)
		}
		return created, refusalAsConflict(err)
	})
}

func (s *server) grant(asked Permission) (auth.Grant, error) {
	grant := auth.Grant{Access: asked.Access, Refs: asked.Refs}
	if repo := s.Catalog.State().RepoNamed(asked.Repo); repo != nil {
		grant.Repo = repo.ID
	} else if asked.Repo != "" {
		return grant, notFound("there is no repository %.100q; `coppice repo list` shows those there are", asked.Repo)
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

func checkName(c *auth.Credential) error {
	if len(c.Name) > maxNameBytes || strings.ContainsFunc(c.Name, unicode.IsControl) {
		return invalid("a name is at most %d printable characters", maxNameBytes)
	}
	if strings.Contains(c.Name, ":") {
		return invalid("a name may not have a colon, since the ref log puts one between that name and the user's")
	}
	return nil
}

func (s *server) revokeCredential(kind auth.Kind) handler {
	return document(func(ctx context.Context, r request) (Credential, error) {
		var found []*auth.Credential
		for _, c := range s.Catalog.Credentials() {
			if id := r.http.PathValue("id"); c.Kind == kind && (auth.ShortID(c.ID) == id || c.Name == id) {
				found = append(found, c)
			}
		}
		switch {
		case len(found) == 0:
			// This may be a second try at a revocation that was saved and not enforced.
			missing := notFound("no %s has that id or name; `coppice %[1]s list` shows them", kind)
			return Credential{}, cmp.Or(s.enforce(ctx), missing)
		case len(found) > 1:
			return Credential{}, conflict("%d %ss have that name; give an id", len(found), kind)
		}
		if err := s.Catalog.Revoke(ctx, found[0]); err != nil {
			return Credential{}, refusalAsConflict(err)
		}
		return s.present(found[0]), s.enforce(ctx)
	})
}
