package cluster

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"coppice.dev/coppice/test/knownbug"
)

func TestWhatTheCatalogStoresOfALandingKeySignsNothing(t *testing.T) {
	_, private, _ := ed25519.GenerateKey(nil)
	_, strangers, _ := ed25519.GenerateKey(nil)
	key, text := LandingKey{Salt: "salt"}, []byte("commit")
	key.Trust(private)
	encoded, _ := json.Marshal(key)
	var stored LandingKey
	if err := json.Unmarshal(encoded, &stored); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		salt   string
		signer ed25519.PrivateKey
		counts bool
	}{
		"the queue":          {"salt", private, true},
		"the salt alone":     {"salt", nil, false},
		"another signer":     {"salt", strangers, false},
		"another repository": {"other", private, false},
	} {
		signing := LandingKey{Salt: c.salt}
		signing.Trust(c.signer)
		signature, err := signing.Sign(func() ed25519.PrivateKey { return c.signer }, text)
		if err != nil || stored.Signed(signature, text) != c.counts {
			t.Errorf("a signature by %s should count: %v; %v", name, c.counts, err)
		}
	}
	if _, err := stored.Sign(func() ed25519.PrivateKey { return strangers }, text); err == nil {
		t.Error("it made a signature that it would not know again")
	}
}

func TestWhatTheCatalogStoresOfAnOlderLandingKeySignsNothing(t *testing.T) {
	knownbug.Expect(t, "catalog-holds-secrets-in-the-clear", "the catalog alone can sign")
	key, text := LandingKey{Salt: "salt"}, []byte("commit")
	encoded, _ := json.Marshal(key)
	var stolen LandingKey
	if err := json.Unmarshal(encoded, &stolen); err != nil {
		t.Fatal(err)
	}
	if signature, _ := stolen.Sign(func() ed25519.PrivateKey { return nil }, text); key.Signed(signature, text) {
		t.Error("the catalog alone can sign")
	}
}
