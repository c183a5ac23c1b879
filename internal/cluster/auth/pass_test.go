package auth

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// linkingRing is a ring that can sign passes.
type linkingRing struct{ ring }

func (linkingRing) Keys() Keys { return Keys{Links: make([]byte, keyBytes)} }

func TestAPassExpiresNoLaterThanItsToken(t *testing.T) {
	for _, life := range []struct{ pass, token time.Duration }{{time.Hour, 6 * time.Hour}, {6 * time.Hour, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			keys := linkingRing{ring{}}
			who := keys.holder(grantOf(Read))
			who.Expires = time.Now().Add(life.token)
			pass, _, err := NewPass(keys.Keys(), who, 1, Read, life.pass)
			if err != nil {
				t.Fatal(err)
			}
			for _, want := range []error{nil, ErrExpired} {
				time.Sleep(31 * time.Minute)
				if _, err := NewChecker(keys).CheckPass(t.Context(), pass); !errors.Is(err, want) {
					t.Errorf("a pass of %v for a token of %v: got %v, want %v", life.pass, life.token, err, want)
				}
			}
		})
	}
}
