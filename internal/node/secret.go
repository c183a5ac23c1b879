package node

import (
	"os"
	"strings"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// LoadSecret reads the secret from its file, if it has one, and checks it.
func (c *Config) LoadSecret() error {
	if c.SecretFile != "" {
		text, err := os.ReadFile(c.SecretFile)
		if err != nil {
			return badKey("secret-file", "%w", err)
		}
		c.Secret = strings.TrimSpace(string(text))
	}
	if len(c.Secret) < rpc.MinSecretBytes {
		return badKey("secret-file", "name a file that holds a random secret of at least %d characters, the same on "+
			"every node, or set COPPICE_SECRET; `openssl rand -hex 32` makes one", rpc.MinSecretBytes)
	}
	return nil
}

// loadOldSecret reads the secret that is being replaced, if there is one. An empty file means that there is none.
func (c *Config) loadOldSecret() error {
	if c.OldSecretFile != "" {
		text, err := os.ReadFile(c.OldSecretFile)
		if err != nil {
			return badKey("old-secret-file", "%w", err)
		}
		c.OldSecret = strings.TrimSpace(string(text))
	}
	if c.OldSecret != "" && len(c.OldSecret) < rpc.MinSecretBytes {
		return badKey("old-secret-file", "that is too short to have been a cluster's secret")
	}
	return nil
}

func (c *Config) secrets() auth.Secrets {
	if c.OldSecret == "" || c.OldSecret == c.Secret {
		return auth.Secrets{c.Secret}
	}
	return auth.Secrets{c.Secret, c.OldSecret}
}
