package protocol

import (
	"slices"
	"strings"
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

// checkObjectFormat explains to a SHA-256 client why its ids would not parse.
func (c Capabilities) checkObjectFormat() error {
	if format, ok := c.Value("object-format"); ok && format != "sha1" {
		return malformed("this server keeps SHA-1 repositories, and yours uses %.20q", format)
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
