package protocol

import "bytes"

const maxLsRefsBytes = 4 << 20

// LsRefsRequest asks for a listing in version 2.
type LsRefsRequest struct {
	// Prefixes is empty to ask for everything.
	Prefixes []string
	// Symrefs, Peel and Unborn ask for Ref.Target, Ref.Peeled and a HEAD that has no commit yet.
	Symrefs, Peel, Unborn bool
}

// LsRefs reads the arguments of the command "ls-refs".
func (c *Command) LsRefs() (*LsRefsRequest, error) {
	l := new(LsRefsRequest)
	if err := c.readArguments(maxLsRefsBytes, l.addArgument); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *LsRefsRequest) addArgument(line []byte) error {
	switch key, value := cutWord(line); string(key) {
	case "ref-prefix":
		if l.Prefixes == nil {
			l.Prefixes = make([]string, 0, 8) // Git sends six for a name, and two of its own.
		}
		// What is left of a long prefix matches no ref either.
		l.Prefixes = append(l.Prefixes, string(value[:min(len(value), 2*MaxRefNameBytes)]))
	case "symrefs":
		l.Symrefs = true
	case "peel":
		l.Peel = true
	case "unborn":
		l.Unborn = true
	default:
		return malformed("ls-refs has no argument %.100q", line)
	}
	return nil
}

// Write writes the whole command as a client does.
func (l *LsRefsRequest) Write(w *Writer, capabilities Capabilities) {
	writeCommand(w, "ls-refs", capabilities)
	writeFlag(w, "symrefs", l.Symrefs)
	writeFlag(w, "peel", l.Peel)
	writeFlag(w, "unborn", l.Unborn)
	for _, prefix := range l.Prefixes {
		w.Line("ref-prefix ", prefix)
	}
	w.Flush()
}

// WriteRef writes as much of ref as the request asked for. A Flush ends the listing.
func (l *LsRefsRequest) WriteRef(w *Writer, ref Ref) {
	showsUnborn := l.Unborn && l.Symrefs
	switch {
	case !ref.ID.IsZero():
		w.open().id(ref.ID)
	case showsUnborn && ref.Target != "":
		w.open().text("unborn")
	default:
		return
	}
	w.text(" ", ref.Name)
	if l.Symrefs && ref.Target != "" {
		w.text(" symref-target:", ref.Target)
	}
	if l.Peel && !ref.Peeled.IsZero() {
		w.text(" peeled:").id(ref.Peeled)
	}
	w.closeLine()
}

// ReadRefs reads the answer to "ls-refs".
func ReadRefs(r *Reader) (refs []Ref, err error) {
	_, err = r.Section(func(line []byte) error {
		ref, err := parseRef(line)
		refs = append(refs, ref)
		return err
	})
	if err != nil {
		return nil, unexpected(err)
	}
	return refs, nil
}

func parseRef(line []byte) (ref Ref, err error) {
	digits, rest := cutWord(line)
	if string(digits) != "unborn" {
		ref.ID, err = parseID(digits)
	}
	name, attributes := cutWord(rest)
	ref.Name = string(name)
	for attribute := range bytes.SplitSeq(attributes, []byte(" ")) {
		if target, ok := bytes.CutPrefix(attribute, []byte("symref-target:")); ok {
			ref.Target = string(target)
		} else if digits, ok := bytes.CutPrefix(attribute, []byte("peeled:")); ok && err == nil {
			ref.Peeled, err = parseID(digits)
		}
	}
	return ref, err
}
