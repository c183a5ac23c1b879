// Package charset converts text between UTF-8 and the encodings that commits and attributes name, as Git does with iconv.
package charset

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"coppice.dev/coppice/internal/git/object"
)

const (
	// MemoryRatio is the memory of converting a byte. It may become four, which are then copied.
	MemoryRatio = 8

	maxNameBytes = 100
	field        = "encoding "
)

// spelling makes the many names of one encoding equal, once they are in lower case.
var spelling = strings.NewReplacer("ibm code page", "cp", "windows code page", "cp", "windows", "cp", "-", "", "_", "", " ", "")

// unicodeName matches a family of names that is known whole here. So iconv lacks any other in it, such as editors' UTF-8-BOM.
var unicodeName = regexp.MustCompile(`^(utf(8|16|32)|ucs|unicode)[a-z0-9]*$`)

// iconvNames has the names that IANA lacks, or gives another meaning. The web's are of no use: they take Latin-1 for Windows-1252.
// The order of bytes in plain UTF-16 and UTF-32 depends on the iconv. Here it is that of glibc.
var iconvNames = sync.OnceValue(func() map[string]encoding.Encoding {
	names := map[string]encoding.Encoding{
		"utf8":       unicode.UTF8,
		"utf16":      unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
		"utf16lebom": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
		"utf16bebom": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
		"utf16le":    unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
		"utf16be":    unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
		"utf32":      utf32.UTF32(utf32.LittleEndian, utf32.UseBOM),
		"utf32le":    utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM),
		"utf32be":    utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM),

		"ucs2": ucs2LE, "ucs2le": ucs2LE, "unicodelittle": ucs2LE, "ucs2be": ucs2BE, "unicodebig": ucs2BE, "unicode": ucs2Marked,

		"sjis": japanese.ShiftJIS, "shiftjis": japanese.ShiftJIS, "cp932": cp932, "cp31j": cp932,
		"eucjp": japanese.EUCJP, "iso2022jp": japanese.ISO2022JP, "euckr": korean.EUCKR, "cp949": cp949, "uhc": cp949,
		"gb2312": gb2312, "euccn": gb2312, "big5": traditionalchinese.Big5,
		"cp950": traditionalchinese.Big5, "big5hkscs": hkscs, "tis620": tis620,
	}
	names["ucs4"], names["ucs4be"], names["ucs4le"] = names["utf32be"], names["utf32be"], names["utf32le"]
	names["ascii"], _ = ianaindex.IANA.Encoding("US-ASCII") // IANA has that one.
	for _, e := range charmap.All {
		if m, ok := e.(*charmap.Charmap); ok {
			names[spelling.Replace(strings.ToLower(m.String()))] = e
		}
	}
	names["latin1"] = charmap.ISO8859_1 // Git itself adds the spelling latin-1.
	return names
})

// named returns nil for an encoding that is not known.
func named(name string) encoding.Encoding {
	if e := iconvNames()[spelling.Replace(strings.ToLower(name))]; e != nil {
		return e
	}
	e, _ := ianaindex.IANA.Encoding(name) // It is nil if this fails.
	return e
}

// Of returns the name of the encoding that a commit says it has, if it says so.
func Of(commit []byte) string {
	name := object.Field(commit, field)
	return string(name[:min(len(name), maxNameBytes)])
}

// Decode returns a commit in UTF-8, with no header that names an encoding. As in Git, the text stays as it is if its encoding
// is unknown, or it is not valid in that.
func Decode(commit []byte) []byte {
	name := Of(commit)
	before, after, found := bytes.Cut(commit, []byte("\n"+field+name+"\n"))
	if name == "" || !found {
		return commit
	}
	commit = slices.Concat(before, []byte("\n"), after)
	t := tableOf(name)
	if t == nil {
		return commit
	}
	decoded, err := t.decode(commit)
	isValid := err == nil && !bytes.Contains(decoded, []byte("\ufffd"))
	if !isValid || !bytes.HasPrefix(decoded, []byte("tree ")) { // No commit is really in UTF-16, since its header is ASCII.
		return commit
	}
	return decoded
}

// Encoder returns what converts UTF-8 to an encoding, or nil if that is unknown. As in Git, text that cannot be converted stays as it is.
// The function reports false if it cannot tell what iconv would write.
func Encoder(name string) func([]byte) ([]byte, bool) {
	if t := tableOf(name); t != nil {
		return t.encode
	}
	if unicodeName.MatchString(spelling.Replace(strings.ToLower(name))) {
		return func(text []byte) ([]byte, bool) { return text, true }
	}
	return nil
}
