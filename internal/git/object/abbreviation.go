package object

import (
	"encoding/hex"
	"strings"
)

// minDigits is the shortest abbreviation that Git takes.
const minDigits = 4

// An Abbreviation is the first digits of an id. It stands for the ids from First to Last.
type Abbreviation struct {
	Digits      int
	First, Last ID
}

// ParseAbbreviation reports whether a text is part of an id, and not all of it.
func (f Format) ParseAbbreviation(text string) (Abbreviation, bool) {
	rest := 2*f.Size() - len(text)
	if len(text) < minDigits || rest <= 0 {
		return Abbreviation{}, false
	}
	a := Abbreviation{Digits: len(text)}
	_, err := hex.Decode(a.First[:], []byte(text+strings.Repeat("0", rest)))
	_, _ = hex.Decode(a.Last[:], []byte(text+strings.Repeat("f", rest))) // It fails as the first does.
	return a, err == nil
}

// Matches reports whether an id begins with the digits.
func (a Abbreviation) Matches(id ID) bool { return a.First.Compare(id) <= 0 && id.Compare(a.Last) <= 0 }
