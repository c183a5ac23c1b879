package refdb

import (
	"slices"
	"strings"
)

// TrunkUnread marks an update that went by an old copy of trunk's record, in a repository that keeps no ref log.
const TrunkUnread = "trunk-unread"

// IsMark reports whether a line of a record's Options is the server's own. Every option that is given for webhooks has a dot.
func IsMark(option string) bool { return !strings.Contains(option, ".") }

// HasMark reports whether some Options have a mark.
func HasMark(options, mark string) bool { return slices.Contains(strings.Split(options, "\n"), mark) }
