package protocol

import (
	"bytes"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

const (
	maxUpdatesBytes = 32 << 20 // about a quarter of a million refs, for a mirror's push
	maxOptionsBytes = 64 << 10
)

// Update asks to move a ref. Old is zero to create it, and New is zero to delete it.
type Update struct {
	Old, New object.ID
	// Ref is as the client sent it. See CheckRefName.
	Ref string
}

// FormatOf returns the format of the ids in some updates of one repository.
func FormatOf(updates []Update) object.Format {
	for _, u := range updates {
		if !u.Old.IsZero() || !u.New.IsZero() {
			return object.FormatOf(u.Old, u.New)
		}
	}
	return object.SHA1
}

// PushRequest is all of a push but its pack.
type PushRequest struct {
	// Updates is empty if the client has nothing to push, or is only probing before a large POST.
	Updates      []Update
	Shallows     []object.ID
	Capabilities Capabilities
	Options      []string
}

// HasPack reports whether a pack follows the request, which it does unless every update deletes.
func (p *PushRequest) HasPack() bool {
	return slices.ContainsFunc(p.Updates, func(u Update) bool { return !u.New.IsZero() })
}

// ReadPushRequest reads up to the pack. It returns io.EOF if the client hung up without a word.
func ReadPushRequest(r *Reader) (*PushRequest, error) {
	p := new(PushRequest)
	if err := r.message(maxUpdatesBytes, p.addLine); err != nil {
		return nil, err
	}
	if !p.Capabilities.Has("push-options") {
		return p, nil
	}
	err := r.message(maxOptionsBytes, func(line []byte) error {
		p.Options = append(p.Options, string(line))
		return nil
	})
	if err != nil {
		return nil, unexpected(err)
	}
	return p, nil
}

func (p *PushRequest) addLine(line []byte) (err error) {
	if digits, ok := bytes.CutPrefix(line, []byte("shallow ")); ok {
		return appendID(&p.Shallows, digits)
	}
	line, capabilities, _ := bytes.Cut(line, []byte{0})
	if len(p.Capabilities) == 0 { // Git's server takes them on any line.
		p.Capabilities = strings.Fields(string(capabilities))
		if err := p.Capabilities.checkObjectFormat(); err != nil {
			return err
		}
	}
	oldDigits, rest := cutWord(line)
	newDigits, name := cutWord(rest)
	u := Update{Ref: string(name)}
	if u.Old, err = parseID(oldDigits); err != nil {
		return err
	}
	if u.New, err = parseID(newDigits); err != nil {
		return err
	}
	if len(oldDigits) != len(newDigits) {
		return malformed("an update has ids of %d and %d digits", len(oldDigits), len(newDigits))
	}
	if len(name) == 0 || len(name) > 4*MaxRefNameBytes { // a refusal must be able to repeat the name
		return malformed("a ref name has from 1 to %d bytes", MaxRefNameBytes)
	}
	p.Updates = append(p.Updates, u)
	return nil
}

// Write writes the request as a client does. Options go only if Capabilities has "push-options".
func (p *PushRequest) Write(w *Writer) {
	for _, id := range p.Shallows {
		w.IDLine("shallow", id)
	}
	f := FormatOf(p.Updates)
	for i, u := range p.Updates {
		w.open().idOf(f, u.Old).text(" ").idOf(f, u.New).text(" ", u.Ref)
		if i == 0 {
			w.text("\x00", strings.Join(p.Capabilities, " "))
		}
		w.closeLine()
	}
	w.Flush()
	if p.Capabilities.Has("push-options") {
		for _, option := range p.Options {
			w.Line(option)
		}
		w.Flush()
	}
}
