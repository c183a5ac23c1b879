package node

import (
	"os"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/typed"
)

// LoadSecret reads the secret from its file, if it has one, and checks it.
func (c *Config) LoadSecret() error {
	if err := c.readSecret(&c.Secret, c.SecretFile); err != nil {
		return badKey("secret-file", "%w", err)
	}
	if c.Secret != "" && typed.Placeholder(c.Secret) == c.Secret {
		return badKey("secret-file", "the secret is %s, which nothing has filled in; if the cluster has run with that, "+
			"give it as COPPICE_OLD_SECRET, beside a real one", c.Secret)
	}
	if len(c.Secret) < rpc.MinSecretBytes {
		return badKey("secret-file", "name a file that holds a random secret of at least %d characters, the same on "+
			"every node, or set COPPICE_SECRET; `openssl rand -hex 32` makes one", rpc.MinSecretBytes)
	}
	return nil
}

// loadOldSecret reads the secret that is being replaced, if there is one. An empty file means that there is none.
func (c *Config) loadOldSecret() error {
	if err := c.readSecret(&c.OldSecret, c.OldSecretFile); err != nil {
		return badKey("old-secret-file", "%w", err)
	}
	if c.OldSecret != "" && len(c.OldSecret) < rpc.MinSecretBytes {
		return badKey("old-secret-file", "that is too short to have been a cluster's secret")
	}
	return nil
}

// readSecret replaces a variable's secret with that of a file, if one is named, and then drops its stray bytes. So a
// secret is the same however it was saved or passed on.
func (c *Config) readSecret(secret *string, file string) error {
	given := *secret
	if file != "" {
		saved, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		*secret, given = string(saved), strings.TrimSpace(string(saved))
	}
	*secret = typed.Value(*secret)
	if *secret == "" || len(given) < rpc.MinSecretBytes {
		return nil
	}
	// A cluster from before format 3 may have derived its first token and its host key from the stray bytes too. So that form
	// is also accepted, as an old secret is.
	if len(*secret) < rpc.MinSecretBytes {
		*secret = given
	}
	for _, form := range []string{*secret, given} {
		if !slices.Contains(c.secrets, form) {
			c.secrets = append(c.secrets, form)
		}
	}
	return nil
}

// rotating reports whether the operator has given an old secret.
func (c *Config) rotating() bool { return c.OldSecret != "" && c.OldSecret != c.Secret }
