package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSpellingsOfOneRepositoryAreOnePlace(t *testing.T) {
	for _, typed := range []string{
		"https://me:SECRET@Example.com/acme/app.git", "https://SECRET@example.com/acme/app/", "https://me:SE@CRET@example.com/acme/app",
		"ssh://git@example.com/acme/app", "git@example.com:acme/app.git",
	} {
		r, err := parseRemote(typed)
		if err != nil || r.place != "example.com/acme/app" || strings.Contains(r.url, "CRET") {
			t.Errorf("%s was read as %+v, %v", typed, r, err)
		}
	}
}

func TestAURLWhoseSecretCannotBeToldApartIsRefusedUnseen(t *testing.T) {
	for _, typed := range []string{
		"", "https://me:SECRET%@example.com/a", "https://me:12/SECRET@example.com/a", "https:/me:SECRET@example.com/a",
		"me:SECRET@example.com:a", "https://example.com/a?token=SECRET", "ssh://me:SECRET@example.com/a", "ftp://me:SECRET@example.com/a",
		"ext::SECRET", "-oSECRET:a",
	} {
		if r, err := parseRemote(typed); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s was read as %+v, %v", typed, r, err)
		}
	}
}

func TestATokenIsRedactedInEitherPartOfALogin(t *testing.T) {
	const token = "ghp_0123456789abcdefghij"
	for _, login := range []string{"me:" + token, token, token + ":x-oauth-basic"} {
		r, _ := parseRemote("https://" + login + "@example.com/app")
		if got := r.redact("no such name: " + token); got != "no such name: [secret]" {
			t.Errorf("with %s, the user is told %q", login, got)
		}
	}
}

func TestRepositoriesWithLikeNamesAreTwoPlaces(t *testing.T) {
	app := filepath.Join(t.TempDir(), "app")
	if err := errors.Join(os.Mkdir(app, 0o700), os.Mkdir(app+".git", 0o700)); err != nil {
		t.Fatal(err)
	}
	for _, pair := range [][2]string{
		{"ann@example.com:app.git", "bob@example.com:app.git"}, {"ssh://ann@example.com/~/app", "ssh://bob@example.com/~/app"},
		{app, app + ".git"}, {"file://" + app + "/.git", "file://" + app + ".git"},
	} {
		one, _ := parseRemote(pair[0])
		other, _ := parseRemote(pair[1])
		if one.place == other.place {
			t.Errorf("%q are one place", pair)
		}
		// Either goes on from the refs of 0.5, once it has seen their tips.
		earlier := "token:" + remote{place: other.rough}.user(defaultUser)
		if m := (&Mirror{remote: one}); !m.isOwn(earlier) || m.isNamed(earlier) {
			t.Errorf("a mirror of %s should only guess that %s is its own", pair[0], earlier)
		}
	}
}

func TestAgreementsLieWhereEarlierReleasesPutThem(t *testing.T) {
	for typed, place := range map[string]string{"ann@example.com:app.git": "example.com/app", "ssh://ann@example.com/~/app": "example.com/~/app"} {
		other, _ := parseRemote(typed)
		r, want := &round{Mirror: &Mirror{remote: other}}, agreementsPath+remote{place: place}.user(defaultUser)
		if got := r.agreements(defaultUser); got != want {
			t.Errorf("the agreements with %s lie at %s, not %s", typed, got, want)
		}
	}
}
