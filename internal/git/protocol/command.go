package protocol

import (
	"bytes"
	"io"
)

const maxCommandBytes = 64 << 10

// Command is the opening of a request in version 2. Its arguments are still on the stream, for LsRefs
// or Fetch to read.
type Command struct {
	Name         string
	Capabilities Capabilities

	arguments *Reader // nil if there are none
	// first is where Capabilities begins.
	first [2]string
}

// ReadCommand reads up to the arguments. It returns io.EOF if the client has no more to ask.
func ReadCommand(r *Reader) (*Command, error) {
	c := new(Command)
	c.Capabilities = c.first[:0]
	end, err := r.Section(bounded(maxCommandBytes, func(line []byte) error {
		if name, ok := bytes.CutPrefix(line, []byte("command=")); ok {
			c.Name = word(name)
		} else {
			c.Capabilities = append(c.Capabilities, word(line))
		}
		return nil
	}))
	switch {
	case err != nil:
		return nil, err
	case c.Name == "" && end == Flush && len(c.Capabilities) == 0:
		return nil, io.EOF
	case c.Name == "":
		return nil, malformed("the request names no command")
	case end == Delim:
		c.arguments = r
	}
	if err := c.Capabilities.checkObjectFormat(); err != nil {
		return nil, err
	}
	return c, nil
}

// word is string(text), with no allocation for what nearly every request says.
func word(text []byte) string {
	for _, usual := range [...]string{"ls-refs", "fetch", "object-format=sha1"} {
		if string(text) == usual {
			return usual
		}
	}
	return string(text)
}

func (c *Command) readArguments(maxBytes int, visit func(line []byte) error) error {
	if c.arguments == nil {
		return nil
	}
	return unexpected(c.arguments.message(maxBytes, visit))
}

func writeCommand(w *Writer, name string, capabilities Capabilities) {
	w.Line("command=", name)
	for _, capability := range capabilities {
		w.Line(capability)
	}
	w.Delim()
}

// writeFlag writes an argument that has no value, if it is set.
func writeFlag(w *Writer, name string, set bool) {
	if set {
		w.Line(name)
	}
}
