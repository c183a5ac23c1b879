package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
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
// revoked every token but their own.
func (a *Agent) rescue(ctx context.Context) error {
	record := auth.NewRescue(a.secrets[0])
	return a.serially(ctx, func(s *cluster.State) ([]row, error) {
		replaced := len(s.SealedKeys) > 0 && a.secrets.Keys(s.SealedKeys).Tokens == nil
		letsIn := a.Credential(s.FirstToken) != nil || a.Credential(record.ID) != nil
		if !replaced || letsIn {
			return nil, nil
		}
		return []row{credentialRow(record)}, nil
	})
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
