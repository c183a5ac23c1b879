package rules

import (
	"cmp"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

// fake returns n characters of an alphabet, each in turn. No secret is spelt out here, or this file would be refused.
func fake(alphabet string, n int) string { return strings.Repeat(alphabet, n)[:n] }

const mixed, upper, hexDigits = "aB3dE5gH7jK9mN2p", "QW2ER3TY4UP5", "0123456789abcdef"

func firstSecret(t testing.TB, text string) secret {
	found, err := findSecret(t.Context(), []byte(text), 0)
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestEachFormatIsFoundWhereverItStands(t *testing.T) {
	begin, body := "-----BEGIN"+" RSA PRIVATE KEY-----", fake(mixed, 64)
	untested := map[string]bool{}
	for _, f := range formats {
		untested[f.name] = true
	}
	for text, name := range map[string]string{
		begin + "\n" + body:              "a private key",
		begin + `\n` + body + `\n`:       "a private key",
		begin + "\\n\" +\n\t\t\"" + body: "a private key",
		begin + "\nProc-Type: 4,ENCRYPTED\nDEK-Info: AES-128-CBC,AB\n\n" + body: "a private key",
		"-----BEGIN" + " PGP PRIVATE KEY BLOCK-----\r\n\r\n" + body:             "a private key",

		"cop_" + rand.Text()[:16] + fake(upper, 10): "a Coppice token",
		"AGE-SECRET-KEY-1" + fake(upper, 58):        "an age identity",
		"AKIA" + fake(upper, 16):                    "an AWS access key",
		"ASIA" + fake(upper, 16):                    "an AWS access key",
		"AccountKey=" + fake(mixed, 86) + "==":      "an Azure storage key",
		"AIza" + fake(mixed, 35):                    "a Google API key",
		"GOCSPX-" + fake(mixed, 28):                 "a Google OAuth secret",
		"ghs_" + fake(mixed, 36):                    "a GitHub token",
		"github_pat_" + fake(mixed, 82):             "a GitHub token",
		"glpat-" + fake(mixed, 20):                  "a GitLab token",
		"sk_live_" + fake(mixed, 24):                "a Stripe key",
		"sk-ant-api03-" + fake(mixed, 95):           "an Anthropic key",
		"hf_" + fake("abcdEFGH", 34):                "a Hugging Face token",
		"npm_" + fake(mixed, 36):                    "an npm token",
		"pypi-AgEIcHlwaS5vcmc" + fake(mixed, 60):    "a PyPI token",
		"rubygems_" + fake(hexDigits, 48):           "a RubyGems key",
		"dckr_pat_" + fake(mixed, 27):               "a Docker Hub token",
		"dop_v1_" + fake(hexDigits, 64):             "a DigitalOcean token",
		"shpat_" + fake(hexDigits, 32):              "a Shopify token",
		"hvs." + fake(mixed, 95):                    "a Vault token",
		"dapi" + fake(hexDigits, 32):                "a Databricks token",

		"xoxb-" + "1234567890-1234567890-" + fake(mixed, 24):                   "a Slack token",
		"hooks.slack.com/services/" + "T12345678/B12345678/" + fake(mixed, 24): "a Slack webhook",
		"sk-proj-" + fake(mixed, 40) + "T3BlbkFJ" + fake(mixed, 40):            "an OpenAI key",
		"SG." + fake(mixed, 22) + "." + fake(mixed, 43):                        "a SendGrid key",
		"glsa_" + fake(mixed, 32) + "_" + fake(hexDigits, 8):                   "a Grafana token",
	} {
		delete(untested, name)
		for _, form := range []string{"%s", "key = \"%s\"\n", "\x00\xff%s\x00", `"a\n%s"`, "https://u:%s@host"} {
			if found := firstSecret(t, fmt.Sprintf(form, text)); found.name != name {
				t.Errorf("in %q, %s was taken for %q", form, name, found.name)
			}
		}
		if shown := Redact("a/" + text); strings.Contains(shown, text[len(text)-12:]) {
			t.Errorf("%s is still shown in %q", name, shown)
		}
	}
	if len(untested) > 0 {
		t.Errorf("no example has the formats %v", untested)
	}
}

func TestWhatOnlyLooksLikeASecretIsNone(t *testing.T) {
	for _, text := range []string{
		"AKIA" + "IOSFODNN7EXAMPLE", "ghp_" + strings.Repeat("x", 36), "ghp_short", "AKIA" + fake(upper, 17), "ZmAKIA" + fake(upper, 16),
		"-----BEGIN" + " PUBLIC KEY-----\n" + fake(mixed, 64), "-----BEGIN" + " CERTIFICATE-----\n" + fake(mixed, 64),
		`if strings.HasPrefix(s, "-----BEGIN` + ` PRIVATE KEY-----") { return aVeryLongNameOfAFunctionThatParsesKeys(s) }`,
		"-----BEGIN" + " PRIVATE KEY-----\n...\n-----END PRIVATE KEY-----\n" + fake(mixed, 64),
	} {
		if found := firstSecret(t, text); found.name != "" {
			t.Errorf("%q was taken for %s", text, found.name)
		}
	}
}

func TestAGlobCoversWhatItsAuthorMeant(t *testing.T) {
	for _, c := range []struct {
		glob, path string
		mode       object.Mode
		want       bool
	}{
		{".github/**", ".github/workflows/ci.yml", object.ModeFile, true},
		{".github/**", ".github", object.ModeFile, true},
		{".github/**", ".githubx/a", object.ModeFile, false},
		{"/ci/", "ci/deep/a", 0, true},
		{"ci", "cities", object.ModeFile, false},
		{"ci/*", "ci/deep/a", object.ModeFile, true},
		{"ci/*.yml", "ci/deep/a.yml", object.ModeFile, false},
		{"**/.github", ".github/workflows/ci.yml", object.ModeFile, true},
		{"**/.github", "link", object.ModeSymlink, false},
		{"services/*/deploy", "services/pay/deploy/prod.yml", 0, true},
		{"apps/*/deploy/**", "apps/web", object.ModeSymlink, true},
		{"app/[id]/*.{ts,js}", "app/[id]/page.ts", object.ModeFile, true},
		{`app/\[id\]`, "app/[id]/page.ts", object.ModeFile, true},
		{"app/[id]", "app/i/page.ts", object.ModeFile, true},
		{"**/*.pem", "a.pem", object.ModeFile, true},
		{"**/*.pem", "a/b/\xff\n.pem", object.ModeFile, true},
		{"ci/jobs/**", "ci", object.ModeSymlink, true},
		{"ci/jobs/**", "ci", object.ModeSubmodule, true},
		{"ci/jobs/**", "ci", object.ModeFile, false},
	} {
		if err := checkNew(c.glob); err != nil || parseGlob(c.glob).denies(&change{path: c.path, mode: c.mode}) != c.want {
			t.Errorf("%+v does not hold (%v)", c, err)
		}
	}
	for _, glob := range []string{"", "/", "a//b", "./a", "a/**.yml", "[a", `ci\build.sh`, "ci/\r", "ci/ ", " ci", "\uFEFFci"} {
		if checkNew(glob) == nil {
			t.Errorf("%q was accepted", glob)
		}
	}
}

func checkNew(glob string) error {
	return cmp.Or(checkGlobs([]string{glob}), CheckTyping([]string{glob}))
}

func FuzzARuleForAPathOrItsFolderProtectsItOrIsRefused(f *testing.F) {
	chance, pieces := mathrand.New(mathrand.NewPCG(1, 0)), strings.Fields(`a b / / [ ] { } , * ? \ ! ^ - é [id] {{x}}`)
	for range 2000 {
		path := "a"
		for range chance.IntN(7) {
			path += pieces[chance.IntN(len(pieces))]
		}
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		if checkNew(path) != nil || trimGlob(path) != path || !utf8.ValidString(path) {
			return
		}
		for _, file := range []string{path, path + "/deep/file"} {
			if !parseGlob(path).denies(&change{path: file, mode: object.ModeFile}) {
				t.Errorf("%q does not protect %q", path, file)
			}
		}
	})
}

// signing has Git sign commits with a listed key and a stranger's, and returns the text that lists the first.
type signing func(t *testing.T, git *gittest.Repo, dir string) (listed string)

func run(t *testing.T, program string, args ...string) string {
	out, err := exec.Command(program, args...).Output()
	if err != nil {
		t.Fatal(program, err)
	}
	return string(out)
}

func withSSH(t *testing.T, git *gittest.Repo, _ string) string {
	git.Run("config", "gpg.format", "ssh")
	for _, name := range []string{"listed", "stranger"} {
		run(t, "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", filepath.Join(git.Dir, name))
	}
	key, _ := os.ReadFile(filepath.Join(git.Dir, "listed.pub"))
	return "# people\n\na@example.com,b@example.com namespaces=\"git\" " + string(key)
}

func withOpenPGP(t *testing.T, git *gittest.Repo, home string) string {
	if _, err := exec.LookPath("gpg"); err != nil {
		t.Skip("gpg is not installed")
	}
	t.Cleanup(func() { _ = exec.Command("gpgconf", "--homedir", home, "--kill", "all").Run() })
	program := filepath.Join(home, "gpg")
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec gpg --homedir "+home+" \"$@\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	git.Run("config", "gpg.program", program)
	for _, name := range []string{"other", "listed", "stranger"} {
		run(t, "gpg", "--homedir", home, "--batch", "--passphrase=", "--quick-generate-key", name, "ed25519", "sign")
	}
	return run(t, "gpg", "--homedir", home, "--armor", "--export", "other") + run(t, "gpg", "--homedir", home, "--armor", "--export", "listed")
}

func TestOnlyAListedKeysSignatureOfTheVeryCommitPasses(t *testing.T) {
	for name, prepare := range map[string]signing{"ssh": withSSH, "pgp": withOpenPGP} {
		t.Run(name, func(t *testing.T) {
			home, err := os.MkdirTemp("", "gpg") // A socket's path must be short.
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = os.RemoveAll(home) })
			git := gittest.New(t)
			keys, err := parseSigners(prepare(t, git, home))
			if err != nil {
				t.Fatal(err)
			}
			commit := func(flag string) string {
				id := git.Run("commit-tree", flag, "-m", "subject\n\ngpgsig in the body\n indented", git.Run("write-tree"))
				return string(git.Pipe(nil, "cat-file", "commit", id))
			}
			good := commit("-Slisted")
			for text, want := range map[string]string{
				good:                    "",
				commit("-Sstranger"):    "does not list",
				commit("--no-gpg-sign"): "is not signed",
				good + "more\n":         "is wrong",
				strings.Replace(good, "\ngpgsig ", "\nextra header\ngpgsig ", 1): "is wrong",
			} {
				if got := keys.fault(object.ID{1}, []byte(text)); !strings.Contains(got, want) || (got == "") != (want == "") {
					t.Errorf("got %q, want %q, for\n%s", got, want, text)
				}
			}
		})
	}
}

func TestAFileOfSignersIsTakenWholeOrNotAtAll(t *testing.T) {
	git := gittest.New(t)
	withSSH(t, git, "")
	public, _ := os.ReadFile(filepath.Join(git.Dir, "listed.pub"))
	private, _ := os.ReadFile(filepath.Join(git.Dir, "listed"))
	key := string(public)
	for text, valid := range map[string]bool{
		key: true, "ann " + key: true, "*@example.com\t" + key: true,
		"# none\n": false, key + "junk\n": false, "ann cert-authority " + key: false, `ann valid-before="20200101" ` + key: false,
		key + pgpKeysBegin + "\n": false, string(private): false,
	} {
		if err := Check(&cluster.ContentRule{SignedBy: text}); (err == nil) != valid {
			t.Errorf("got %v for %q", err, text)
		}
	}
}

func TestALogKeepsTheLatestOfEachRepository(t *testing.T) {
	var log Log
	log.Add(&cluster.Repo{ID: 1}, Violation{Rule: "quiet"})
	for i := range maxLoggedOfRepo + 2 {
		log.Add(&cluster.Repo{ID: 2}, Violation{Rule: "busy", Ref: fmt.Sprint(i)})
	}
	if busy := log.Latest(2); len(log.Latest(1)) != 1 || len(busy) != maxLoggedOfRepo || busy[0].Ref != "2" {
		t.Errorf("it kept %d and %d", len(log.Latest(1)), len(busy))
	}
}

func FuzzOutsideBytes(f *testing.F) {
	f.Add("tree 1\ngpgsig -----BEGIN SSH SIGNATURE-----\n a\n -----END SSH SIGNATURE-----\n\nAKIA" + fake(upper, 16))
	f.Add(pgpKeysBegin + "\n\nabcd\n" + pgpKeysEnd + "\nann ssh-ed25519 AAAA")
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = parseSigners(text)
		if (&signers{}).fault(object.ID{1}, []byte(text)) == "" {
			t.Error("a commit is signed by no one's key")
		}
		if len(Redact(text)) != len(text) {
			t.Error("redaction has lost some text")
		}
	})
}

func BenchmarkSearchingSource(b *testing.B) {
	source, err := os.ReadFile("judge.go")
	if err != nil {
		b.Fatal(err)
	}
	b.SetBytes(int64(len(source)))
	for b.Loop() {
		if found, _ := findSecret(b.Context(), source, 0); found.name != "" {
			b.Fatal(found.name)
		}
	}
}

func TestAServiceThatNeverAnswersLetsNothingPass(t *testing.T) {
	t.Parallel()
	ended := make(chan struct{})
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ended }))
	defer service.Close()
	defer close(ended)
	found, err := Set{{Name: "ours", Ask: cluster.Webhook{URL: service.URL}}}.Ask(t.Context(), auth.Keys{}, Question{}, &Update{})
	if err != nil || len(found) != 1 || !found[0].Undecided {
		t.Errorf("got %v and %v", found, err)
	}
}
