package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

// The kinds of token that a fleet can have.
const (
	fleetStored = "stored"
	fleetMinted = "minted"
)

// credentialTTL outlasts a run, with its preparations and its final check.
func (r *run) credentialTTL() api.Duration { return api.Duration(r.Warmup + r.Duration + time.Hour) }

// equipFleet gives each user a token that is confined to its own branches, and each reader one that only reads.
func (r *run) equipFleet(ctx context.Context) error {
	client, repo, err := r.API()
	ttl := r.credentialTTL()
	create := func(access auth.Access, refs ...cluster.Pattern) (string, error) {
		var made api.Credential
		asked := api.NewCredential{Permission: api.Permission{Access: access, Repo: repo, Refs: refs}, TTL: ttl}
		err := client.Do(ctx, http.MethodPost, "/tokens", asked, &made)
		return made.Token, err
	}
	if err == nil && r.Fleet == fleetMinted {
		client.Token, err = create(auth.Write)
		ttl = 0 // as long as their parent's
	}
	if err != nil {
		return err
	}
	return inParallel(ctx, r.Users, func(i int) error {
		name := r.users.users[i].name
		refs := []cluster.Pattern{auth.RefPattern(branchPrefix(name) + "*")}
		if r.Ordinary { // It may take over anyone's branch.
			refs = []cluster.Pattern{auth.RefPattern(taskPrefixes[0] + "*"), auth.RefPattern(taskPrefixes[1] + "*")}
		}
		writes, err := create(auth.Write, refs...)
		if err != nil {
			return err
		}
		reads, err := create(auth.Read)
		r.tokens.Store(name, writes)
		r.tokens.Store(r.readerName(i), reads)
		return err
	})
}

// switchToSSH adds a new key to the cluster, and sends the rest of the run to its ports for SSH.
func (r *run) switchToSSH(ctx context.Context) error {
	client, repo, err := r.API()
	if err != nil {
		return err
	} else if len(r.sshURLs) == 0 {
		return errors.New("give a cluster.json that names the ports, or else ssh:// URLs and a key")
	}
	_, private, _ := ed25519.GenerateKey(nil) // These cannot fail.
	r.Key, _ = ssh.NewSignerFromKey(private)
	r.URLs = r.sshURLs
	return client.Do(ctx, http.MethodPost, "/keys", api.NewCredential{
		Permission: api.Permission{Access: auth.Write, Repo: repo}, TTL: r.credentialTTL(),
		PublicKey: string(ssh.MarshalAuthorizedKey(r.Key.PublicKey())),
	}, new(api.Credential))
}
