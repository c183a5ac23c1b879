package protocol

import (
	"bytes"
	"errors"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// maxHavesBytes bounds one round of haves in version 0.
const maxHavesBytes = 16 << 20

// ReadWants reads the opening of a fetch in version 0: all but the haves. Wants is empty if the client
// only came for the advertisement, and the error is io.EOF if it hung up without a word.
func ReadWants(r *Reader) (*FetchRequest, error) {
	f := new(FetchRequest)
	if err := r.message(maxFetchBytes, f.addOpeningLine); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *FetchRequest) addOpeningLine(line []byte) error {
	key, rest := cutWord(line)
	switch string(key) {
	case "want":
		digits, capabilities := cutWord(rest)
		if len(f.Capabilities) == 0 && len(capabilities) > 0 { // Git's server takes them on any line.
			f.Capabilities = strings.Fields(string(capabilities))
			for _, capability := range f.Capabilities {
				f.setFlag(capability)
			}
			f.Done, f.WaitForDone = false, false // flags of version 2, not capabilities
			if err := f.Capabilities.checkObjectFormat(); err != nil {
				return err
			}
		}
		return appendID(&f.Wants, digits)
	case "shallow", "deepen", "deepen-since", "deepen-not", "filter":
		return f.addArgument(line)
	default:
		return malformed("%.100q stands where a want should", line)
	}
}

// ReadHaves reads the next round of a fetch in version 0, and replaces Haves and Done.
//
// Over SSH, rounds follow each other on one stream. Over HTTP, each request repeats the wants and
// holds one round, or none if it only asks for a shallow boundary; then the error is io.EOF.
func (f *FetchRequest) ReadHaves(r *Reader) error {
	f.Haves = nil
	errDone := errors.New("done") // no Flush follows it
	err := r.message(maxHavesBytes, func(line []byte) error {
		if digits, ok := bytes.CutPrefix(line, []byte("have ")); ok {
			if err := appendID(&f.Haves, digits); err != nil {
				return err
			}
			if have := f.Haves[len(f.Haves)-1]; !have.IsZero() && have.Format() != object.FormatOf(f.Wants...) {
				return malformed("the have %s is not of the wants' object format", have)
			}
			return nil
		}
		if string(line) == "done" {
			return errDone
		}
		return malformed("%.100q stands where a have should", line)
	})
	f.Done = errors.Is(err, errDone)
	if f.Done {
		return nil
	}
	return err
}
