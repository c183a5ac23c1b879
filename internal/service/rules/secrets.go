package rules

import (
	"bytes"
	"context"
	"regexp"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/support/budget"
)

// A format is a kind of secret that its issuer has made easy to recognise. There is no guessing by names or by entropy,
// since a false alarm stops someone's work. journal/rules-on-content.md has the alarms on real histories.
type format struct {
	name string
	// starts has the ways in which it may begin, each of three bytes or more, and rest is the pattern for what follows.
	// If that has a group, the secret ends where the group does. Of a private key it matches only the first line.
	starts, rest string
}

const (
	alnum = `[A-Za-z0-9]`
	word  = `[A-Za-z0-9_-]`
	jwt   = `eyJ` + word + `{8,}\.` + word + `{20,}`

	privateKey = "a private key"
)

var formats = []format{
	{privateKey, "-----BEGIN", `(?: [A-Z0-9]+){0,2} PRIVATE KEY(?: BLOCK)?-----`},
	{privateKey, "Private-Lines:", ` [0-9]+`}, // PuTTY's
	{"a Coppice token", "cop_", `[A-Z2-7]{26,}|` + jwt},
	{"an age identity", "AGE-SECRET-KEY-1", `[A-Z0-9]{58}\b`},
	{"an AWS access key", "AKIA", `[A-Z0-9]{16}\b`},
	{"an AWS access key", "ASIA", `[A-Z2-7]{16}\b`},
	{"an Azure storage key", "AccountKey=", `[A-Za-z0-9+/]{86}==`},
	{"a Google API key", "AIza", `(` + word + `{35})(?:$|[^A-Za-z0-9_+/-])`},
	{"a Google OAuth secret", "GOCSPX-", word + `{28}`},
	{"a GitHub token", "ghp_ gho_ ghu_ ghs_ ghr_", alnum + `{36,}`},
	{"a GitHub token", "ghs_", `[0-9]+_` + jwt},
	{"a GitHub token", "github_pat_", `\w{82}`},
	{"a GitLab token", "glpat- gldt- glrt- glptt-", word + `{20,}`},
	{"a Slack token", "xoxa- xoxb- xoxp- xoxr- xoxs- xapp-1-", `[A-Z0-9]{8,}-[A-Za-z0-9-]{20,}`},
	{"a Slack webhook", "hooks.slack.com/services/", `T[A-Z0-9]{8,}/B[A-Z0-9]{8,}/` + alnum + `{24}`},
	{"a Stripe key", "sk_live_ rk_live_", alnum + `{24,}`},
	{"an Anthropic key", "sk-ant-", `[a-z]+[0-9]{2}-` + word + `{80,}`},
	{"an OpenAI key", "sk-", word + `{20,}T3BlbkFJ` + word + `{20,}`},
	{"a Hugging Face token", "hf_", `[A-Za-z]{34}\b`},
	{"an npm token", "npm_", alnum + `{36}\b`},
	{"a PyPI token", "pypi-AgEIcHlwaS5vcmc", word + `{50,}`},
	{"a RubyGems key", "rubygems_", `[a-f0-9]{48}\b`},
	{"a Docker Hub token", "dckr_pat_", word + `{27}`},
	{"a SendGrid key", "SG.", word + `{22}\.` + word + `{43}`},
	{"a DigitalOcean token", "dop_v1_ doo_v1_ dor_v1_", `[a-f0-9]{64}\b`},
	{"a Shopify token", "shpat_ shpca_ shppa_ shpss_", `[a-fA-F0-9]{32}\b`},
	{"a Vault token", "hvs.", word + `{90,}`},
	{"a Databricks token", "dapi", `[a-f0-9]{32}\b`},
	{"a Grafana token", "glsa_", alnum + `{32}_[a-f0-9]{8}\b`},
}

const (
	// maxSecretBytes is how far a match may run.
	maxSecretBytes = 2048
	// minDistinctBytes is how varied a secret is, and a row of x's in a manual is not.
	minDistinctBytes = 7
)

// scanner finds all the formats in one pass. It looks each three bytes up in a table, which seldom says that a format may begin there.
type scanner struct {
	mayStart [1 << 16]bool
	starts   map[uint32][]start
}

type start struct {
	name string
	text []byte
	rest *regexp.Regexp
}

func slot(trigram uint32) uint32 { return trigram * 0x9e3779b1 >> 16 }

var theScanner = sync.OnceValue(func() *scanner {
	s := &scanner{starts: map[uint32][]start{}}
	for _, f := range formats {
		rest := regexp.MustCompile(`^(?:` + f.rest + `)`)
		for text := range strings.FieldsSeq(f.starts) {
			trigram := uint32(text[0])<<16 | uint32(text[1])<<8 | uint32(text[2])
			s.mayStart[slot(trigram)] = true
			s.starts[trigram] = append(s.starts[trigram], start{f.name, []byte(text), rest})
		}
	}
	return s
})

// secret is one that was found.
type secret struct {
	name string
	text []byte
	// essence is what stays of it however it is quoted or indented.
	essence []byte
	// at is its offset.
	at int
}

// findSecret returns the first secret in some data that begins at or after an offset. Its name is empty if there is none.
func findSecret(ctx context.Context, data []byte, from int) (secret, error) {
	s, trigram := theScanner(), uint32(0)
	for i, b := range data[from:] {
		trigram = (trigram<<8 | uint32(b)) & 0xffffff
		if !s.mayStart[slot(trigram)] {
			continue
		}
		for _, start := range s.starts[trigram] {
			at := from + i - 2
			if !bytes.HasPrefix(data[at:], start.text) {
				continue
			}
			leastBytes, mayBegin := leastLength(data, at)
			if !mayBegin {
				continue
			}
			if err := budget.Work(ctx, maxSecretBytes); err != nil {
				return secret{}, err
			}
			after := data[at+len(start.text):]
			ends := start.rest.FindSubmatchIndex(after[:min(len(after), maxSecretBytes)])
			if ends == nil {
				continue
			}
			end := at + len(start.text) + ends[len(ends)-1]
			if end-at < leastBytes {
				continue
			}
			found := secret{name: start.name, text: data[at:end], essence: data[at+len(start.text) : end], at: at}
			if start.name == privateKey {
				body, essence, err := findKey(ctx, data[end:], data[at] != '-')
				if err != nil {
					return secret{}, err
				}
				found.text, found.essence = data[at:end+len(body)], essence
			}
			if !isPlaceholder(found.essence) {
				return found, nil
			}
		}
	}
	return secret{}, nil
}

// escape is what ends in a letter or a digit, but is no part of the word that follows: \n, \u003d, %3D or a terminal's colour.
const escape = `(?:\\u[[:xdigit:]]{4}|\\x[[:xdigit:]]{2}|\\[a-z0-9]|%[[:xdigit:]]{2}|\[[0-9;]*m)`

var (
	escapes    = regexp.MustCompile(escape)
	escapeEnds = regexp.MustCompile(escape + `$`)
)

// leastLength says whether a secret may begin somewhere, and how long it must then be. In a compiled file, a string may follow its
// length, which looks like a letter or a digit. As for Git, a file is binary if it has an early NUL.
func leastLength(data []byte, at int) (length int, mayBegin bool) {
	const sniffedBytes = 8000
	if beginsWord(data, at) {
		return 0, true
	}
	return int(data[at-1]), bytes.IndexByte(data[:min(len(data), sniffedBytes)], 0) >= 0
}

// beginsWord is false in the middle of a name or of base64, where a format's start turns up by chance.
func beginsWord(data []byte, at int) bool {
	const escapeBytes = 24
	return at == 0 || data[at] == '-' || !isAlnum(data[at-1]) || escapeEnds.Match(data[max(0, at-escapeBytes):at])
}

func isAlnum(b byte) bool { return b-'0' < 10 || b|0x20-'a' < 26 }

func isPlaceholder(text []byte) bool {
	var seen [256]bool
	distinct := 0
	for _, b := range text {
		if !seen[b] {
			seen[b] = true
			distinct++
		}
	}
	return distinct < minDistinctBytes || bytes.HasSuffix(text, []byte("EXAMPLE"))
}

// Redact returns some text without its secrets.
func Redact(text string) string {
	data := []byte(text)
	for from := 0; ; {
		found, _ := findSecret(context.Background(), data, from) // It has no budget to spend.
		if found.name == "" {
			return string(data)
		}
		copy(found.text, bytes.Repeat([]byte("*"), len(found.text)))
		from = found.at + len(found.text)
	}
}
