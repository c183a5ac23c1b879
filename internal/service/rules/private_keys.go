package rules

import (
	"bytes"
	"unicode"
)

const (
	// keyWorkBytes is the work of looking for one key's body.
	keyWorkBytes = 32 * maxSecretBytes
	// maxKeyGapBytes is how many letters and digits may come before a key's base64, in its headers or in a program's strings.
	maxKeyGapBytes = 400
	// A run of base64 is one of a key's lines from minLineBytes. Tools write lines of at least usualLineBytes.
	minLineBytes, usualLineBytes = 28, 60
	// essenceBytes is more than the first line, which all keys of OpenSSH share, and less than a match, whose end moves with indentation.
	essenceBytes = 512
)

// keyBody cuts what follows a key's first line at the key's end.
func keyBody(text []byte) []byte {
	text, _, _ = bytes.Cut(text, []byte("-----"))
	text, _, _ = bytes.Cut(text, []byte("Private-MAC"))
	return text
}

// keyEssence returns the beginning of a key's base64, or nil if the body has none, as when a program only names the first line.
// A line must follow that at once, or else be too random for a name or a link. PuTTY's first line is telling enough by itself.
func keyEssence(body []byte, isPuTTY bool) (essence []byte) {
	body = escapes.ReplaceAll(bytes.ReplaceAll(body, []byte(`\/`), []byte("/")), []byte("\n"))
	gap, isKey := 0, false
	for run := range bytes.FieldsFuncSeq(body, func(r rune) bool { return r > unicode.MaxASCII || !isAlnum(byte(r)) && r != '+' && r != '/' }) {
		if run = bytes.Trim(run, "+/"); len(run) < minLineBytes { // Those also join strings, and begin comments.
			gap += len(run)
			continue
		}
		followsAtOnce := gap == 0 && len(essence) == 0
		isKey = isKey || gap <= maxKeyGapBytes && (isPuTTY || followsAtOnce || looksRandom(run))
		essence = append(essence, run...)
	}
	if !isKey {
		return nil
	}
	return essence[:min(len(essence), essenceBytes)]
}

// looksRandom goes by capitals, which are two fifths of base64.
func looksRandom(line []byte) bool {
	capitals := 0
	for _, b := range line {
		if b-'A' < 26 {
			capitals++
		}
	}
	return len(line) >= usualLineBytes && capitals >= len(line)/4 && bytes.ContainsFunc(line, unicode.IsLower)
}
