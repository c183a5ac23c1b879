package object

import "strings"

// minDigits is the shortest abbreviation that Git takes.
const minDigits = 4

// An Abbreviation is the first digits of an id. It stands for the ids from First to Last.
type Abbreviation struct {
	Digits      int
	First, Last ID
}

// ParseAbbreviation reports whether a text is part of an id, and not all of it.
func ParseAbbreviation(text string) (Abbreviation, bool) {
	rest := 2*SHA1Bytes - len(text)
	if len(text) < minDigits || rest <= 0 {
		return Abbreviation{}, false
	}
	first, err := ParseID(text + strings.Repeat("0", rest))
	last, _ := ParseID(text + strings.Repeat("f", rest)) // It fails as the first does.
	return Abbreviation{len(text), first, last}, err == nil
}

// Matches reports whether an id begins with the digits.
func (a Abbreviation) Matches(id ID) bool { return a.First.Compare(id) <= 0 && id.Compare(a.Last) <= 0 }
