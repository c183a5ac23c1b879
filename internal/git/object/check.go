package object

import (
	"bytes"
	"errors"
	"fmt"
)

// The checks here are those of "git fsck --strict", which a client with transfer.fsckObjects applies to
// all that it fetches. One object that fails them breaks such clones for as long as it is reachable.
// Old histories hold many, so the parsers ask for less.

// maxNameBytes is the longest name in a tree that recent versions of Git accept.
const maxNameBytes = 4096

// CheckCommit reports why a commit must not be served, if there is a reason.
func CheckCommit(data []byte) error {
	c, err := ParseCommit(data)
	switch {
	case err != nil:
		return err
	case c.Author == nil:
		return errors.New("the commit has no author")
	case c.Committer == nil:
		return errors.New("the commit has no committer")
	case c.extraAuthors:
		return errors.New("the commit has several authors")
	case bytes.IndexByte(data, 0) >= 0:
		return errors.New("the commit has a NUL byte")
	}
	if err := checkSignature(c.Author); err != nil {
		return fmt.Errorf("the commit's author line %w", err)
	}
	if err := checkSignature(c.Committer); err != nil {
		return fmt.Errorf("the commit's committer line %w", err)
	}
	return checkFields(TypeCommit, data)
}

// CheckTag reports why a tag must not be served, if there is a reason.
func CheckTag(data []byte) error {
	tag, err := ParseTag(data)
	if err != nil {
		return err
	}
	if tag.hasTagger { // The first tags had none, and Git lets that pass.
		if err := checkSignature([]byte(tag.Tagger)); err != nil {
			return fmt.Errorf("the tag's tagger line %w", err)
		}
	}
	return checkFields(TypeTag, data)
}

// checkFields refuses a header that a parser written in C would cut short or run past.
func checkFields(t Type, data []byte) error {
	fields, _, found := bytes.Cut(data, []byte("\n\n"))
	if bytes.IndexByte(fields, 0) >= 0 {
		return fmt.Errorf("the %v has a NUL byte in its header", t)
	}
	if !found && !bytes.HasSuffix(data, []byte("\n")) {
		return fmt.Errorf("the %v's header does not end", t)
	}
	return nil
}

// CheckTree reports why a tree must not be served, if there is a reason. The caller must also pass
// the blob of each entry that IsGitmodules or IsGitattributes to CheckSpecialFile.
func (f Format) CheckTree(data []byte) error {
	var previous TreeEntry
	// The file "a" and the subtree "a" need not be neighbours: "a.c" sorts between them. So keep
	// the earlier names that the current one starts with.
	prefixes := make([][]byte, 0, 8)
	for len(data) > 0 {
		e, rest, err := f.NextEntry(data)
		if err != nil {
			return err
		}
		if data[0] == '0' {
			return fmt.Errorf("the tree's entry %.100q has a zero-padded mode", e.Name)
		}
		if fault := e.fault(); fault != "" {
			return fmt.Errorf("the tree's entry %.100q %s", e.Name, fault)
		}
		for len(prefixes) > 0 && !bytes.HasPrefix(e.Name, prefixes[len(prefixes)-1]) {
			prefixes = prefixes[:len(prefixes)-1]
		}
		if len(prefixes) > 0 && len(prefixes[len(prefixes)-1]) == len(e.Name) {
			return fmt.Errorf("the tree holds %.100q twice", e.Name)
		}
		if previous.Name != nil && CompareEntries(previous, e) >= 0 {
			return fmt.Errorf("the tree's entry %.100q is out of order", e.Name)
		}
		prefixes = append(prefixes, e.Name)
		previous, data = e, rest
	}
	return nil
}

// fault completes the sentence "the entry ...", or is empty if the entry is harmless.
func (e *TreeEntry) fault() string {
	isFalseSubmodule := e.Mode.Type() == TypeCommit && e.Mode.kind() != ModeSubmodule
	switch {
	case e.ID.IsZero():
		return "has the null id"
	case e.Mode > 0o177777 || isFalseSubmodule:
		return "has an unknown mode"
	case len(e.Name) > maxNameBytes:
		return "has too long a name"
	case isPlain(e.Name):
		return ""
	case bytes.IndexByte(e.Name, '/') >= 0:
		return "has a slash in its name"
	case string(e.Name) == "." || string(e.Name) == "..":
		return "would be checked out outside its directory"
	case spellsDotGit(e.Name):
		return "would be checked out as .git"
	case e.Mode.kind() != ModeFile.kind() && e.IsGitmodules():
		return "would be checked out as .gitmodules, which must be a regular file"
	case e.Mode.Type() != TypeBlob && e.IsGitattributes():
		return "would be checked out as .gitattributes, which must be a file"
	}
	return ""
}

// The bounds that Git puts on .gitattributes. Here the first holds for .gitmodules too.
const (
	maxSpecialFileBytes    = 100 << 20
	maxAttributesLineBytes = 2047
)

// CheckSpecialFile reports why a blob must not be served under the name that an entry gives it, if there is a reason.
func CheckSpecialFile(e TreeEntry, blob []byte) error {
	if len(blob) > maxSpecialFileBytes {
		return fmt.Errorf("%.100q is over %d MiB", e.Name, maxSpecialFileBytes>>20)
	}
	if e.IsGitmodules() {
		if err := CheckGitmodules(blob); err != nil {
			return err
		}
	}
	if e.IsGitattributes() {
		text, _, _ := bytes.Cut(blob, []byte{0}) // Git reads no further.
		for line := range bytes.SplitSeq(text, []byte("\n")) {
			if len(line) > maxAttributesLineBytes {
				return fmt.Errorf(".gitattributes has a line of over %d bytes", maxAttributesLineBytes)
			}
			if setsNoEncoding(line) {
				return errors.New(".gitattributes sets working-tree-encoding without naming one, so Git cannot check it out")
			}
		}
	}
	return nil
}

// setsNoEncoding reports whether a line of .gitattributes has working-tree-encoding with no value. Fsck allows that, but
// Git dies of it at the first file that the line matches. A byte order mark is part of the pattern, as it is in the index.
func setsNoEncoding(line []byte) bool {
	const attribute = "working-tree-encoding"
	if !bytes.Contains(line, []byte(attribute)) {
		return false
	}
	words := bytes.FieldsFunc(line, func(c rune) bool { return c == ' ' || c == '\t' || c == '\r' })
	for i, word := range words {
		// No blank need follow a pattern that is quoted.
		isOwnWord := i > 0 && string(word) == attribute
		if isOwnWord || bytes.HasSuffix(word, []byte(`"`+attribute)) {
			return words[0][0] != '#'
		}
	}
	return false
}

// Check reports why an object of any type must not be served, if there is a reason.
func (f Format) Check(t Type, data []byte) error {
	switch t {
	case TypeCommit:
		return CheckCommit(data)
	case TypeTree:
		return f.CheckTree(data)
	case TypeTag:
		return CheckTag(data)
	default:
		return nil
	}
}
