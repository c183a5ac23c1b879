package checks

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

// maxSeconders bounds those of one change (I7). Later ones displace none, or they could keep it from landing by their writes.
const maxSeconders = 8

// A Seconder has pushed a change that was waiting already. The fields are as in a Change.
type Seconder struct {
	Pusher       string     `json:"pusher"`
	User         string     `json:"user"`
	Credential   auth.Issue `json:"credential"`
	Options      string     `json:"options,omitempty"`
	RestoredFrom string     `json:"restored_from,omitempty"`
	Cluster      string     `json:"cluster,omitempty"`
}

// Second notes another who wants the change to land, and reports whether that is to be saved. A change that is Held becomes theirs.
func (c *Change) Second(by Seconder) bool {
	if c.Held != "" {
		c.handTo(by, c.Seconders)
		return true
	}
	isSame := func(other Seconder) bool {
		return other.Credential.Is(by.Credential) && other.Credential.Signer == by.Credential.Signer
	}
	isKnown := isSame(Seconder{Credential: c.Credential}) || slices.ContainsFunc(c.Seconders, isSame)
	if isKnown || len(c.Seconders) == maxSeconders {
		return false
	}
	c.Seconders = append(c.Seconders, by)
	return true
}

// PassOn gives the change to its next seconder, whose credential has yet to be judged, and reports whether it had one.
// No one vouches for those that a restore could not rebind, so they do not count.
func (c *Change) PassOn(repo *cluster.Repo) bool {
	i := slices.IndexFunc(c.Seconders, func(s Seconder) bool { return s.RestoredFrom == repo.RestoredFrom })
	if i < 0 {
		return false
	}
	c.handTo(c.Seconders[i], c.Seconders[i+1:])
	return true
}

func (c *Change) handTo(next Seconder, later []Seconder) {
	c.keepTipPushers()
	*c = *c.under(next)
	c.Seconders, c.Held = later, ""
}

// under returns the change as it would be if only a seconder had pushed it.
func (c *Change) under(s Seconder) *Change {
	theirs := *c
	theirs.Pusher, theirs.User, theirs.Credential, theirs.Options = s.Pusher, s.User, s.Credential, s.Options
	theirs.RestoredFrom, theirs.Cluster, theirs.Seconders = s.RestoredFrom, s.Cluster, nil
	return &theirs
}

// SoundSeconders returns those that are not Revoked.
func (c *Change) SoundSeconders(repo *cluster.Repo, ring Catalog, keys func() auth.Keys) []Seconder {
	return slices.DeleteFunc(slices.Clone(c.Seconders), func(s Seconder) bool { return c.under(s).Revoked(repo, ring, keys) })
}
