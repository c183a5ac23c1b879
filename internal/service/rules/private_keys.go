package rules

import (
	"bytes"
	"context"
	"unicode"

	"coppice.dev/coppice/internal/support/budget"
)

const (
	// keyWorkPerByte is the work of reading a key's body, and maxKeyBytes how far its last line is sought (I7).
	keyWorkPerByte, maxKeyBytes = 32, 1 << 20
	// maxKeyGapBytes is how many letters and digits may come before a key's base64, in its headers or in a program's strings.
	maxKeyGapBytes = 400
	// A run of base64 is one of a key's lines from minLineBytes. Tools write lines of at least usualLineBytes.
	minLineBytes, usualLineBytes = 28, 60
	// essenceBytes is more than the first line, which all keys of OpenSSH share, and less than a match, whose end moves with indentation.
	essenceBytes = 512
)

// findKey takes what follows a key's first line. It returns the beginning of the body, and all of its base64, or nil if it has none.
// One block of OpenPGP may gain a key behind the old ones. Where no last line says how far a key runs, only its beginning counts.
func findKey(ctx context.Context, text []byte, isPuTTY bool) (head, essence []byte, _ error) {
	if err := budget.Work(ctx, keyWorkPerByte*maxSecretBytes); err != nil {
		return nil, nil, err
	}
	head, hasEnded := keyBody(text[:min(len(text), maxSecretBytes)])
	if essence = keyEssence(head, isPuTTY); essence == nil || hasEnded {
		return head, essence, nil
	}
	searched := text[:min(len(text), maxKeyBytes)]
	body, hasEnded := keyBody(searched)
	if !hasEnded {
		return head, essence[:min(len(essence), essenceBytes)], budget.Work(ctx, len(searched))
	}
	return head, keyEssence(body, isPuTTY), budget.Work(ctx, keyWorkPerByte*len(body))
}

// keyBody cuts what follows a key's first line at the key's end, if that is there.
func keyBody(text []byte) (body []byte, hasEnded bool) {
	body, _, _ = bytes.Cut(text, []byte("-----"))
	body, _, _ = bytes.Cut(body, []byte("Private-MAC"))
	return body, len(body) < len(text)
}

// keyEssence returns a key's base64, or nil if the body has none, as when a program only names the first line.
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
	return essence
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
