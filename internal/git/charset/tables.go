package charset

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"
)

// A table is one of the web's encodings, which are those that Go has, and how glibc's iconv differs from that.
type table struct {
	encoding.Encoding
	// twins has pairs of characters: iconv's for some bytes, and then the web's.
	twins string
	// codes has iconv's bytes for the characters to which the web gives none, or others.
	codes map[rune][]byte
	// lacks has the characters that the web can write, and iconv cannot. Nor can it write any after last.
	lacks map[rune]bool
	last  rune
	// isPartial says that iconv has still more characters, and doubts reports those for which it may have other bytes.
	isPartial bool
	doubts    func(rune) bool
}

// variant is an encoding that the web takes for another.
type variant struct{ encoding.Encoding }

var (
	cp932  encoding.Encoding = variant{japanese.ShiftJIS}
	cp949  encoding.Encoding = variant{korean.EUCKR}
	tis620 encoding.Encoding = variant{charmap.Windows874}
	gb2312 encoding.Encoding = variant{simplifiedchinese.GBK}
	hkscs  encoding.Encoding = variant{traditionalchinese.Big5}

	ucs2LE     encoding.Encoding = variant{utf.UTF16(utf.LittleEndian, utf.IgnoreBOM)}
	ucs2BE     encoding.Encoding = variant{utf.UTF16(utf.BigEndian, utf.IgnoreBOM)}
	ucs2Marked encoding.Encoding = variant{utf.UTF16(utf.LittleEndian, utf.UseBOM)}

	tables sync.Map
)

// tableOf returns nil for an encoding that is not known.
func tableOf(name string) *table {
	e := named(name)
	if e == nil {
		return nil
	}
	made, found := tables.Load(e)
	if !found {
		made, _ = tables.LoadOrStore(e, newTable(e))
	}
	return made.(*table)
}

func newTable(e encoding.Encoding) *table {
	const jisTwins = "\u00a2\uffe0\u00a3\uffe1\u00ac\uffe2\u2016\u2225\u2212\uff0d\u301c\uff5e"
	t := &table{Encoding: e, last: unicode.MaxRune, codes: map[rune][]byte{}, lacks: map[rune]bool{}}
	switch e {
	case ucs2LE, ucs2BE, ucs2Marked:
		t.last = 0xffff
	case japanese.ShiftJIS:
		t.twins = jisTwins + "\u00a5\\\u203e~"
		t.omit("\u2225\uff0d\uff5e", 0x8740, 0x87fc, 0xed40, 0xfcfc)
	case japanese.ISO2022JP:
		euc := newTable(japanese.EUCJP)
		t.doubts = func(r rune) bool { // It has only the two-byte codes of EUC-JP.
			isHalfWidth := '\uff61' <= r && r <= '\uff9f'
			return isHalfWidth || euc.lacks[r] || euc.codes[r] != nil
		}
		t.twins, t.isPartial = jisTwins, true
	case japanese.EUCJP:
		t.twins, t.codes['\uff5e'] = jisTwins, []byte{0x8f, 0xa2, 0xb7}
		t.prefer("\x8f", 0xa1a1, 0xfefe, func(lead byte) bool { return lead == 0xad || lead >= 0xf9 })
		t.addControls()
		t.addAliases("\u00a5\\\u203e~")
		t.omit("\u008e\u008f\u2225\uff0d\uffe0\uffe1\uffe2", 0xada1, 0xadfe, 0xf9a1, 0xfefe)
	case cp932:
		t.addAliases(jisTwins + "\u00a5\\\u203e~\u2014\u2015")
		t.prefer("", 0xfa40, 0xfc4b, func(lead byte) bool { return lead == 0xed || lead == 0xee })
		const rows, columns = 10, 188
		for i := range rows * columns { // These are for users to define. No second byte is 0x7f.
			t.codes[0xe000+rune(i)] = []byte{byte(0xf0 + i/columns), byte(0x40 + i%columns + min(i%columns/63, 1))}
		}
	case korean.EUCKR:
		t.codes['\u327e'] = []byte{0xa2, 0xe8}
		t.addControls()
		t.addAliases("\u20a9\uffe6")
		t.omit("", outsideEUC()...)
	case simplifiedchinese.GBK:
		t.omit("\u01f9", 0xa989, 0xa995, 0xfe50, 0xfefe)
	case gb2312:
		t.twins = "\u2015\u2014\u30fb\u00b7"
		t.omit("\u00b7\u2014\u20ac", append(outsideEUC(), 0xa2a1, 0xa2aa, 0xa6d9, 0xa6fe, 0xa8bb, 0xa8c0)...)
	case simplifiedchinese.GB18030:
		t.addCodes("\u1e3f\u9fb4\u9fb5\u9fb6\u9fb7\u9fb8\u9fb9\u9fba\u9fbb", "a8bc fe59 fe61 fe66 fe67 fe6d fe7e fe90 fea0")
		t.addCodes("\ufe10\ufe11\ufe12\ufe13\ufe14\ufe15\ufe16\ufe17\ufe18\ufe19", "a6d9 a6db a6da a6dc a6dd a6de a6df a6ec a6ed a6f3")
		const moved = "\U00020087\U00020089\U000200cc\U000215d7\U0002298f\U000241fe" // The standard's editions differ on these, and on private ones.
		t.doubts = func(r rune) bool { return unicode.Is(unicode.Co, r) || strings.ContainsRune(moved, r) }
	case hkscs:
		t.omit("\u00af\u02cd\u2027\u2215\u2295\u2299\u2574\ufe51\ufe68\uff5e\uffe0\uffe1\uffe3\uffe5", 0xa3c0, 0xa3fe)
		fallthrough
	case traditionalchinese.Big5:
		t.isPartial = true
		t.prefer("", 0xa140, 0xf9d5, func(lead byte) bool { return lead == 0xc6 || lead > 0xf9 })
		if e != hkscs {
			t.prefer("", 0xa240, 0xa2fe, func(lead byte) bool { return lead == 0xf9 })
			t.omit("", 0x8140, 0xa0fe, 0xa3c0, 0xa3e0, 0xc6a1, 0xc8fe, 0xf9fe, 0xfefe)
			t.addCodes("\u0080\u2593", "80 f9fe")
			t.addBig5Private()
		} else {
			t.addCodes("\u0080\u00a2\u00a3\u00a5\u2022\u203e\u223c\u2609\u2641\uff0f\uff3c\uff64", "80 a246 a247 a244 a145 a1c2 a1e3 a1f3 a1f2 a241 a242 a14e")
			t.addCodes("\u5605\u5ed0\u5f0c\u60a4\u7250\u732a\u7468\u8503\u880f\u96b6\u9f17", "9def 9dfb 9361 a0dc 9455 9975 947a 9242 8fb6 90c4 91be")
			t.addCodes("\u5ef4\u65e0\u7676", "fbfd fcd3 fec1")
		}
	case charmap.KOI8U:
		t.twins = "\u255d\u045e\u256c\u040e"
		t.omit("\u045e\u040e")
	case charmap.Macintosh:
		t.twins = "\u0394\u2206\ue01e\uf8ff"
		t.omit("\u2206\uf8ff")
	case charmap.CodePage1140:
		t.addAliases("\u203e\u00af")
	case tis620:
		t.omit("", 0x80, 0xa0)
	case charmap.Windows1255:
		t.omit("\u05ba")
		for r := '\ufb1d'; r <= '\ufb4e'; r++ { // A letter with points is written in its parts.
			if code, err := t.NewEncoder().Bytes(norm.NFD.Bytes([]byte(string(r)))); err == nil {
				t.codes[r] = code
			}
		}
		t.isPartial = true
	case charmap.Windows1258:
		t.isPartial = true
		t.addAccented(charmap.Windows1258, "\xcc\xd2\xde\xec\xf2")
		t.addCodes("\u1e4c\u1e4d\u1e4e\u1e4f\u1e78\u1e79", "d3de f3de d6de f6de dade fade")
	}
	if strings.HasPrefix(fmt.Sprint(e), "ISO 8859") {
		t.addControls()
	}
	return t
}

// addAliases takes pairs of characters, and writes the first as the second.
func (t *table) addAliases(pairs string) {
	for pair := range slices.Chunk([]rune(pairs), 2) {
		t.codes[pair[0]], _ = t.NewEncoder().Bytes([]byte(string(pair[1]))) // The web has the second.
	}
}

// addCodes takes some characters, and iconv's bytes for each, in hexadecimal.
func (t *table) addCodes(characters, codes string) {
	for i, code := range strings.Fields(codes) {
		r := []rune(characters)[i]
		t.codes[r], _ = hex.DecodeString(code) // They are constants.
		delete(t.lacks, r)
	}
}

// addBig5Private adds the codes that are for users to define.
func (t *table) addBig5Private() {
	r := '\uf6b1'
	for code := 0xc6a1; code <= 0xc8fe; code++ {
		if last := byte(code); 0x40 <= last && last <= 0x7e || 0xa1 <= last && last <= 0xfe {
			t.codes[r] = []byte{byte(code >> 8), last}
			r++
		}
	}
}

// omit says that iconv lacks some characters, and those that would be written in some ranges, which are given by their ends.
func (t *table) omit(characters string, ends ...int) {
	for _, r := range characters {
		t.lacks[r] = true
	}
	decoder, encoder := t.NewDecoder(), t.NewEncoder()
	for ends := range slices.Chunk(ends, 2) {
		for i := ends[0]; i <= ends[1]; i++ {
			code := bytes.TrimLeft([]byte{byte(i >> 8), byte(i)}, "\x00")
			text, _ := decoder.Bytes(code) // as in prefer
			written, _ := encoder.Bytes(t.swapTwins(text, 0))
			r, _ := utf8.DecodeRune(text)
			if t.codes[r] != nil {
				written = t.codes[r]
			}
			if bytes.Equal(written, code) {
				t.lacks[r] = true
			}
		}
	}
}

// outsideEUC returns the ranges of two-byte codes that have a byte below 0xa1.
func outsideEUC() []int {
	ends := []int{0x8100, 0xa0ff}
	for lead := 0xa1; lead <= 0xfe; lead++ {
		ends = append(ends, lead<<8, lead<<8|0xa0)
	}
	return ends
}

func (t *table) addControls() {
	for b := byte(0x80); b < 0xa0; b++ {
		t.codes[rune(b)] = []byte{b}
	}
}

// prefer gives a character its first code in a range, if the web's code for it has a first byte that iconv avoids.
func (t *table) prefer(prefix string, first, last int, avoids func(lead byte) bool) {
	for i := last; i >= first; i-- {
		code := append([]byte(prefix), byte(i>>8), byte(i))
		text, _ := t.NewDecoder().Bytes(code) // What is no code gives a character that cannot be encoded.
		web, err := t.NewEncoder().Bytes(text)
		if r, size := utf8.DecodeRune(text); err == nil && size == len(text) && avoids(web[0]) {
			t.codes[r] = code
		}
	}
}

// addAccented writes a letter that has no byte of its own as another letter and an accent.
func (t *table) addAccented(m *charmap.Charmap, accents string) {
	for letter := range 256 {
		for _, accent := range []byte(accents) {
			joined := []rune(norm.NFC.String(string([]rune{m.DecodeByte(byte(letter)), m.DecodeByte(accent)})))
			if _, has := m.EncodeRune(joined[0]); !has && len(joined) == 1 {
				t.codes[joined[0]] = []byte{byte(letter), accent}
			}
		}
	}
}

// swapTwins replaces one side of each pair, which is 0 or 1, by the other.
func (t *table) swapTwins(text []byte, side int) []byte {
	twins := []rune(t.twins)
	if len(twins) == 0 {
		return text
	}
	return bytes.Map(func(r rune) rune {
		for i := side; i < len(twins); i += 2 {
			if twins[i] == r {
				return twins[i^1]
			}
		}
		return r
	}, text)
}

func (t *table) decode(text []byte) ([]byte, error) {
	decoded, err := t.NewDecoder().Bytes(text)
	return t.swapTwins(decoded, 1), err
}

func (t *table) encode(text []byte) (encoded []byte, isSure bool) {
	if len(text) == 0 || !utf8.Valid(text) {
		return text, true
	}
	if t.doubts != nil && bytes.ContainsFunc(text, t.doubts) {
		return nil, false
	}
	if bytes.ContainsFunc(text, func(r rune) bool { return t.lacks[r] || r > t.last }) {
		return text, !t.isPartial && !bytes.ContainsFunc(text, isTag)
	}
	for rest, encoder := text, t.NewEncoder(); len(rest) > 0; {
		end := bytes.IndexFunc(rest, func(r rune) bool { return t.codes[r] != nil })
		if end < 0 {
			end = len(rest)
		}
		run, err := encoder.Bytes(t.swapTwins(rest[:end], 0))
		if err != nil {
			return text, !t.isPartial && !bytes.ContainsFunc(text, isTag)
		}
		r, size := utf8.DecodeRune(rest[end:])
		encoded, rest = append(append(encoded, run...), t.codes[r]...), rest[end+size:]
	}
	if t.Encoding == japanese.ISO2022JP {
		encoded = bytes.TrimSuffix(encoded, []byte("\x1b(B")) // Git does not have iconv shift back to ASCII at the end.
	}
	return encoded, true
}

// isTag is true of the invisible characters in some flags, which iconv may drop where it cannot write them.
func isTag(r rune) bool { return 0xe0000 <= r && r <= 0xe007f }
