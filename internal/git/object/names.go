package object

import (
	"bytes"
	"unicode/utf8"
)

// HFS+ and NTFS each let many names mean one file. A name is judged by what it means on either.

// IsGitmodules reports whether some file system would check the entry out as .gitmodules.
func (e TreeEntry) IsGitmodules() bool { return spells(e.Name, ".gitmodules", "gi7eba") }

// IsGitattributes reports whether some file system would check the entry out as .gitattributes.
func (e TreeEntry) IsGitattributes() bool { return spells(e.Name, ".gitattributes", "gi7d29") }

// spells reports whether name can mean a special one, whose aliases on NTFS start as hashed does.
func spells(name []byte, special, hashed string) bool {
	if isPlain(name) {
		return false
	}
	if spellsOnHFS(name, special) {
		return true
	}
	for part := range bytes.SplitSeq(name, []byte(`\`)) {
		if spellsOnNTFS(trimForNTFS(part), special, hashed) {
			return true
		}
	}
	return false
}

// isPlain reports cheaply that a name holds no separator and cannot spell a special one.
func isPlain(name []byte) bool {
	if len(name) == 0 {
		return false
	}
	// 0xe2 and 0xef start the characters that HFS+ ignores.
	c := name[0]
	mayBeSpecial := c == '.' || c == '~' || c|0x20 == 'g'
	mayBeIgnored := c == 0xe2 || c == 0xef
	if mayBeSpecial || mayBeIgnored {
		return false
	}
	for _, c := range name {
		if c == '/' || c == '\\' {
			return false
		}
	}
	return true
}

func spellsDotGit(name []byte) bool {
	for part := range bytes.SplitSeq(name, []byte(`\`)) {
		if part = trimForNTFS(part); equalFold(part, ".git") || equalFold(part, "git~1") {
			return true
		}
	}
	return spellsOnHFS(name, ".git")
}

// trimForNTFS drops the name of a data stream, and the trailing dots and spaces that NTFS ignores.
func trimForNTFS(name []byte) []byte {
	name, _, _ = bytes.Cut(name, []byte(":"))
	return bytes.TrimRight(name, ". ")
}

// spellsOnNTFS knows the long name and its eight-letter aliases: such as GITMOD~1 to GITMOD~4, and
// after those a prefix of the name's hash and a number.
func spellsOnNTFS(name []byte, special, hashed string) bool {
	stem, number, found := bytes.Cut(name, []byte("~"))
	if isShortName := found && len(name) == 8 && len(stem) <= len(hashed); !isShortName {
		return equalFold(name, special)
	}
	if number[0] == '0' || len(bytes.TrimLeft(number, "0123456789")) > 0 {
		return false
	}
	return equalFold(stem, hashed[:len(stem)]) || equalFold(stem, special[1:7]) && number[0] <= '4'
}

// spellsOnHFS reports whether name is special but for case and invisible characters. As in Git,
// malformed UTF-8 ends the name.
func spellsOnHFS(name []byte, special string) bool {
	for len(name) > 0 {
		r, size := utf8.DecodeRune(name)
		switch {
		case r == utf8.RuneError && size == 1, r == 0xfffe, r == 0xffff:
			return special == ""
		case 0x200c <= r && r <= 0x200f, 0x202a <= r && r <= 0x202e, 0x206a <= r && r <= 0x206f, r == 0xfeff:
		case special != "" && lower(name[0]) == special[0]:
			special = special[1:]
		default:
			return false
		}
		name = name[size:]
	}
	return special == ""
}

// equalFold compares with a lower-case string, folding ASCII alone.
func equalFold(name []byte, want string) bool {
	if len(name) != len(want) {
		return false
	}
	for i, c := range name {
		if lower(c) != want[i] {
			return false
		}
	}
	return true
}

func lower(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c + 'a' - 'A'
	}
	return c
}
