package catalog

import (
	"bytes"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	methodFoundedWith rpc.Method = "catalog.founded_with"

	firstTokenName = "admin"
)

// Secrets implements auth.Cluster.
func (c *Catalog) Secrets() auth.Secrets { return c.secrets }

// Keys implements auth.Cluster.
func (c *Catalog) Keys() auth.Keys { return c.secrets.Keys(c.State().SealedKeys) }

// sealRepos ends every edit, so that none can store a webhook's secret in the clear. It also has all the repositories trust
// new keys in the very change that makes those.
func (c *Catalog) sealRepos(base, draft *cluster.State) (err error) {
	if !draft.Version.Serves() { // The keys may have yet to be made. The edit that ends the migration seals everything.
		return nil
	}
	keys := c.secrets.Keys(draft.SealedKeys)
	signer := keys.Signer()
	hasNewKeys := !base.Version.Serves() || !slices.EqualFunc(base.SealedKeys, draft.SealedKeys, bytes.Equal)
	repos := draft.Repos.Edited()
	if hasNewKeys {
		repos = draft.Repos.All()
	}
	for repo := range repos {
		repo.LandingKey.Retire()
		repo.LandingKey.Trust(signer)
		if err := repo.EditServices(keys.SealWebhook); err != nil {
			return err
		}
		for i, hook := range repo.Webhooks {
			if repo.Webhooks[i], err = keys.SealWebhook(hook); err != nil {
				return err
			}
		}
	}
	return nil
}

// giveSigner has a new repository's landings signed with the cluster's key. One that is restored gets that from sealRepos.
func (c *Catalog) giveSigner(draft *cluster.State, repo *cluster.Repo) error {
	if repo.RestoredFrom == "" {
		signer := c.secrets.Keys(draft.SealedKeys).Signer()
		if signer == nil {
			return ErrUnavailable // This node has a fresh secret, and has yet to join.
		}
		repo.LandingKey.Trust(signer)
	}
	return nil
}

// sealKeys sees to it that each of this node's secrets opens the cluster's keys.
func (a *Agent) sealKeys(ctx context.Context) error {
	if err := a.rescue(ctx); err != nil {
		return err
	}
	first, err := a.findFirstToken(ctx)
	if err != nil {
		return err
	}
	return a.Update(ctx, func(s *cluster.State) error {
		s.FirstToken, s.SealedKeys = first, a.secrets.Reseal(s.SealedKeys)
		return nil
	})
}

// rescue lets the operator in if the secret has just been replaced outright. A stranger who had the old one may have
// revoked every token but their own. It also marks the records that the old one's token proved, which ends that token's waiting changes.
func (a *Agent) rescue(ctx context.Context) error {
	return a.serially(ctx, func(s *cluster.State) (rows []row, _ error) {
		if !a.hasFreshSecret(s) {
			return nil, nil
		}
		for _, c := range a.Credentials() {
			if c.ID == s.FirstToken || c.IsRescue() {
				marked := *c
				marked.Replaced = clock.Now().UTC()
				rows = append(rows, credentialRow(marked))
			}
		}
		if a.needsRescue(a.replica) {
			rows = append(rows, credentialRow(*a.rescueRecord()))
		}
		return rows, nil
	})
}

func (c *Catalog) hasFreshSecret(s *cluster.State) bool {
	return len(s.SealedKeys) > 0 && c.secrets.Keys(s.SealedKeys).Tokens == nil
}

func (c *Catalog) needsRescue(m *replica) bool {
	s := m.State()
	letsIn := m.Credential(s.FirstToken) != nil || m.Credential(c.rescueRecord().ID) != nil
	return c.hasFreshSecret(s) && !letsIn
}

// rescuer is the record that rescue stores for a secret.
type rescuer struct {
	secret string
	record auth.Credential
}

// rescueRecord gives the same issue each time, so that a request which it has let in outlasts its storing.
func (c *Catalog) rescueRecord() *auth.Credential {
	if known := c.rescuer.Load(); known == nil || known.secret != c.secrets[0] {
		c.rescuer.CompareAndSwap(known, &rescuer{c.secrets[0], auth.NewRescue(c.secrets[0])})
	}
	return &c.rescuer.Load().record
}

// Credential implements auth.Keyring.
func (c *Catalog) Credential(id string) *auth.Credential { return c.credentialIn(c.replica, id) }

// credentialIn also finds the record that rescue has yet to store. The catalog group may be waiting for its token to resume it.
func (c *Catalog) credentialIn(m *replica, id string) *auth.Credential {
	if rescue := c.rescueRecord(); id == rescue.ID && c.needsRescue(m) {
		return rescue
	}
	return m.Credential(id)
}

// findFirstToken returns what the State's FirstToken should be. A catalog with no sealed keys has not noted that.
// The name does not settle it, as it may have passed to another token, nor does the secret, which may have been changed.
func (a *Agent) findFirstToken(ctx context.Context) (string, error) {
	state, record := a.State(), a.named(firstTokenName)
	if len(state.SealedKeys) > 0 || record == nil {
		return state.FirstToken, nil
	}
	var isFirst bool
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	err := a.follower.withLeader(ctx, func(leader string) (err error) {
		isFirst, err = rpc.CallJSON[bool](ctx, a.cfg.Client, leader, methodFoundedWith, record.ID)
		return err
	})
	if !isFirst {
		return "", err
	}
	return record.ID, nil
}

// foundedWith reports whether a credential was stored by the change that founded the cluster.
func (l *leader) foundedWith(ctx context.Context, id string) (bool, error) {
	s, _, err := l.store(ctx)
	if err != nil {
		return false, err
	}
	var created [2]int64
	for i, key := range []string{settingsKey, credentialPrefix + id} {
		reply, err := s.etcd.Range(ctx, &pb.RangeRequest{Key: []byte(rowPrefix + key)})
		if err != nil || len(reply.Kvs) == 0 {
			return false, err
		}
		created[i] = reply.Kvs[0].CreateRevision
	}
	return created[0] == created[1], nil
}

// noteRotation names the nodes that still accept the old secret.
func (s *Status) noteRotation(pongs []*pong) {
	var holders []string
	for _, pong := range pongs {
		if pong != nil && pong.OldSecret {
			holders = append(holders, pong.Name)
		}
	}
	if len(holders) > 0 {
		s.note(Healthy, "The old secret is still accepted by %s. Once every node has the new one, restart each without "+
			"old-secret-file.", list(holders, "and"))
	}
}

// noteSealedAway names the webhooks and rules that a fresh secret has stopped.
func (s *Status) noteSealedAway(state *cluster.State, keys auth.Keys) {
	for repo := range state.Repos.All() {
		for _, rule := range repo.ContentRules {
			if _, err := keys.OpenWebhook(rule.Ask); errors.Is(err, auth.ErrSealedAway) && repo.Served() {
				s.note(Healthy, "The rule %s lost its service's URL and secret with the cluster's former secret, and lets nothing pass. "+
					"Run `coppice rule add %s %[1]s --replace --ask URL --secret SECRET`, with its other options.", rule.Name, repo.Name)
			}
		}
		for _, hook := range repo.Webhooks {
			if _, err := keys.OpenWebhook(hook); errors.Is(err, auth.ErrSealedAway) && repo.Served() {
				s.note(Healthy, "The webhook to %s lost its URL and secret with the cluster's former secret, and its events wait. "+
					"Run `coppice webhook set %s %s --to URL --secret SECRET`.", hook.URL, repo.Name, hook.ID)
			}
		}
	}
}
