package mergequeue

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"coppice.dev/coppice/internal/git/charset"
	"coppice.dev/coppice/internal/service/push"
)

// maxSubjectBytes is how much of a message is decoded to show its subject.
const maxSubjectBytes = 1 << 10

func (c commit) encoding() string { return charset.Of([]byte(c.headers + "\n")) }

// decoded returns the commit with its headers and message in UTF-8, or as it is if they cannot be converted.
func (c commit) decoded() (_ commit, ok bool) {
	if c.encoding() == "" {
		return c, true
	}
	text := charset.Decode([]byte(c.headers + "\n\n" + c.message))
	if ok = utf8.Valid(text); ok {
		c.headers, c.message, _ = strings.Cut(string(text), "\n\n")
	}
	return c, ok
}

// subject returns the start of the message's first line, in UTF-8.
func (c commit) subject() string {
	line, _, _ := strings.Cut(c.message, "\n")
	line = line[:min(len(line), maxSubjectBytes)]
	headers := fmt.Sprintf("tree %s\nencoding %s", c.Tree, c.encoding())
	for end := len(line); end >= min(len(line), maxSubjectBytes-utf8.UTFMax); end-- { // The cut may be within a character.
		if start, ok := (commit{headers: headers, message: line[:end]}).decoded(); ok {
			return start.message
		}
	}
	return line
}

// inUTF8 is decoded for a commit whose text is to be joined with some in another encoding.
func (b *batch) inUTF8(ctx context.Context, c commit) (commit, error) {
	if c.encoding() == "" {
		return c, nil
	}
	if err := b.Keep(ctx, charset.MemoryRatio*(len(c.headers)+len(c.message))); err != nil {
		return c, err
	}
	c, ok := c.decoded()
	if !ok {
		return c, &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
			"the message of %s cannot be converted from %q to UTF-8; reword it, or push without -o squash or -o merge", c.id, c.encoding())}
	}
	return c, nil
}

// inOneEncoding converts commits to UTF-8, unless they all have the same encoding.
func (b *batch) inOneEncoding(ctx context.Context, commits []commit) (_ []commit, err error) {
	first := commits[0].encoding()
	if !slices.ContainsFunc(commits, func(c commit) bool { return !strings.EqualFold(c.encoding(), first) }) {
		return commits, nil
	}
	commits = slices.Clone(commits)
	for i := 0; i < len(commits) && err == nil; i++ {
		commits[i], err = b.inUTF8(ctx, commits[i])
	}
	return commits, err
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c >= utf8.RuneSelf })
}
