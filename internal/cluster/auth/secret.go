package auth

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"slices"
	"time"
)

const (
	keyBytes = 32
	// maxSealedCopies bounds the secrets for which the cluster's keys are kept. The oldest copy goes first.
	maxSealedCopies = 16
	rescueTTL       = 24 * time.Hour
)

// Secrets is what a node holds: the cluster's secret, and after it the old one while that is being replaced.
//
// Nothing that follows from a secret is stored, so it counts only on nodes that hold that secret. What must outlast a
// rotation is in Keys, of which the catalog has a copy sealed under each secret (envelope encryption).
type Secrets []string

// Keys are the same on every node, and outlast a rotation of the secret.
type Keys struct {
	// SSHHost is the seed of the host key.
	SSHHost []byte
	// Links signs links to packs, and Tokens signs minted tokens.
	Links, Tokens []byte
	// landings is the seed of the Signer, and webhooks seals their secrets.
	landings, webhooks []byte
}

// Signer returns the key that signs the merge queue's commits, or nil if the keys are not open.
func (k Keys) Signer() ed25519.PrivateKey {
	if k.landings == nil {
		return nil
	}
	return ed25519.NewKeyFromSeed(k.landings)
}

// FirstToken returns the first administrator's token. It follows from the secret, so it needs no safe place of its
// own, but it does not reveal the secret, and can be revoked like any other.
func FirstToken(secret string) string {
	return secretPrefix + deriveText(secret, "coppice first token")
}

// NewRescue returns a record that makes a secret's FirstToken an administrator's for a day, though the first token has
// been revoked. Only a node that holds that secret looks for it.
func NewRescue(secret string) Credential {
	c := NewToken(FirstToken(secret), "", Grant{Access: Admin})
	c.ID = rescueID(c.ID)
	c.Name, c.Expires = rescueName(c.ID), c.Created.Add(rescueTTL)
	return c
}

// IsRescue reports whether NewRescue made the record.
func (c *Credential) IsRescue() bool { return c.Name == rescueName(c.ID) }

func rescueName(id string) string { return "rescue-" + ShortID(id) }

func rescueID(tokenDigest string) string { return digest("rescue", tokenDigest) }

// recordOfFirst returns what a FirstToken proves, given its digest, or nil.
func recordOfFirst(c Cluster, tokenDigest string) *Credential {
	if record := c.Credential(cmp.Or(c.State().FirstToken, tokenDigest)); record != nil {
		return record
	}
	return c.Credential(rescueID(tokenDigest))
}

// RecordID turns what IDOfToken gives into the short ID of the token's record. They differ only for a FirstToken.
func RecordID(c Cluster, id string) string {
	for _, secret := range c.Secrets() {
		first := digest(KindToken, FirstToken(secret))
		if record := recordOfFirst(c, first); record != nil && ShortID(first) == id {
			return ShortID(record.ID)
		}
	}
	return id
}

// RecoveryKey shows that its sender has the secret. It is no token, so it cannot leak as one does.
func RecoveryKey(secret string) string { return deriveText(secret, "coppice recovery") }

// HasRecoveryKey reports whether key is the RecoveryKey of one of the secrets.
func (s Secrets) HasRecoveryKey(key string) bool {
	return slices.ContainsFunc(s, func(secret string) bool {
		return subtle.ConstantTimeCompare([]byte(key), []byte(RecoveryKey(secret))) == 1
	})
}

// NewKeys returns the sealed keys of a new cluster.
func (s Secrets) NewKeys() [][]byte { return s.seal(nil, randomBytes(2*keyBytes)) }

// Reseal returns the sealed copies with one for each secret. If no secret opens any, the keys are new ones.
func (s Secrets) Reseal(sealed [][]byte) [][]byte {
	seeds := s.open(sealed)
	if seeds == nil {
		seeds = append(s.derivedHostKey(), randomBytes(keyBytes)...)
	}
	return s.seal(sealed, seeds)
}

// Keys opens the sealed keys. Until Reseal has made a copy for a secret, there is only the host key that it will store.
func (s Secrets) Keys(sealed [][]byte) Keys {
	seeds := s.open(sealed)
	if seeds == nil {
		return Keys{SSHHost: s.derivedHostKey()}
	}
	signing := string(seeds[keyBytes:])
	return Keys{
		SSHHost:  seeds[:keyBytes],
		Links:    derive(signing, "coppice pack links", keyBytes),
		Tokens:   derive(signing, "coppice minted tokens", keyBytes),
		landings: derive(signing, "coppice landings", ed25519.SeedSize),
		webhooks: derive(signing, "coppice webhooks", keyBytes),
	}
}

// derivedHostKey is the one that clients know, if the cluster was founded with no sealed keys.
func (s Secrets) derivedHostKey() []byte {
	return derive(s[len(s)-1], "coppice ssh host key", keyBytes)
}

// open returns the seeds in the newest copy that a secret opens, or nil.
func (s Secrets) open(sealed [][]byte) []byte {
	for _, box := range slices.Backward(sealed) {
		for _, secret := range s {
			if seeds, err := sealer(secret).Open(nil, nil, box, nil); err == nil {
				return seeds
			}
		}
	}
	return nil
}

func (s Secrets) seal(sealed [][]byte, seeds []byte) [][]byte {
	for _, secret := range s {
		if !bytes.Equal(Secrets{secret}.open(sealed), seeds) {
			sealed = append(slices.Clip(sealed), sealer(secret).Seal(nil, nil, seeds, nil))
		}
	}
	return sealed[max(len(sealed)-maxSealedCopies, 0):]
}

func sealer(secret string) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(derive(secret, "coppice sealed keys", keyBytes)))))
}

func derive(secret, purpose string, length int) []byte {
	return must(hkdf.Key(sha256.New, []byte(secret), nil, purpose, length))
}

func deriveText(secret, purpose string) string {
	return base32.StdEncoding.EncodeToString(derive(secret, purpose, 20))
}

func randomBytes(length int) []byte {
	random := make([]byte, length)
	must(rand.Read(random))
	return random
}

// must is for calls that fail only if a constant here is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
