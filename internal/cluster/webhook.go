package cluster

import (
	"net/url"
	"slices"
	"strings"
)

// The events that a Webhook may ask for.
const (
	EventPush       = "push"
	EventMergeGroup = "merge_group"
	EventQueue      = "queue"
)

// Webhook is a receiver of a repository's events.
type Webhook struct {
	ID  string `json:"id"`
	URL string `json:"url"`
	// Secret signs each delivery.
	Secret string `json:"secret,omitempty"`
	// Sealed holds the secret and both addresses in the catalog, from format 4. The rest is then as Logged.
	Sealed []byte   `json:"sealed,omitempty"`
	Events []string `json:"events,omitempty"`
	// Prefixes are those of the refs that it is told of. A queue's events go by its branch, and a merge_group also by its candidate.
	Prefixes []string `json:"prefixes,omitempty"`
	// Origin is where the receiver reaches this cluster. The addresses in a delivery begin with it.
	Origin string `json:"origin"`
	// Off is set by a restore, so that a copy of a repository tells the original's receivers nothing. Switch it on
	// once the copy has taken the original's place. See journal/off-by-default.md.
	Off bool `json:"off,omitempty"`
}

// Wants reports whether the receiver is to be told of an event that concerns some refs.
func (h Webhook) Wants(event string, refs ...string) bool {
	covers := func(prefix string) bool {
		return slices.ContainsFunc(refs, func(ref string) bool { return strings.HasPrefix(ref, prefix) })
	}
	return !h.Off && slices.Contains(h.Events, event) && slices.ContainsFunc(h.Prefixes, covers)
}

// Shown is the webhook without its secret, or any password of its URL.
func (h Webhook) Shown() Webhook {
	if parsed, err := url.Parse(h.URL); err == nil {
		h.URL = parsed.Redacted()
	}
	h.Secret, h.Sealed = "", nil
	return h
}

// Logged is the webhook with no secret, and only the scheme and host of its URL. People keep tokens in every other part.
// Its origin also keeps its path, which every clone's address has.
func (h Webhook) Logged() Webhook {
	receiver, _ := splitAddress(h.URL)
	host, path := splitAddress(h.Origin)
	h.URL, h.Origin, h.Secret, h.Sealed = receiver, host+path, "", nil
	return h
}

func splitAddress(address string) (schemeAndHost, path string) {
	parsed, err := url.Parse(address)
	if err != nil {
		return "", ""
	}
	return parsed.Scheme + "://" + parsed.Host, parsed.EscapedPath()
}

// Webhook returns the one that has an id, or nil.
func (r *Repo) Webhook(id string) *Webhook {
	if i := slices.IndexFunc(r.Webhooks, func(h Webhook) bool { return h.ID == id }); i >= 0 {
		return &r.Webhooks[i]
	}
	return nil
}
