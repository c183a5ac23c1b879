package object

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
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
		unsafeURL := key == "url" && !isSafeURL(value)
		unsafePath := key == "path" && (strings.HasPrefix(value, "-") || strings.HasSuffix(value, "\r"))
		runsCommand := key == "update" && strings.HasPrefix(value, "!")
		if unsafeURL || unsafePath || runsCommand {
			return fmt.Errorf(".gitmodules gives submodule %.100q the unsafe %s %.100q", name, key, value)
		}
	}
	return nil
}

// SubmoduleURL returns the URL that a .gitmodules file gives the submodule at a path, if any.
func SubmoduleURL(gitmodules []byte, path string) string {
	urls, section := map[string]string{}, ""
	for variable, value := range settings(gitmodules) {
		if name, ok := strings.CutSuffix(variable, ".url"); ok {
			urls[name] = value
		} else if name, ok := strings.CutSuffix(variable, ".path"); ok && value == path {
			section = name
		}
	}
	return urls[section]
}

func isSeparator(r rune) bool { return r == '/' || r == '\\' }

// isSafeURL refuses what could pass for an option, inject a line into a credential helper's input,
// or name no host, which some helpers take to match every host.
func isSafeURL(address string) bool {
	if strings.HasPrefix(address, "-") {
		return false
	}
	if rest, climbs := trimRelative(address); rest != address || strings.HasPrefix(address, "git://") {
		replacesHost := climbs && (strings.HasPrefix(rest, ":") || strings.HasPrefix(rest, "/"))
		return !replacesHost && !hidesNewline(address)
	}
	for _, scheme := range []string{"http", "https", "ftp", "ftps"} {
		if inner, ok := strings.CutPrefix(address, scheme+"::"); ok || strings.HasPrefix(address, scheme+"://") {
			return isWellFormed(inner) && !hidesNewline(inner)
		}
	}
	return true
}

// trimRelative drops every leading "./" and "../", and reports whether there was one of the latter.
func trimRelative(address string) (rest string, climbs bool) {
	for {
		switch {
		case strings.HasPrefix(address, "../"), strings.HasPrefix(address, `..\`):
			address, climbs = address[3:], true
		case strings.HasPrefix(address, "./"), strings.HasPrefix(address, `.\`):
			address = address[2:]
		default:
			return address, climbs
		}
	}
}

// urlParts captures a URL's host and port together, and its path.
var urlParts = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://(?:[^@/?#]*@)?([\w.\[\]-][\w.:\[\]-]*)(/[^?#]*)?(?:[?#]|$)`)

// isWellFormed reports whether Git can normalise a URL, as its check has required since version 2.44. Earlier versions
// ask only for a host.
func isWellFormed(address string) bool {
	parts := urlParts.FindStringSubmatch(address)
	if _, err := url.PathUnescape(address); err != nil || parts == nil {
		return false
	}
	host, path := parts[1], parts[2]
	end := strings.LastIndexAny(host, ":]")
	hasColon := end >= 0 && host[end] == ':'
	if hasColon && end+1 < len(host) {
		if port, err := strconv.ParseUint(host[end+1:], 10, 16); err != nil || port == 0 {
			return false
		}
	}
	depth := 0
	for escaped := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		switch name, _ := url.PathUnescape(escaped); {
		case name == ".." && depth == 0:
			return false
		case name == "..":
			depth--
		case name != ".":
			depth++
		}
	}
	return true
}

func hidesNewline(address string) bool {
	return strings.Contains(address, "\n") || strings.Contains(strings.ToLower(address), "%0a")
}
