package backup

import (
	"encoding/json"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/transfer"
)

// identity tells a repository from every other. Its origin has only its cluster and its number, and disks that are put back give
// out the same numbers again. So the rest is what it was made from: a random salt, and any backup.
type identity struct{ origin, salt, restoredFrom string }

func decodeSettings(settings []byte) (repo cluster.Repo) {
	_ = json.Unmarshal(settings, &repo) // A node wrote them, and a checksum covers them.
	return repo
}

func identify(origin string, settings []byte) identity {
	repo := decodeSettings(settings)
	return identity{origin, repo.LandingKey.Salt, repo.RestoredFrom}
}

func (i identity) is(other identity) bool {
	if i.salt == "" || other.salt == "" { // The oldest repositories were given theirs by an upgrade.
		i.salt = other.salt
	}
	return i == other
}

func (m *manifest) identity() identity { return identify(m.Origin, m.Settings) }

func (m *manifest) isOf(repo transfer.Description) bool {
	return m.identity().is(identify(repo.Origin, repo.Settings))
}
