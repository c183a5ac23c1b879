package object

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// CheckGitmodules reports why a blob must not be served as .gitmodules, if there is a reason: a
// setting that would make a recursive clone run a command, leak a password or write elsewhere.
func CheckGitmodules(blob []byte) error {
	// Where bytes are signed, Git's check takes this one for the end of the file, and elsewhere for data.
	if bytes.IndexByte(blob, 0xff) >= 0 {
		return errors.New(".gitmodules has the byte 0xff, which Git does not read alike everywhere; write it in UTF-8")
	}
	for variable, value := range settings(blob) {
		rest, ok := strings.CutPrefix(variable, "submodule.")
		dot := strings.LastIndexByte(rest, '.')
		if !ok || dot < 0 {
			continue
		}
		name, key := rest[:dot], rest[dot+1:]
		if name == "" || slices.Contains(strings.FieldsFunc(name, isSeparator), "..") {
			return fmt.Errorf(".gitmodules has the unsafe submodule name %.100q", name)
		}
		if key == "url" && !isSafeURL(value) ||
			key == "path" && (strings.HasPrefix(value, "-") || strings.HasSuffix(value, "\r")) ||
			key == "update" && strings.HasPrefix(value, "!") {
			return fmt.Errorf(".gitmodules gives submodule %.100q the unsafe %s %.100q", name, key, value)
		}
	}
	return nil
}

func isSeparator(r rune) bool { return r == '/' || r == '\\' }

// isSafeURL refuses what could pass for an option, inject a line into a credential helper's input,
// or name no host, which some helpers take to match every host.
func isSafeURL(url string) bool {
	if strings.HasPrefix(url, "-") {
		return false
	}
	if rest, climbs := trimRelative(url); rest != url || strings.HasPrefix(url, "git://") {
		replacesHost := climbs && (strings.HasPrefix(rest, ":") || strings.HasPrefix(rest, "/"))
		return !replacesHost && !hidesNewline(url)
	}
	for _, scheme := range []string{"http", "https", "ftp", "ftps"} {
		if inner, ok := strings.CutPrefix(url, scheme+"::"); ok || strings.HasPrefix(url, scheme+"://") {
			return hasHost(inner) && !hidesNewline(inner)
		}
	}
	return true
}

// trimRelative drops every leading "./" and "../", and reports whether there was one of the latter.
func trimRelative(url string) (rest string, climbs bool) {
	for {
		switch {
		case strings.HasPrefix(url, "../"), strings.HasPrefix(url, `..\`):
			url, climbs = url[3:], true
		case strings.HasPrefix(url, "./"), strings.HasPrefix(url, `.\`):
			url = url[2:]
		default:
			return url, climbs
		}
	}
}

func hasHost(url string) bool {
	scheme, host, _ := strings.Cut(url, "://")
	if end := strings.IndexAny(host, "/?#"); end >= 0 {
		host = host[:end]
	}
	return scheme != "" && host[strings.IndexByte(host, '@')+1:] != ""
}

func hidesNewline(url string) bool {
	return strings.Contains(url, "\n") || strings.Contains(strings.ToLower(url), "%0a")
}
