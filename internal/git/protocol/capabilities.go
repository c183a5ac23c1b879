package protocol

import (
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// Capabilities are what one end offers or the other asks for, each as "name" or "name=value".
type Capabilities []string

// Has reports whether name is present, with or without a value.
func (c Capabilities) Has(name string) bool {
	_, ok := c.Value(name)
	return ok
}

// Value returns the first value of name.
func (c Capabilities) Value(name string) (string, bool) {
	for _, capability := range c {
		if key, value, _ := strings.Cut(capability, "="); key == name {
			return value, true
		}
	}
	return "", false
}

// Framing returns the sideband that a client of version 0 asked for.
func (c Capabilities) Framing() Framing {
	switch {
	case slices.Contains(c, "side-band-64k"):
		return Sideband64K
	case slices.Contains(c, "side-band"):
		return Sideband1K
	default:
		return NoSideband
	}
}

// FormatCapability offers an object format, or says which is in use.
func FormatCapability(f object.Format) string { return "object-format=" + f.String() }

// Format returns the first object format that is named, or else SHA-1.
func (c Capabilities) Format() object.Format {
	name, _ := c.Value("object-format")
	f, _ := object.ParseFormat(name) // What was read has passed checkObjectFormat.
	return f
}

// checkObjectFormat explains to a client with an unknown format why its ids would not parse.
func (c Capabilities) checkObjectFormat() error {
	if name, ok := c.Value("object-format"); ok {
		if _, err := object.ParseFormat(name); err != nil {
			return malformed("%v", err)
		}
	}
	return nil
}

// Version returns the version, 0 or 2, in which to answer a client that sent this Git-Protocol header
// or GIT_PROTOCOL variable. A client that asks for version 1 accepts 0.
func Version(request string) int {
	for parameter := range strings.SplitSeq(request, ":") {
		if parameter == "version=2" {
			return 2
		}
	}
	return 0
}
