package mirror

import (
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
