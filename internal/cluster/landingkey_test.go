package cluster

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"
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
		signature, err := signing.mac([][]byte{text})[:macBytes], error(nil)
		if c.signer != nil {
			signature, err = signing.Sign(c.signer, text)
		}
		if signed, retired := stored.Signed(signature, text); err != nil || retired || signed != c.counts {
			t.Errorf("a signature by %s should count: %v; %v", name, c.counts, err)
		}
	}
	if _, err := stored.Sign(strangers, text); err == nil {
		t.Error("it made a signature that it would not know again")
	}
}

func TestWhatTheCatalogStoresOfAnOlderLandingKeyMakesOnlyRetiredSignatures(t *testing.T) {
	_, private, _ := ed25519.GenerateKey(nil)
	var older, stored LandingKey
	if err := json.Unmarshal([]byte(`"salt"`), &older); err != nil {
		t.Fatal(err)
	}
	older.Retire()
	older.Trust(private)
	encoded, _ := json.Marshal(older)
	if err := json.Unmarshal(encoded, &stored); err != nil {
		t.Fatal(err)
	}
	stored.Retire()
	text := []byte("commit")
	if signed, retired := stored.Signed(stored.mac([][]byte{text})[:macBytes], text); !signed || !retired {
		t.Errorf("an HMAC is known: %v, and retired: %v", signed, retired)
	}
	signature, err := stored.Sign(private, text)
	if signed, retired := stored.Signed(signature, text); !signed || retired {
		t.Errorf("a new signature is known: %v, and retired: %v; %v", signed, retired, err)
	}
}
