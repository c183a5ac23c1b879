package auth

import (
	"bytes"
	"reflect"
	"testing"
)

func TestKeysPassFromASecretToItsSuccessorAlone(t *testing.T) {
	a, both, b, stranger := Secrets{"a"}, Secrets{"b", "a"}, Secrets{"b"}, Secrets{"c"}
	sealed := a.NewKeys()
	keys := a.Keys(sealed)
	if bytes.Equal(keys.SSHHost, a.Keys(nil).SSHHost) {
		t.Error("the secret alone gives a new cluster's host key")
	}
	// A start with the wrong secret must not cost the keys.
	sealed = both.Reseal(both.Reseal(stranger.Reseal(sealed)))
	if len(sealed) != 3 {
		t.Errorf("three secrets have %d copies", len(sealed))
	}
	for _, secrets := range []Secrets{a, both, b} {
		if !reflect.DeepEqual(secrets.Keys(sealed), keys) {
			t.Errorf("%v open other keys", secrets)
		}
	}
	if other := stranger.Keys(sealed); bytes.Equal(other.Links, keys.Links) || bytes.Equal(other.Tokens, keys.Tokens) {
		t.Error("an unrelated secret opens the keys")
	}
	if !both.HasRecoveryKey(RecoveryKey("a")) || b.HasRecoveryKey(RecoveryKey("a")) {
		t.Error("a recovery key must count for as long as its secret is held")
	}
}
