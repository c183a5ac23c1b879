package mergequeue

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
)

func TestASquashHasOneEncoding(t *testing.T) {
	type text struct{ header, word string }
	plain, latin, cyrillic := text{"", "é"}, text{"\nencoding ISO-8859-1", "\xe9"}, text{"\nencoding KOI8-R", "\xd6"}
	for _, c := range []struct {
		first, second           text
		header, author, message string
	}{
		{latin, plain, "", "é", "é\n\né\n"},
		{plain, cyrillic, "", "é", "é\n\nж\n"},
		{cyrillic, latin, "", "ж", "ж\n\né\n"},
		{latin, latin, latin.header, "\xe9", "\xe9\n\n\xe9\n"},
		{first: text{"\nencoding unheard-of", "\xe9"}, second: plain},
	} {
		s := newSite(t, files{"a": "0"})
		tip, tree := s.first, s.git.Tree(files{"a": "1"})
		for _, said := range []text{c.first, c.second} {
			tip = s.git.Add(object.TypeCommit, fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s <a> 1 +0000\ncommitter c <c> 1 +0000%s\n\n%[3]s\n",
				tree, tip, said.word, said.header), tree, tip)
		}
		if err := s.try(tip, Squash).Err; c.message == "" {
			if push.ReasonOf(err) != push.Policy {
				t.Errorf("a message that cannot be converted gave %v", err)
			}
			continue
		}
		got := s.log()[0]
		isLabelled := strings.Contains(got.headers, c.header) && strings.Contains(got.headers, "\nencoding") == (c.header != "")
		if !isLabelled || object.ParseSignature(got.Author).Name+got.message != c.author+c.message {
			t.Errorf("%q and %q became %q, %q", c.first, c.second, got.headers, got.message)
		}
	}
}

func TestASubjectIsShownInUTF8(t *testing.T) {
	for _, length := range []int{1, maxSubjectBytes} {
		c := commit{headers: "encoding EUC-JP", message: "x" + strings.Repeat("\xc6\xfc", length) + "\nmore"}
		if got, want := c.subject(), "x"+strings.Repeat("日", min(length, maxSubjectBytes/2-1)); got != want {
			t.Errorf("got %q", got)
		}
	}
}
