package rules

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/armor"
	pgperrors "github.com/ProtonMail/go-crypto/openpgp/errors"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// signerSkew is how far ahead a signer's clock may be.
const signerSkew = time.Hour

// keyring holds OpenPGP keys. A key is the union of its copies, since a revocation or a renewal is published as a new copy,
// and a file may have both in any order. The library would go by the first.
type keyring struct {
	// copies is by fingerprint. It has nil for a copy that cannot be read, which may be the one with the revocation.
	copies map[string][]*openpgp.Entity
	// keys has one for each fingerprint whose copies can all be read.
	keys openpgp.EntityList
	// flaw names the first key that cannot be read. It refuses a new rule, while a stored one goes on without that key.
	flaw error
}

// add reads an armored block, key by key.
func (k *keyring) add(armored string) error {
	const publicKeyTag, secretKeyTag = 6, 5
	block, err := armor.Decode(strings.NewReader(armored))
	if err != nil {
		return err
	}
	var key bytes.Buffer
	for packets := packet.NewOpaqueReader(block.Body); ; {
		p, err := packets.Next()
		if errors.Is(err, io.EOF) {
			k.addCopy(key.Bytes())
			return nil
		} else if err != nil {
			return err
		}
		if (p.Tag == publicKeyTag || p.Tag == secretKeyTag) && key.Len() > 0 {
			k.addCopy(key.Bytes())
			key = bytes.Buffer{}
		}
		if err := p.Serialize(&key); err != nil {
			return err
		}
	}
}

func (k *keyring) addCopy(packets []byte) {
	name := fmt.Sprintf("number %d", len(k.copies)+1)
	first, err := packet.Read(bytes.NewReader(packets))
	if public, ok := first.(*packet.PublicKey); ok && err == nil {
		name = fmt.Sprintf("%X", public.Fingerprint)
	}
	key, err := openpgp.ReadEntity(packet.NewReader(bytes.NewReader(packets)))
	if err != nil && k.flaw == nil {
		k.flaw = fmt.Errorf("the OpenPGP key %s cannot be read (%w); import it into GnuPG, and export it with --export-options export-minimal", name, err)
	}
	if k.copies == nil {
		k.copies = map[string][]*openpgp.Entity{}
	}
	k.copies[name] = append(k.copies[name], key)
}

// merge makes the keys from their copies.
func (k *keyring) merge() {
	for _, name := range slices.Sorted(maps.Keys(k.copies)) {
		if copies := k.copies[name]; !slices.Contains(copies, nil) {
			k.keys = append(k.keys, union(copies))
		}
	}
}

// union returns a key that is revoked if any copy says so, and that its newest self-signature describes. So is each subkey.
func union(copies []*openpgp.Entity) *openpgp.Entity {
	key := &openpgp.Entity{PrimaryKey: copies[0].PrimaryKey}
	addresses, subkeys := map[string]openpgp.Identity{}, map[string]openpgp.Subkey{}
	for _, c := range copies {
		key.Revocations = append(key.Revocations, timeless(c.Revocations)...)
		key.SelfSignature = newer(key.SelfSignature, c.SelfSignature)
		for name, a := range c.Identities {
			known := addresses[name]
			addresses[name] = openpgp.Identity{
				Name: name, SelfSignature: newer(known.SelfSignature, a.SelfSignature), Revocations: append(known.Revocations, a.Revocations...),
			}
		}
		for _, s := range c.Subkeys {
			known := subkeys[string(s.PublicKey.Fingerprint)]
			subkeys[string(s.PublicKey.Fingerprint)] = openpgp.Subkey{
				PublicKey: s.PublicKey, Sig: newer(known.Sig, s.Sig), Revocations: append(known.Revocations, timeless(s.Revocations)...),
			}
		}
	}
	key.Subkeys = slices.Collect(maps.Values(subkeys))
	if key.SelfSignature != nil { // Version 6 describes a key apart from its addresses.
		key.Signatures = []*packet.Signature{key.SelfSignature}
		return key
	}
	// The library goes by the primary address, which may be one that was dropped before the last renewal. So it is shown only one.
	var latest *packet.Signature
	for _, a := range addresses {
		if len(a.Revocations) == 0 {
			latest = newer(latest, a.SelfSignature)
		}
	}
	if latest == nil { // With every address revoked, neither it nor its subkeys may sign.
		return &openpgp.Entity{PrimaryKey: key.PrimaryKey}
	}
	if !latest.FlagsValid { // A key that states no uses has them all.
		latest.FlagsValid, latest.FlagSign = true, true
	}
	key.Identities = map[string]*openpgp.Identity{"": {SelfSignature: latest}}
	return key
}

// newer returns the later of two self-signatures, either of which may be nil. In one second, the shorter life counts.
func newer(a, b *packet.Signature) *packet.Signature {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	if cmp.Or(a.CreationTime.Compare(b.CreationTime), cmp.Compare(lifeOf(b), lifeOf(a))) < 0 {
		return b
	}
	return a
}

func lifeOf(s *packet.Signature) uint32 {
	if s.KeyLifetimeSecs == nil || *s.KeyLifetimeSecs == 0 {
		return math.MaxUint32
	}
	return *s.KeyLifetimeSecs
}

// timeless has revocations hold whatever their dates, as the library does only for a key that was stolen.
func timeless(revocations []*packet.Signature) []*packet.Signature {
	for _, r := range revocations {
		r.RevocationReason = new(packet.KeyCompromised)
	}
	return revocations
}

// fault says what is wrong with a signature, or "". The key must be valid now. The signature's own date counts only if it is
// later, since the signer chooses it: a stolen key that has expired could otherwise sign for ever.
func (k *keyring) fault(signed, armored []byte, now time.Time) string {
	signature, err := readSignature(armored)
	if err != nil {
		return wrongSignature
	}
	date := signature.CreationTime
	if date.After(now.Add(signerSkew)) {
		return "has a signature that is dated over an hour ahead"
	}
	config := &packet.Config{Time: func() time.Time { return slices.MaxFunc([]time.Time{now, date}, time.Time.Compare) }}
	switch _, err := openpgp.CheckArmoredDetachedSignature(k.keys, bytes.NewReader(signed), bytes.NewReader(armored), config); {
	case errors.Is(err, pgperrors.ErrUnknownIssuer):
		return unknownKey
	case errors.Is(err, pgperrors.ErrKeyRevoked):
		return "is signed by a key that has been revoked"
	case errors.Is(err, pgperrors.ErrKeyExpired):
		return "is signed by a key that has expired, unless the rule is given its renewal"
	case errors.Is(err, pgperrors.ErrSignatureExpired):
		return "has a signature that has expired"
	case err != nil:
		return wrongSignature
	}
	return ""
}

func readSignature(armored []byte) (*packet.Signature, error) {
	block, err := armor.Decode(bytes.NewReader(armored))
	if err != nil {
		return nil, err
	}
	first, err := packet.Read(block.Body)
	if signature, ok := first.(*packet.Signature); ok && err == nil {
		return signature, nil
	}
	return nil, cmp.Or(err, errors.New("it is no signature"))
}
