package protocol

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// Bounds on the name of a ref. Every client that is shown a ref keeps it in a file of that name, and one
// that cannot fails its whole fetch.
const (
	// MaxRefNameBytes leaves half of macOS's longest path for the clone and the remote.
	MaxRefNameBytes = 512
	// maxRefPartBytes is the longest file name, less the ".lock" that Git adds to it.
	maxRefPartBytes = 250
	maxRefParts     = 16
)

// CheckRefName reports why name cannot be pushed to, if there is a reason. The rules are those of
// "git check-ref-format" and, as in Git's own server, a name has at least two parts after "refs/".
// It must also be one that every client can store.
func CheckRefName(name string) error {
	if fault := refNameFault(name); fault != "" {
		return fmt.Errorf("the ref name %.100q %s", name, fault)
	}
	return nil
}

func refNameFault(name string) string {
	rest, ok := strings.CutPrefix(name, "refs/")
	switch {
	case !ok || !strings.Contains(rest, "/"):
		return "must start with a namespace, such as refs/heads/"
	case len(name) > MaxRefNameBytes:
		return fmt.Sprintf("is longer than %d bytes", MaxRefNameBytes)
	case strings.Count(name, "/") >= maxRefParts:
		return fmt.Sprintf("has over %d parts", maxRefParts)
	case !utf8.ValidString(name):
		return "is not UTF-8, which macOS and Windows need"
	case strings.ContainsFunc(name, isForbiddenInRefName):
		return `must not hold a space, a control character or any of ~^:?*[\`
	case strings.Contains(name, "..") || strings.Contains(name, "@{"):
		return `must not hold ".." or "@{"`
	case strings.HasSuffix(name, "."):
		return "must not end with a dot"
	}
	for part := range strings.SplitSeq(rest, "/") {
		if part == "" || part[0] == '.' || strings.HasSuffix(part, ".lock") {
			return `has a part that is empty, starts with a dot or ends with ".lock"`
		}
		if len(part) > maxRefPartBytes {
			return fmt.Sprintf("has a part of over %d bytes", maxRefPartBytes)
		}
	}
	return ""
}

func isForbiddenInRefName(r rune) bool {
	switch r {
	case '~', '^', ':', '?', '*', '[', '\\', 0x7f:
		return true
	}
	return r <= ' '
}
