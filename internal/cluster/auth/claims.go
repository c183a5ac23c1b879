package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

const (
	// maxSubjectBytes is as much of a person's name as the ref log keeps.
	maxSubjectBytes = 128
	// lastSecond ends the year 9999, which is the last that JSON can hold.
	lastSecond = 253402300799
)

// claims is the body of an issuer's token.
type claims map[string]any

func parseClaims(body []byte) (c claims, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber() // An id may have more digits than a float holds.
	return c, decoder.Decode(&c)
}

// lookup finds a claim by its path. Dots part the path, but names have dots too, as in kubernetes.io.namespace.
func (c claims) lookup(path string) any {
	if value, ok := c[path]; ok {
		return value
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		rest, below := strings.CutPrefix(path, name+".")
		if inner, nests := c[name].(map[string]any); below && nests {
			if value := claims(inner).lookup(rest); value != nil {
				return value
			}
		}
	}
	return nil
}

// text returns a claim that is a string, a number or a flag, and otherwise "".
func (c claims) text(path string) string {
	text, _ := scalar(c.lookup(path))
	return text
}

func scalar(value any) (string, bool) {
	switch value.(type) {
	case string, bool, json.Number:
		return fmt.Sprint(value), true
	}
	return "", false
}

// values returns a claim, or each item of one that is a list. OAuth writes its list of scopes as one string.
func (c claims) values(path string) (values []string) {
	list, isList := c.lookup(path).([]any)
	if !isList {
		list = []any{c.lookup(path)}
	}
	for _, item := range list {
		if text, ok := scalar(item); ok {
			values = append(values, text)
		}
	}
	if path == "scope" || path == "scp" {
		values = append(values, strings.Fields(c.text(path))...)
	}
	return values
}

// time returns a claim that is a date, or zero.
func (c claims) time(name string) time.Time {
	seconds, err := json.Number(c.text(name)).Float64()
	if err != nil {
		return time.Time{}
	}
	return time.Unix(int64(min(seconds, lastSecond)), 0).UTC()
}

// subject names the holder. Long subjects may differ only at their ends, so those end in a hash of the whole.
func (c claims) subject() string {
	subject := c.text("sub")
	if len(subject) <= maxSubjectBytes {
		return subject
	}
	tail := "~" + ShortID(digest(KindTrust, subject))
	return strings.ToValidUTF8(subject[:maxSubjectBytes-len(tail)], "") + tail
}

var (
	placeholder = regexp.MustCompile(`\{[^{}]+\}`)
	// looseClaim finds a part of a name that has a claim, written as a NUL, and also a * or another claim.
	looseClaim = regexp.MustCompile(`\x00[^/]*[*\x00]|\*[^/]*\x00`)
	// unfitForPart finds what would be a wildcard, end the part, or make a name that Git refuses.
	unfitForPart = regexp.MustCompile(`[^\pL\pN_.@+=|-]|\.{2,}|^\.|\.(lock)?$`)
)

// checkTemplate refuses a pattern in which one holder's claim could pass for another's. With {sub}-*, bob would have the
// refs of bob-smith.
func checkTemplate(pattern cluster.Pattern) error {
	switch shape := placeholder.ReplaceAllLiteralString(string(pattern), "\x00"); {
	case strings.ContainsAny(shape, "{}"):
		return fmt.Errorf("%q has a brace that does not enclose a claim's name, as in agents/{sub}/*", pattern)
	case looseClaim.MatchString(shape):
		return fmt.Errorf("in %q, put a / between a claim and any * or other claim, as in agents/{sub}/*", pattern)
	}
	return nil
}

// WithAnyClaims returns a pattern as some token might fill it in.
func WithAnyClaims(template cluster.Pattern) cluster.Pattern {
	return cluster.Pattern(placeholder.ReplaceAllLiteralString(string(template), "CLAIM"))
}

// fill puts claims in place of their names in braces.
func (c claims) fill(templates []cluster.Pattern) (patterns []cluster.Pattern, err error) {
	for _, template := range templates {
		filled := placeholder.ReplaceAllStringFunc(string(template), func(name string) string {
			value := c.text(strings.Trim(name, "{}"))
			if value == "" {
				err = errors.New("the trust's ref patterns need " + name + ", and the token has no single value for that claim")
			}
			return escapePart(value)
		})
		patterns = append(patterns, cluster.Pattern(filled))
	}
	return patterns, err
}

// escapePart percent-encodes a value so that it is one literal part of a ref's name. No two values give the same part.
func escapePart(value string) string {
	return unfitForPart.ReplaceAllStringFunc(value, func(unfit string) string {
		var escaped strings.Builder
		marks := strings.TrimSuffix(unfit, "lock")
		for _, b := range []byte(marks) {
			fmt.Fprintf(&escaped, "%%%02X", b)
		}
		return escaped.String() + unfit[len(marks):]
	})
}

// MatchesByClaim reports whether a pattern is NAME:CLAIM=VALUE, and the caller has a token with such a claim, for a trust of that name.
func (who Identity) MatchesByClaim(pattern cluster.Pattern) bool {
	trust, required, _ := strings.Cut(string(pattern), ":")
	claim, value, isByClaim := strings.Cut(required, "=")
	return isByClaim && cluster.Pattern(trust).Match(who.Name) && slices.ContainsFunc(who.claims.values(claim), cluster.Pattern(value).Match)
}
