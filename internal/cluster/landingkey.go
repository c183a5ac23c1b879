package cluster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
)

// macBytes is the length of a signature by a LandingKey that has no Signers.
const macBytes = 16

// LandingKey tells the commits of one repository's merge queue from all others. It must know each of them for good, or
// a change could land twice.
//
// A signature is Ed25519 over an HMAC of the commit under Salt. The private key is the cluster's, and is sealed under its
// secret. A fresh secret, or a restore into another cluster, brings another, so Signers has the public half of each that there has been.
// A repository that was created before format 4 has none. Its signature is the HMAC itself, and its Salt is a secret.
type LandingKey struct {
	Salt    string              `json:"salt"`
	Signers []ed25519.PublicKey `json:"signers"`
}

var errUnknownSigner = errors.New("this node has yet to hear of the key that signs the merge queue's commits")

// Trust adds a signer, unless it is there.
func (k *LandingKey) Trust(signer ed25519.PrivateKey) {
	if signer != nil && !k.trusts(signer) {
		k.Signers = append(slices.Clip(k.Signers), signer.Public().(ed25519.PublicKey))
	}
}

func (k LandingKey) trusts(signer ed25519.PrivateKey) bool {
	return signer != nil && slices.ContainsFunc(k.Signers, func(known ed25519.PublicKey) bool { return known.Equal(signer.Public()) })
}

// Sign signs a text that is given in parts. It asks for the cluster's private key only if it needs that.
func (k LandingKey) Sign(private func() ed25519.PrivateKey, text ...[]byte) ([]byte, error) {
	if len(k.Signers) == 0 {
		return k.mac(text)[:macBytes], nil
	}
	signer := private()
	if !k.trusts(signer) {
		return nil, errUnknownSigner
	}
	return ed25519.Sign(signer, k.mac(text)), nil
}

// Signed reports whether a signature is one that Sign has made of the text.
func (k LandingKey) Signed(signature []byte, text ...[]byte) bool {
	mac := k.mac(text)
	if len(k.Signers) == 0 {
		return hmac.Equal(signature, mac[:macBytes])
	}
	return slices.ContainsFunc(k.Signers, func(signer ed25519.PublicKey) bool { return ed25519.Verify(signer, mac, signature) })
}

func (k LandingKey) mac(text [][]byte) []byte {
	mac := hmac.New(sha256.New, []byte(k.Salt))
	for _, part := range text {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

// landingKeyFields is a LandingKey without its methods.
type landingKeyFields LandingKey

// MarshalJSON writes a key with no signers as a string, which is the form of format 3.
func (k LandingKey) MarshalJSON() ([]byte, error) {
	if len(k.Signers) == 0 {
		return json.Marshal(k.Salt)
	}
	return json.Marshal(landingKeyFields(k))
}

// UnmarshalJSON undoes MarshalJSON.
func (k *LandingKey) UnmarshalJSON(text []byte) error {
	if !bytes.HasPrefix(text, []byte("{")) {
		return json.Unmarshal(text, &k.Salt)
	}
	err := json.Unmarshal(text, (*landingKeyFields)(k))
	if slices.ContainsFunc(k.Signers, func(signer ed25519.PublicKey) bool { return len(signer) != ed25519.PublicKeySize }) {
		return errors.New("a signer of the merge queue is no Ed25519 key")
	}
	return err
}
