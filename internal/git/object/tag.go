package object

import "errors"

// minTagBytes is the size of the shortest tag that Git reads.
const minTagBytes = 64

// Tag is a parsed annotated tag.
type Tag struct {
	Target ID
	// Type is what the tag claims its target to be.
	Type Type
	Name string
	// Tagger is as a commit's Author. Message aliases the data that was parsed.
	Tagger  string
	Message []byte

	hasTagger bool
}

// ParseTag reads any tag that Git can read. CheckTag asks for more.
func ParseTag(data []byte) (Tag, error) {
	value, rest, _ := cutField(data, "object ")
	target, err := ParseID(value)
	if err != nil {
		return Tag{}, errors.New("the tag does not start by naming its target")
	}
	value, rest, _ = cutField(rest, "type ")
	t, ok := ParseType(string(value))
	if !ok {
		return Tag{}, errors.New("the tag does not give a known type for its target")
	}
	name, rest, ok := cutField(rest, "tag ")
	if !ok || len(data) < minTagBytes { // Only one with an empty name can be so short.
		return Tag{}, errors.New("the tag has no name")
	}
	tagger, _, hasTagger := cutField(rest, "tagger ")
	return Tag{Target: target, Type: t, Name: string(name), Tagger: string(tagger), Message: message(rest), hasTagger: hasTagger}, nil
}
