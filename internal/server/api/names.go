package api

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/owners"
)

// maxNamers bounds an answer (I7).
const maxNamers = 100

// Namer is a credential, and about how much room the names that it has left take in all the shards.
type Namer struct {
	ID string `json:"id"`
	// Name is empty once the credential is gone.
	Name  string `json:"name,omitempty"`
	Bytes int64  `json:"bytes"`
}

// Namers has the heaviest first.
type Namers struct {
	Credentials []Namer `json:"credentials"`
}

func (s *server) listNamers(ctx context.Context, _ request) (Namers, error) {
	if err := s.catchUp(ctx); err != nil {
		return Namers{}, err
	}
	weights, err := owners.Names{DB: s.ObjectDB.RefDB}.Weigh(ctx)
	all, known := []Namer{}, s.namesByID()
	for id, bytes := range weights {
		all = append(all, Namer{id, known[id], bytes})
	}
	slices.SortFunc(all, func(a, b Namer) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.ID, b.ID)) })
	return Namers{all[:min(len(all), maxNamers)]}, err
}

// forgetNames takes an administrator's word, since a user's next credential inherits the names of the last.
func (s *server) forgetNames(ctx context.Context, r request) (Namer, error) {
	if err := s.catchUp(ctx); err != nil {
		return Namer{}, err
	}
	id := r.http.PathValue("id")
	if name, stands := s.namesByID()[id]; stands {
		return Namer{}, conflict("%s has not been revoked, and its holders count on their names; revoke it first", cmp.Or(name, id))
	}
	bytes, err := owners.Names{DB: s.ObjectDB.RefDB}.ForgetCredential(ctx, id)
	if err == nil && bytes == 0 {
		err = notFound("no credential with that id has left any names; `coppice names list` shows those that have")
	}
	return Namer{ID: id, Bytes: bytes}, err
}

func (s *server) namesByID() map[string]string {
	names := map[string]string{}
	for _, c := range s.Catalog.Credentials() {
		names[auth.ShortID(c.ID)] = c.Name
	}
	return names
}
