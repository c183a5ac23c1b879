package rules

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
)

// madeUpKey returns the lines of a key whose first line of base64 is that of every other.
func madeUpKey(seed byte, size int) []string {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	lines := []string{"-----BEGIN" + " OPENSSH PRIVATE KEY-----", fake(mixed, 70)}
	for line := range slices.Chunk([]byte(base64.StdEncoding.EncodeToString(body)), 70) {
		lines = append(lines, string(line))
	}
	return append(lines, "-----END OPENSSH PRIVATE KEY-----")
}

func TestQuotingOrIndentingASecretNeitherHidesItNorMakesItNew(t *testing.T) {
	forms := []string{
		"%s\n", "%s\r\n", "%s\\n", strings.Repeat(" ", 60) + "%s\n", "//%s\n", "- %s\n", "%s&#13;\n", "  \"%s\\n\" .\n", "    b\"%s\\n\"\n",
		"pem.append(\"%s\\n\");\n", "'%s'", "token: \x1b[32m%s\x1b[0m\n", `?token\u003d%s\u0026`,
	}
	secrets := [][]string{
		{"AIza" + fake(mixed, 35)}, {"AKIA" + fake(upper, 16)}, {"ghp_" + fake(mixed, 36)},
		{"ghs_48213_" + "eyJ" + fake(mixed, 30) + "." + fake(mixed, 90)},
		{"Public-Lines: 1", fake(mixed, 64), "Private-Lines: 1", fake(mixed+upper, 48), "Private-MAC: " + fake(hexDigits, 64)},
	}
	for seed := range byte(20) {
		secrets = append(secrets, madeUpKey(seed, 100+150*int(seed)))
	}
	seen := map[string]bool{}
	for _, lines := range secrets {
		plain := firstSecret(t, strings.Join(lines, "\n"))
		if plain.name == "" || seen[string(plain.essence)] {
			t.Fatalf("%q is not found, or is taken for another", lines)
		}
		seen[string(plain.essence)] = true
		for _, form := range forms {
			var text strings.Builder
			for _, line := range lines {
				fmt.Fprintf(&text, form, line)
			}
			if found := firstSecret(t, text.String()); !bytes.Equal(found.essence, plain.essence) {
				t.Errorf("as %q, %s is %q, and not %q", form, plain.name, found.essence, plain.essence)
			}
		}
	}
}

func TestAKeyIsFoundHoweverItsLinesAreCut(t *testing.T) {
	const begin, line = "-----BEGIN" + " PRIVATE KEY-----", "MC4CAQAwBQYDK2VwBCIEIAb3dE5gH7/K9mN2paB3dE5gH7j/9mN2paB3dE5gH7jK"
	for _, text := range []string{
		begin + `\n` + strings.ReplaceAll(line, "/", `\/`), begin + "\n" + line[:32] + "\n" + line[32:], begin + strings.Repeat(" ", 300) + "\n" + line,
	} {
		if firstSecret(t, text).name == "" {
			t.Errorf("%q was missed", text)
		}
	}
}

func TestALinkOrANameThatResemblesASecretIsNone(t *testing.T) {
	const begin = `pem.replace("-----BEGIN` + ` PRIVATE KEY-----", "");`
	for _, text := range []string{
		begin + "\n// https://docs.oracle.com/javase/8/docs/api/java/security/spec/PKCS8EncodedKeySpec.html",
		begin + "\nreturn parsePKCS8PrivateKeyFromPEMBlockOrElse(pem)",
		"task_live_" + fake(hexDigits, 32), "pnpm_" + fake(mixed, 36), "highs_" + fake(hexDigits, 40),
	} {
		if found := firstSecret(t, text); found.name != "" {
			t.Errorf("%q was taken for %s", text, found.name)
		}
	}
}

func TestEveryKindOfCoppiceTokenIsFoundWhole(t *testing.T) {
	for _, token := range []string{auth.NewSecret(), auth.FirstToken("a cluster's secret")} {
		if found := firstSecret(t, "TOKEN="+token+"\n"); string(found.text) != token {
			t.Errorf("of %s, it found %q", token, found.text)
		}
	}
}

func TestAKeyThatFollowsAnOldOneInItsBlockIsNew(t *testing.T) {
	for _, size := range []int{600, 5000} {
		old, longer := firstSecret(t, strings.Join(madeUpKey(1, size), "\n")), firstSecret(t, strings.Join(madeUpKey(1, size+300), "\n"))
		if bytes.Equal(old.essence, longer.essence) {
			t.Errorf("what follows %d bytes is not seen", size)
		}
	}
}

func TestATokenThatFollowsItsLengthInACompiledFileIsFound(t *testing.T) {
	for _, token := range []string{"sk-ant-" + "api03-" + fake(mixed, 95), "xoxb-" + "123456789012-" + fake(mixed, 38)} {
		stored := fmt.Sprintf("z%c%sN)", len(token), token)
		if firstSecret(t, "\x00"+stored).name == "" || firstSecret(t, stored).name != "" {
			t.Errorf("%q is missed in a binary file, or found in a name", stored)
		}
	}
	if found := firstSecret(t, "\x00highs_"+fake(hexDigits, 40)); found.name != "" {
		t.Errorf("a symbol was taken for %s", found.name)
	}
}
