// Package typed reads settings and secrets as editors, shells and templates deliver them.
package typed

import (
	"os"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text turns a file's bytes into UTF-8, from UTF-16 if a byte order mark says so. It drops every such mark, since files
// may have been joined.
func Text(saved []byte) string {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // It replaces what it cannot decode.
	return strings.ReplaceAll(string(text), "\ufeff", "")
}

// ReadFile returns the Text of a file.
func ReadFile(path string) (string, error) {
	saved, err := os.ReadFile(path)
	return Text(saved), err
}

// Value returns one value without the space around it, or the quotes that some readers of environment files keep.
func Value(given string) string {
	value := strings.TrimSpace(Text([]byte(given)))
	for _, quote := range []string{`"`, `'`} {
		rest, opens := strings.CutPrefix(value, quote)
		if inner, closes := strings.CutSuffix(rest, quote); opens && closes {
			return strings.TrimSpace(inner)
		}
	}
	return value
}

var placeholder = regexp.MustCompile(`\$\{[A-Za-z_][^{}]*\}|\$\([A-Za-z_][^()]*\)|\{\{.*\}\}|<no value>`)

// Placeholder returns the first part of a value that a template or a shell should have filled in, or nothing.
func Placeholder(value string) string { return placeholder.FindString(value) }
