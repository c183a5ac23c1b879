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

// macBytes is the length of a retired signature.
const macBytes = 16

// LandingKey tells the commits of one repository's merge queue from all others. It must know each of them for good, or
// a change could land twice.
//
// A signature is Ed25519 over an HMAC of the commit under Salt. The private key is the cluster's, and is sealed under its
// secret. A fresh secret, or a restore into another cluster, brings another, so Signers has the public half of each that there has been.
//
// A repository that was created before format 4 signed with the HMAC alone, until format 5. Whoever has a copy of its catalog or a
// backup can make such a signature, so it proves nothing of a commit that is new: see objectdb.Reader.FindUnvouched.
type LandingKey struct {
	Salt    string              `json:"salt"`
	Signers []ed25519.PublicKey `json:"signers"`
	// HasRetired says that the repository once had no Signers.
	HasRetired bool `json:"has_retired,omitempty"`
}

var errUnknownSigner = errors.New("this node has yet to hear of the key that signs the merge queue's commits")

// Trust adds a signer, unless it is there.
func (k *LandingKey) Trust(signer ed25519.PrivateKey) {
	if signer != nil && !k.trusts(signer) {
		k.Signers = append(slices.Clip(k.Signers), signer.Public().(ed25519.PublicKey))
	}
}

// Retire keeps the signatures of a key with no Signers known, once it gets one.
func (k *LandingKey) Retire() { k.HasRetired = k.knowsRetired() }

func (k LandingKey) knowsRetired() bool { return k.HasRetired || len(k.Signers) == 0 }

func (k LandingKey) trusts(signer ed25519.PrivateKey) bool {
	return signer != nil && slices.ContainsFunc(k.Signers, func(known ed25519.PublicKey) bool { return known.Equal(signer.Public()) })
}

// Sign signs a text that is given in parts, with the cluster's private key.
func (k LandingKey) Sign(signer ed25519.PrivateKey, text ...[]byte) ([]byte, error) {
	if !k.trusts(signer) {
		return nil, errUnknownSigner
	}
	return ed25519.Sign(signer, k.mac(text)), nil
}

// Signed reports whether a signature is this key's of the text, and whether it is a retired one.
func (k LandingKey) Signed(signature []byte, text ...[]byte) (signed, retired bool) {
	mac := k.mac(text)
	if k.knowsRetired() && hmac.Equal(signature, mac[:macBytes]) {
		return true, true
	}
	return slices.ContainsFunc(k.Signers, func(signer ed25519.PublicKey) bool { return ed25519.Verify(signer, mac, signature) }), false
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

// UnmarshalJSON also takes the Salt alone, which is the form of format 3.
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
