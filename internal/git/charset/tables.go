package charset

import (
	"bytes"
	"fmt"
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
	"golang.org/x/text/unicode/norm"
)

// A table is one of the web's encodings, which are those that Go has, and how glibc's iconv differs from that.
type table struct {
	encoding.Encoding
	// twins has pairs of characters: iconv's for some bytes, and then the web's.
	twins string
	// codes has iconv's bytes for the characters to which the web gives none, or others.
	codes map[rune][]byte
	// isPartial says that iconv has still more characters, and doubts reports those for which it may have other bytes.
	isPartial bool
	doubts    func(rune) bool
}

// variant is an encoding that the web takes for another.
type variant struct{ encoding.Encoding }

var (
	cp932  encoding.Encoding = variant{japanese.ShiftJIS}
	gb2312 encoding.Encoding = variant{simplifiedchinese.GBK}
	hkscs  encoding.Encoding = variant{traditionalchinese.Big5}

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
	t := &table{Encoding: e, codes: map[rune][]byte{}}
	switch e {
	case japanese.ShiftJIS:
		t.twins = jisTwins + "\u00a5\\\u203e~"
	case japanese.ISO2022JP:
		t.twins, t.isPartial = jisTwins, true
	case japanese.EUCJP:
		t.twins, t.codes['\uff5e'] = jisTwins, []byte{0x8f, 0xa2, 0xb7}
		t.prefer("\x8f", 0xa1a1, 0xfefe, func(lead byte) bool { return lead == 0xad || lead >= 0xf9 })
		t.addControls()
	case cp932:
		t.prefer("", 0xfa40, 0xfc4b, func(lead byte) bool { return lead == 0xed || lead == 0xee })
		const rows, columns = 10, 188
		for i := range rows * columns { // These are for users to define. No second byte is 0x7f.
			t.codes[0xe000+rune(i)] = []byte{byte(0xf0 + i/columns), byte(0x40 + i%columns + min(i%columns/63, 1))}
		}
	case korean.EUCKR:
		t.codes['\u327e'] = []byte{0xa2, 0xe8}
		t.addControls()
	case gb2312:
		t.twins = "\u2015\u2014\u30fb\u00b7"
	case simplifiedchinese.GB18030:
		const moved = "\u1e3f\u9fb4\u9fb5\u9fb6\u9fb7\u9fb8\u9fb9\u9fba\u9fbb\ufe10\ufe11\ufe12\ufe13\ufe14\ufe15\ufe16\ufe17\ufe18\ufe19" +
			"\U00020087\U00020089\U000200cc\U000215d7\U0002298f\U000241fe"
		t.doubts = func(r rune) bool { return unicode.Is(unicode.Co, r) || strings.ContainsRune(moved, r) }
	case hkscs:
		const twice = "\u5605\u5ed0\u5ef4\u5f0c\u60a4\u65e0\u7250\u732a\u7468\u7676\u8503\u880f\u96b6\u9f17\uff0f\uff3c"
		t.doubts = func(r rune) bool { return strings.ContainsRune(twice, r) }
		fallthrough
	case traditionalchinese.Big5:
		t.isPartial = true
		t.prefer("", 0xa140, 0xf9d5, func(lead byte) bool { return lead == 0xc6 || lead > 0xf9 })
		if e != hkscs {
			t.prefer("", 0xa240, 0xa2fe, func(lead byte) bool { return lead == 0xf9 })
		}
	case charmap.KOI8U:
		t.twins = "\u255d\u045e\u256c\u040e"
	case charmap.Macintosh:
		t.twins = "\u0394\u2206\ue01e\uf8ff"
	case charmap.Windows1255:
		t.isPartial = true
	case charmap.Windows1258:
		t.isPartial = true
		t.addAccented(charmap.Windows1258, "\xcc\xd2\xde\xec\xf2")
	}
	if strings.HasPrefix(fmt.Sprint(e), "ISO 8859") {
		t.addControls()
	}
	return t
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
	for rest, encoder := text, t.NewEncoder(); len(rest) > 0; {
		end := bytes.IndexFunc(rest, func(r rune) bool { return t.codes[r] != nil })
		if end < 0 {
			end = len(rest)
		}
		run, err := encoder.Bytes(t.swapTwins(rest[:end], 0))
		if err != nil {
			return text, !t.isPartial
		}
		r, size := utf8.DecodeRune(rest[end:])
		encoded, rest = append(append(encoded, run...), t.codes[r]...), rest[end+size:]
	}
	return encoded, true
}
