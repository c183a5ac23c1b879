package auth

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/cluster"
)

func grantOf(access Access, refs ...string) Grant {
	g := Grant{Access: access, Repos: []cluster.RepoID{1}}
	for _, ref := range refs {
		g.Refs = append(g.Refs, RefPattern(ref))
	}
	return g
}

func (r ring) holder(grant Grant) Identity {
	return must(r.add(NewToken(NewSecret(), "fleet", grant)).identify(""))
}

func (r ring) mint(t testing.TB, parent Identity) (string, Identity) {
	t.Helper()
	token, child, err := Mint(r, parent, "", grantOf(parent.Access), 0)
	if err != nil {
		t.Fatal(err)
	}
	return token, child
}

func TestAMintedTokenChangesNoRefThatItsParentCannot(t *testing.T) {
	name := func(letters string) *rapid.Generator[string] {
		return rapid.StringMatching(`refs/(heads/|for/|f|)[` + letters + `]{0,3}`)
	}
	rapid.Check(t, func(t *rapid.T) {
		keys := ring{}
		parent := keys.holder(grantOf(Write, rapid.SliceOfN(name("a/*"), 1, 4).Draw(t, "parent")...))
		_, child, err := Mint(keys, parent, "", grantOf(Write, rapid.SliceOfN(name("a/*"), 0, 1).Draw(t, "child")...), 0)
		for _, ref := range rapid.SliceOfN(name("a/"), 50, 50).Draw(t, "refs") {
			if err == nil && child.MayChange(1, ref) && !parent.MayChange(1, ref) {
				t.Fatalf("%v minted %v, which changes %s", parent.Refs, child.Refs, ref)
			}
		}
	})
}

func TestWhatATokenMayMint(t *testing.T) {
	for name, c := range map[string]struct {
		parent, child Grant
		allowed       bool
	}{
		"a folder of its own": {grantOf(Write, "agents/*"), grantOf(Write, "agents/7/*"), true},
		"the queue alone":     {grantOf(Write, "main"), grantOf(Write, "refs/for/main"), true},
		"a reader":            {grantOf(Write, "agents/*"), grantOf(Read), true},
		"past the queue":      {grantOf(Write, "refs/for/main"), grantOf(Write, "main"), false},
		"a wider pattern":     {grantOf(Write, "agents/*"), grantOf(Write, "agents*"), false},
		"a writer":            {grantOf(Read), grantOf(Write), false},
		"an administrator":    {grantOf(Write), Grant{Access: Admin}, false},
		"another repository":  {grantOf(Write), Grant{Access: Read, Repos: []cluster.RepoID{1, 2}}, false},
	} {
		keys := ring{}
		if _, _, err := Mint(keys, keys.holder(c.parent), "", c.child, 0); (err == nil) != c.allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMintedTokenIsSharedIfItOrAnyAncestorIsDeclaredSo(t *testing.T) {
	keys, shared := ring{}, grantOf(Write)
	shared.Shared = true
	root := keys.holder(grantOf(Write))
	token, plain := keys.mint(t, root)
	_, declared, err := Mint(keys, root, "", shared, 0)
	if _, grandchild := keys.mint(t, declared); err != nil || plain.Shared || !declared.Shared || !grandchild.Shared {
		t.Errorf("shared: a plain child %v, a declared one %v, and its child %v (%v)", plain.Shared, declared.Shared, grandchild.Shared, err)
	}
	keys.Credential(root.ID).Shared = true
	if who, err := NewChecker(keys).Check(t.Context(), "agent", token); err != nil || !who.Shared {
		t.Errorf("a token that was minted before its root was declared is %+v, %v", who, err)
	}
}

func TestAMintedTokenDiesWithAnyAncestorAndWithNoOther(t *testing.T) {
	keys := ring{}
	root, checker := keys.holder(grantOf(Write)), NewChecker(keys)
	childToken, child := keys.mint(t, root)
	siblingToken, sibling := keys.mint(t, root)
	grandchildToken, grandchild := keys.mint(t, child)
	require := func(want error, tokens ...string) {
		t.Helper()
		for i, token := range tokens {
			if who, err := checker.Check(t.Context(), "", token); !errors.Is(err, want) || err == nil && who.Root() != root.ID {
				t.Errorf("token %d: got %+v, %v", i, who, err)
			}
		}
	}
	require(nil, childToken, siblingToken, grandchildToken)
	if !root.MayRevoke(grandchild.Minted) || !child.MayRevoke(child.Minted) {
		t.Error("a token cannot revoke its own")
	}
	if sibling.MayRevoke(child.Minted) || grandchild.MayRevoke(child.Minted) {
		t.Error("a token can revoke another's")
	}
	id, _ := IDOfToken(childToken)
	revocation, _ := NewRevocation(keys.Keys(), id)
	if !keys.add(revocation).Expires.Equal(child.Expires) {
		t.Errorf("the revocation lasts until %v, and the token until %v", revocation.Expires, child.Expires)
	}
	require(ErrUnrecognised, childToken, grandchildToken)
	require(nil, siblingToken)
	keys[root.ID].Created = root.Created.Add(1) // It was revoked, and added again.
	require(ErrUnrecognised, siblingToken)
}

func TestAMintedTokenExpiresNoLaterThanItsParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := ring{}
		_, parent, _ := Mint(keys, keys.holder(grantOf(Read)), "", grantOf(Read), time.Hour)
		if _, _, err := Mint(keys, parent, "", grantOf(Read), 2*time.Hour); err == nil {
			t.Error("it minted a longer one")
		}
		token, _ := keys.mint(t, parent)
		checker := NewChecker(keys)
		for _, want := range []error{nil, ErrExpired} {
			time.Sleep(31 * time.Minute)
			if _, err := checker.Check(t.Context(), "", token); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestASignedTokenThatWasSeenAllocatesNoMoreThanAStoredOne(t *testing.T) {
	i, stored := newMockIssuer(t), NewSecret()
	minted, _ := i.mint(t, must(i.add(NewToken(stored, "fleet", grantOf(Write))).identify("")))
	i.trust("sub", "*", "agents/{sub}/*")
	cost := func(token string) float64 {
		return testing.AllocsPerRun(1000, func() { must(i.check(token)) })
	}
	for _, token := range []string{minted, i.sign(`{"sub":"job"}`)} {
		if got, most := cost(token), cost(stored); got > most {
			t.Errorf("%.7s: %v allocations, against %v", token, got, most)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	keys, stored := ring{}, NewSecret()
	minted, _ := keys.mint(b, must(keys.add(NewToken(stored, "fleet", grantOf(Write, "agents/*"))).identify("")))
	for name, token := range map[string]string{"stored": stored, "minted": minted} {
		b.Run(name, func(b *testing.B) {
			for checker := NewChecker(keys); b.Loop(); {
				must(checker.Check(b.Context(), "", token))
			}
		})
	}
	b.Run("first sight", func(b *testing.B) {
		for b.Loop() {
			must(verifyMinted(keys, minted))
		}
	})
}

func FuzzNewRevocation(f *testing.F) {
	f.Add("0123456789abcdef.qcaibaeaaeaaaaaaaaaaaaaa")
	f.Fuzz(func(t *testing.T, id string) {
		if _, ok := NewRevocation(ring{}.Keys(), id); ok {
			t.Fatal("an invented ID passed for a token's")
		}
	})
}

func TestAMintedTokenIsRedactedWhole(t *testing.T) {
	keys := ring{}
	token, _ := keys.mint(t, keys.holder(grantOf(Read)))
	if got := Redact("a " + token + " b " + token[:40]); strings.Contains(got, secretPrefix) {
		t.Error(got)
	}
}
