package api

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

func TestAnAgreementIsSureOnlyForItsWitnessesAndUntilARecovery(t *testing.T) {
	seen := AgreementSwap{Swap: Swap{New: object.ID{1}}, Recovered: 7}
	other, sending := seen, seen
	other.New, sending.Sending = object.ID{2}, true
	byAdmin, byAda := storedAgreement{}.after(seen, anyAdministrator), storedAgreement{}.after(seen, "ada")
	for name, c := range map[string]struct{ got, want bool }{
		"an administrator's":        {byAdmin.isInDoubt("ada", 7), false},
		"one's own":                 {byAda.isInDoubt("ada", 7), false},
		"one's own and another's":   {agreementIn(byAda.after(seen, "bob").encode()).isInDoubt("ada", 7), false},
		"a writer's":                {byAda.isInDoubt(anyAdministrator, 7), true},
		"one that a writer changed": {byAdmin.after(other, "ada").isInDoubt(anyAdministrator, 7), true},
		"during a push":             {byAdmin.after(sending, "ada").isInDoubt(anyAdministrator, 7), true},
		"after a recovery":          {byAdmin.isInDoubt(anyAdministrator, 8), true},
	} {
		if c.got != c.want {
			t.Errorf("%s: in doubt is %v", name, c.got)
		}
	}
}
