package node

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base32"
	"os"
	"strings"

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

// AdminToken returns the token that a cluster is founded with. It follows from the secret, so it
// needs no safe place of its own, but it does not reveal the secret, and can be revoked like any other.
func AdminToken(secret string) string { return "cop_" + derive(secret, "coppice first token") }

// RecoveryKey shows that whoever asks for a recovery has the secret. It is no token, so it cannot leak as one does.
func RecoveryKey(secret string) string { return derive(secret, "coppice recovery") }

func derive(secret, purpose string) string {
	key, err := hkdf.Key(sha256.New, []byte(secret), nil, purpose, 20)
	if err != nil {
		panic(err) // Only a length beyond what the hash allows is refused.
	}
	return base32.StdEncoding.EncodeToString(key)
}
