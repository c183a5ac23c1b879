package refdb

import (
	"encoding/base64"
	"slices"
	"strings"
)

// TrunkUnread marks an update that went by an old copy of trunk's record, in a repository that keeps no ref log.
const TrunkUnread = "trunk-unread"

// IsMark reports whether a line of a record's Options is the server's own. Every option that is given for webhooks has a dot.
func IsMark(option string) bool { return !strings.Contains(option, ".") }

// HasMark reports whether some Options have a mark.
func HasMark(options, mark string) bool { return slices.Contains(strings.Split(options, "\n"), mark) }

const comingTrunk = "coming-trunk="

// ComingTrunk marks an update whose push has also made the branch that is about to become the first trunk. The name is encoded,
// since it may have a dot.
func ComingTrunk(ref string) string {
	return comingTrunk + base64.RawURLEncoding.EncodeToString([]byte(ref))
}

// ComingTrunkIn returns the branch that some Options name by that mark, or "".
func ComingTrunkIn(options string) string {
	for option := range strings.SplitSeq(options, "\n") {
		if encoded, found := strings.CutPrefix(option, comingTrunk); found && IsMark(option) {
			ref, _ := base64.RawURLEncoding.DecodeString(encoded) // Only the server writes marks.
			return string(ref)
		}
	}
	return ""
}
