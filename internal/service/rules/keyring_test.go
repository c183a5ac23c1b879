package rules

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
)

const day = 24 * time.Hour

// pgpKey is a key whose owner acts at times that are given from the present.
type pgpKey struct {
	*openpgp.Entity
	t *testing.T
}

func at(when, life time.Duration) *packet.Config {
	date := time.Now().Add(when)
	return &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, KeyLifetimeSecs: uint32(life.Seconds()), Time: func() time.Time { return date }}
}

func newKey(t *testing.T, when, life time.Duration) pgpKey {
	e, err := openpgp.NewEntity("old", "", "", at(when, life))
	k := pgpKey{e, t}
	k.must(err)
	return k
}

func (k pgpKey) must(err error) {
	k.t.Helper()
	if err != nil {
		k.t.Fatal(err)
	}
}

// renew signs one address again, so that the key lives for so long from its birth.
func (k pgpKey) renew(address string, when, life time.Duration) {
	a, config := k.Identities[address], at(when, life)
	a.SelfSignature.CreationTime, a.SelfSignature.KeyLifetimeSecs = config.Now(), &config.KeyLifetimeSecs
	k.must(a.SelfSignature.SignUserId(address, k.PrimaryKey, k.PrivateKey, config))
}

// export returns the public key, and then any stray subkeys.
func (k pgpKey) export(strays ...openpgp.Subkey) string {
	var text bytes.Buffer
	w, err := armor.Encode(&text, openpgp.PublicKeyType, nil)
	k.must(err)
	k.must(k.Serialize(w))
	for _, s := range strays {
		k.must(s.PublicKey.Serialize(w))
	}
	k.must(w.Close())
	return text.String() + "\n"
}

func (k pgpKey) sign(when time.Duration) []byte {
	const head, message = "tree 1\n", "\nsubject\n"
	var signature bytes.Buffer
	k.must(openpgp.ArmoredDetachSign(&signature, k.Entity, strings.NewReader(head+message), at(when, 0)))
	return []byte(head + "gpgsig " + strings.ReplaceAll(signature.String(), "\n", "\n ") + "\n" + message)
}

func TestNoOrderOrRepeatOfAKeysCopiesChangesAVerdict(t *testing.T) {
	type verdict struct {
		commit []byte
		fault  string
	}
	var copies []string
	verdicts := map[string]verdict{}
	story := func(name, fault string, k pgpKey, commit []byte, change func()) {
		copies = append(copies, k.export())
		change()
		copies, verdicts[name] = append(copies, k.export()), verdict{commit, fault}
	}
	k := newKey(t, -9*day, 0)
	story("revoked", "revoked", k, k.sign(0), func() { k.must(k.RevokeKey(packet.KeyRetired, "", at(-day, 0))) })
	k = newKey(t, -9*day, 0)
	story("revoked by a fast clock", "revoked", k, k.sign(0), func() { k.must(k.RevokeKey(packet.KeyRetired, "", at(day, 0))) })
	k = newKey(t, -9*day, 0)
	k.must(k.AddSigningSubkey(at(-8*day, 0)))
	story("subkey revoked", "revoked", k, k.sign(0), func() { k.must(k.RevokeSubkey(&k.Subkeys[1], packet.KeyRetired, "", at(-day, 0))) })
	k = newKey(t, -9*day, 2*day)
	story("renewed", "", k, k.sign(-8*day), func() { k.renew("old", -day, 99*day) })
	k = newKey(t, -9*day, 0)
	story("shortened, and signing in the past", "has expired", k, k.sign(-8*day), func() { k.renew("old", -7*day, 3*day) })
	k = newKey(t, -9*day, 2*day)
	k.must(k.AddUserId("new", "", "", at(-8*day, 2*day)))
	story("renewed under a second address", "", k, k.sign(-8*day), func() { k.renew("new", -day, 99*day) })
	k = newKey(t, -time.Minute, 30*time.Minute)
	story("in its last hour", "", k, k.sign(0), func() {})
	k = newKey(t, 10*time.Minute, 0)
	story("on a fast clock", "", k, k.sign(20*time.Minute), func() {})
	story("on a clock that is far ahead", "ahead", k, k.sign(day), func() {})

	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		copies = append(copies, copies[random.IntN(len(copies))])
		random.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
		keys, err := parseSigners(strings.Join(copies, ""))
		k.must(err)
		for name, want := range verdicts {
			if got := keys.fault(object.ID{1}, want.commit); !strings.Contains(got, want.fault) || (got == "") != (want.fault == "") {
				t.Fatalf("%s: got %q, want %q", name, got, want.fault)
			}
		}
	}
}

func TestAKeyThatCannotBeReadRefusesANewRuleAndSparesTheOthersOfAStoredOne(t *testing.T) {
	sound, flawed := newKey(t, -day, 0), newKey(t, -day, 0)
	rule := &cluster.ContentRule{SignedBy: sound.export() + flawed.export() + flawed.export(sound.Subkeys...)}
	if err := Check(rule); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%X", flawed.PrimaryKey.Fingerprint)) {
		t.Errorf("a new rule got %v", err)
	}
	stored, err := compile(rule)
	sound.must(err)
	if fault := stored.signers.fault(object.ID{1}, sound.sign(0)); fault != "" {
		t.Errorf("the sound key's commit %s", fault)
	}
	if stored.signers.fault(object.ID{1}, flawed.sign(0)) == "" {
		t.Error("a key signs, though a copy that cannot be read may revoke it")
	}
}

func TestOnlyAHardwareKeysSignatureCanLackATouch(t *testing.T) {
	for flags, want := range map[string]bool{"": false, "\x01\x00\x00\x00\x07": false, "\x04\x00\x00\x00\x07": true} {
		if lacksTouch(&ssh.Signature{Rest: []byte(flags)}) != want {
			t.Errorf("the flags and counter %q", flags)
		}
	}
}
