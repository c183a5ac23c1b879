package object

import (
	"bytes"
	"errors"
	"math"
)

// Commit is a parsed commit. Its byte slices alias the data that it was parsed from.
type Commit struct {
	Tree    ID
	Parents []ID
	// Time is the committer's, in Unix seconds. As in Git, it is zero if it cannot be read.
	Time int64
	// Author and Committer read "Name <address> seconds zone". They are nil if absent.
	Author, Committer []byte
	Message           []byte

	extraAuthors bool
}

// ParseCommit reads any commit that Git can read. CheckCommit asks for more.
func ParseCommit(data []byte) (Commit, error) {
	var c Commit
	value, rest, _ := cutField(data, "tree ")
	tree, err := ParseID(value)
	if err != nil {
		return Commit{}, errors.New("the commit does not start by naming its tree")
	}
	c.Tree = tree
	digits := len(value)
	for bytes.HasPrefix(rest, []byte("parent ")) {
		value, rest, _ = cutField(rest, "parent ")
		parent, err := ParseID(value)
		if err != nil || len(value) != digits || len(rest) == 0 { // Git reads no commit that ends with a parent.
			return Commit{}, errors.New("the commit has a malformed parent")
		}
		c.Parents = append(c.Parents, parent)
	}
	c.Author, rest, _ = cutField(rest, "author ")
	for more := true; more; { // some old converters wrote several authors
		_, rest, more = cutField(rest, "author ")
		c.extraAuthors = c.extraAuthors || more
	}
	c.Committer, rest, _ = cutField(rest, "committer ")
	c.Time = signatureTime(c.Committer)
	c.Message = message(rest)
	return c, nil
}

// SignatureField returns the key of the field in which a commit of this format has its signature.
func (f Format) SignatureField() string {
	if f == SHA1 {
		return "gpgsig "
	}
	return "gpgsig-sha256 "
}

// Field returns the first line of a field in the header of a commit, such as "encoding ", or nil.
func Field(data []byte, key string) []byte {
	for line := range bytes.Lines(data) {
		if value, _, ok := cutField(line, key); ok || len(line) == 1 {
			return value
		}
	}
	return nil
}

// cutField takes the first line of data, if it is complete and starts with key.
func cutField(data []byte, key string) (value, rest []byte, ok bool) {
	if after, found := bytes.CutPrefix(data, []byte(key)); found {
		if end := bytes.IndexByte(after, '\n'); end >= 0 {
			return after[:end:end], after[end+1:], true
		}
	}
	return nil, data, false
}

// message skips any fields at the start of rest, and the blank line after them.
func message(rest []byte) []byte {
	if after, found := bytes.CutPrefix(rest, []byte("\n")); found {
		return after
	}
	_, after, _ := bytes.Cut(rest, []byte("\n\n"))
	return after
}

func signatureTime(signature []byte) (seconds int64) {
	date := signature[bytes.LastIndexByte(signature, '>')+1:]
	for _, c := range bytes.TrimLeft(date, " \t") {
		if c < '0' || c > '9' {
			break
		}
		if seconds > (math.MaxInt64-9)/10 {
			return 0
		}
		seconds = seconds*10 + int64(c-'0')
	}
	return seconds
}
