package charset

import (
	"bytes"
	"cmp"
	"os/exec"
	"strings"
	"testing"
	"unicode/utf8"

	"coppice.dev/coppice/test/knownbug"
)

func TestWhatIconvReadsIsWrittenAsItWritesOrRefused(t *testing.T) {
	if version, _ := exec.Command("iconv", "--version").Output(); !bytes.Contains(bytes.ToUpper(version), []byte("LIBC)")) && !bytes.Contains(version, []byte("GLIBC")) {
		t.Skip("this needs glibc's iconv")
	}
	var all []string
	for r := '!'; r < 0xfffd; r++ {
		if utf8.ValidRune(r) {
			all = append(all, string(r))
		}
	}
	iconv := func(from, to string, lines []string) []string {
		cmd := exec.Command("iconv", "-c", "-f", from, "-t", to)
		cmd.Stdin = strings.NewReader(strings.Join(lines, " \n") + " \n")
		out, _ := cmd.Output() // It fails if it has left anything out.
		return strings.Split(string(out), " \n")
	}
	for name, mayRefuse := range map[string]int{
		"SHIFT-JIS": 0, "MS_KANJI": 0, "CP932": 0, "EUC-JP": 0, "EUC-KR": 0, "CP949": 0, "GB2312": 0, "GBK": 0, "KOI8-U": 0, "KOI8-R": 0, "MACINTOSH": 0,
		"ISO-8859-1": 0, "ISO-8859-2": 0, "CP1252": 0, "CP1258": 0, "TIS-620": 0, "ISO-2022-JP": 2, "CP1255": 0, "BIG5": 0, "BIG5-HKSCS": 0, "GB18030": 6400,
		"CP874": 0,
	} {
		encoded, encode, refused, wrong := iconv("UTF-8", name, all), Encoder(name), 0, ""
		for i, back := range iconv(name, "UTF-8", encoded)[:len(all)] {
			want := cmp.Or(encoded[i], all[i]) + " " // Git leaves what iconv cannot write.
			if got, ok := encode([]byte(all[i] + " ")); !ok && back == all[i] {
				refused++
			} else if ok && string(got) != want {
				wrong += all[i]
			}
		}
		if wrong != "" || refused > mayRefuse {
			t.Errorf("%s refuses %d characters, and is wrong for %+.20q", name, refused, wrong)
		}
	}
}

func TestRareCharactersAreWritten(t *testing.T) {
	for name, text := range map[string]string{"BIG5": "\uf6b1", "GB18030": "\u1e3f", "CP1255": "\ufb2a"} {
		if _, ok := Encoder(name)([]byte(text)); !ok {
			t.Errorf("%+q is refused in %s", text, name)
		}
	}
}

func TestPrivateCharactersAndTheYenAreWritten(t *testing.T) {
	knownbug.Expect(t, "remote-archive-differs-from-git", "is refused")
	for name, text := range map[string]string{"GB18030": "\ue000", "ISO-2022-JP": "\u00a5"} {
		if _, ok := Encoder(name)([]byte(text)); !ok {
			t.Errorf("%+q is refused in %s", text, name)
		}
	}
}

func TestTextThatIconvWouldShortenIsRefused(t *testing.T) {
	if got, ok := Encoder("ISO-8859-1")([]byte("é\U000e0067")); ok {
		t.Errorf("got %+q", got)
	}
}

func TestAMessageIsReadAsIconvReadsIt(t *testing.T) {
	if got := string(Decode([]byte("tree 1\nencoding EUC-JP\n\n9\xa1\xc117"))); got != "tree 1\n\n9\u301c17" {
		t.Errorf("got %+q", got)
	}
}

func TestEveryNameForUnicodeIsWrittenAsGitWritesIt(t *testing.T) {
	const text = "aé"
	for name, want := range map[string]string{
		"UCS-2": "a\x00\xe9\x00", "ucs-2le": "a\x00\xe9\x00", "UnicodeLittle": "a\x00\xe9\x00", "UNICODE": "\xff\xfea\x00\xe9\x00",
		"UCS-2BE": "\x00a\x00\xe9", "UnicodeBig": "\x00a\x00\xe9",
		"UCS-4": "\x00\x00\x00a\x00\x00\x00\xe9", "UCS-4BE": "\x00\x00\x00a\x00\x00\x00\xe9", "UCS-4LE": "a\x00\x00\x00\xe9\x00\x00\x00",
		"UTF-8-BOM": text, "utf-8-sig": text, "UCS-2LE-BOM": text, "UTF-32LE-BOM": text,
	} {
		encode := Encoder(name)
		if encode == nil {
			t.Errorf("%s is not known", name)
		} else if got, ok := encode([]byte(text)); !ok || string(got) != want {
			t.Errorf("%s gives %+q, want %+q", name, got, want)
		}
	}
	if t.Failed() {
		return
	}
	if got, ok := Encoder("UCS-2")([]byte("a\U0001f600")); !ok || string(got) != "a\U0001f600" {
		t.Errorf("text that UCS-2 cannot hold became %+q", got)
	}
	for _, name := range []string{"UTF-7", "UTF-7-IMAP", "UTF-16//IGNORE"} {
		if Encoder(name) != nil {
			t.Errorf("%s passes for a name that iconv lacks", name)
		}
	}
}
