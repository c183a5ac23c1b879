package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/support/audit"
)

// auditEntry is a change to one thing. Either version is nil if the thing did not exist.
type auditEntry struct {
	kind, name    string
	before, after json.RawMessage
}

// auditEntries describes some rows before they are applied. Every change to the catalog passes this way,
// whoever makes it. The placing of shards and slots is left out, as it is no one's decision.
func (m *replica) auditEntries(rows []row) (entries []auditEntry) {
	before := m.State()
	for _, r := range rows {
		after, err := withRows(before, []row{r})
		if err != nil {
			continue // Such a row is never proposed.
		}
		var entry auditEntry
		var differsUnseen bool
		switch kind, name, _ := strings.Cut(r.Key, "/"); kind + "/" {
		case credentialPrefix:
			entry = m.auditCredential(name, r.Value)
		case repoPrefix:
			entry = auditEntry{"repository", name, auditedRepo(before.Repos.Get(name)), auditedRepo(after.Repos.Get(name))}
			differsUnseen = !bytes.Equal(chosenOf(before.Repos.Get(name)), chosenOf(after.Repos.Get(name))) // perhaps only in a secret
		case nodePrefix:
			entry = auditNode(name, before, r.Value)
		case settingsKey + "/":
			entry = auditEntry{"settings", "cluster", chosenSettings(before), chosenSettings(after)}
		}
		if differsUnseen || !bytes.Equal(entry.before, entry.after) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// chosenOf leaves out the progress of a repository's backups, which is no one's decision.
func chosenOf(repo *cluster.Repo) json.RawMessage {
	if repo == nil {
		return nil
	}
	chosen := *repo
	chosen.Checkpoints = nil
	return encode(chosen)
}

// auditedRepo leaves out the repository's secrets too.
func auditedRepo(repo *cluster.Repo) json.RawMessage {
	if repo == nil {
		return nil
	}
	shown := *repo
	shown.LandingKey, shown.Webhooks, shown.Checkpoints = cluster.LandingKey{}, nil, nil
	for _, hook := range repo.Webhooks {
		shown.Webhooks = append(shown.Webhooks, hook.Logged())
	}
	_ = shown.EditServices(func(service cluster.Webhook) (cluster.Webhook, error) { return service.Logged(), nil })
	return encode(shown)
}

// auditCredential shortens the ID, as the API does. It is a hash of the secret.
func (m *replica) auditCredential(id string, value json.RawMessage) (entry auditEntry) {
	if auth.IsEpitaph(id) { // The deletion beside it has the entry.
		return entry
	}
	describe := func(c *auth.Credential) json.RawMessage {
		if c == nil {
			return nil
		}
		shown := *c
		shown.ID, entry.kind, entry.name = auth.ShortID(c.ID), string(c.Kind), c.Name
		return encode(shown)
	}
	var next *auth.Credential
	_ = json.Unmarshal(value, &next) // It stays nil for a deletion.
	before, after := describe(m.Credential(id)), describe(next)
	entry.before, entry.after = before, after
	return entry
}

func auditNode(id string, before *cluster.State, value json.RawMessage) auditEntry {
	var number cluster.NodeID
	var next cluster.Node
	_ = json.Unmarshal([]byte(id), &number)
	_ = json.Unmarshal(value, &next) // It stays zero for a deletion.
	old, existed := before.Nodes[number]
	entry := auditEntry{kind: "node", name: cmp.Or(next.Name, old.Name), after: value}
	if existed {
		entry.before = encode(old)
	}
	return entry
}

// chosenSettings is the part of the settings' row that operators decide.
func chosenSettings(s *cluster.State) json.RawMessage {
	return encode(struct {
		cluster.Settings
		Quotas  []cluster.Quota     `json:",omitempty"`
		Removed []cluster.Tombstone `json:",omitempty"`
	}{s.Settings, s.Quotas, s.Removed})
}

func (e auditEntry) describe() (action string, details []any) {
	switch {
	case e.before == nil:
		return "create", []any{"after", e.after}
	case e.after == nil:
		return "delete", []any{"before", e.before}
	}
	return "change", []any{"before", e.before, "after", e.after}
}

func (e auditEntry) attempt(ctx context.Context) {
	action, details := e.describe()
	audit.Attempt(ctx, action, e.kind, e.name, details...)
}

func (e auditEntry) record(ctx context.Context, err error) {
	action, details := e.describe()
	audit.Record(ctx, action, e.kind, e.name, err, details...)
}
