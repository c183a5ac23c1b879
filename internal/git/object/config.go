package object

import (
	"bytes"
	"iter"
	"strings"
)

// settings yields each "section.subsection.key" of a Git configuration file with its value. It must
// see exactly what a client would, so like Git it stops at a syntax error and cuts strings at a NUL.
func settings(file []byte) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		p := configParser{rest: bytes.TrimPrefix(file, []byte("\xef\xbb\xbf"))}
		var section string
		for ok := true; ok && len(p.rest) > 0; {
			switch c := p.next(); {
			case isSpace(c):
			case c == '#' || c == ';':
				p.skipLine()
			case c == '[':
				section, ok = p.section()
			case 'a' <= lower(c) && lower(c) <= 'z':
				key, value, valid := p.setting(c)
				ok = valid && yield(untilNUL(section+"."+key), untilNUL(value))
			default:
				ok = false
			}
		}
	}
}

type configParser struct{ rest []byte }

// next returns a newline for CRLF and at the end of the file.
func (p *configParser) next() byte {
	if bytes.HasPrefix(p.rest, []byte("\r\n")) {
		p.rest = p.rest[1:]
	}
	if len(p.rest) == 0 {
		return '\n'
	}
	c := p.rest[0]
	p.rest = p.rest[1:]
	return c
}

func (p *configParser) skipLine() { _, p.rest, _ = bytes.Cut(p.rest, []byte("\n")) }

// section reads the rest of `[name]` or `[name "subsection"]`.
func (p *configParser) section() (string, bool) {
	var name []byte
	c := p.next()
	for ; isKeyByte(c) || c == '.'; c = p.next() {
		name = append(name, lower(c))
	}
	if !isSpace(c) {
		return string(name), c == ']' && len(name) > 0
	}
	for isSpace(c) && c != '\n' {
		c = p.next()
	}
	if c != '"' {
		return "", false
	}
	name = append(name, '.')
	for c = p.next(); c != '"'; c = p.next() {
		if c == '\\' {
			c = p.next()
		}
		if c == '\n' {
			return "", false
		}
		name = append(name, c)
	}
	return string(name), p.next() == ']'
}

// setting reads the rest of `key = value`, or of a bare key, which starts with c.
func (p *configParser) setting(c byte) (key, value string, ok bool) {
	var name []byte
	for ; isKeyByte(c); c = p.next() {
		name = append(name, lower(c))
	}
	for c == ' ' || c == '\t' {
		c = p.next()
	}
	if c != '=' {
		return string(name), "", c == '\n'
	}
	value, ok = p.value()
	return string(name), value, ok
}

func (p *configParser) value() (string, bool) {
	var value []byte
	var quoted bool
	kept := 0 // the length of value without its unquoted trailing space
	for {
		c := p.next()
		startsComment := c == '#' || c == ';'
		switch {
		case c == '\n':
			return string(value[:kept]), !quoted
		case !quoted && startsComment:
			p.skipLine()
			return string(value[:kept]), true
		case !quoted && isSpace(c):
			if len(value) > 0 {
				value = append(value, ' ')
			}
			continue
		case c == '"':
			quoted = !quoted
		case c != '\\':
			value = append(value, c)
		default:
			if c = p.next(); c != '\n' { // a backslash at the end of a line joins it to the next
				i := strings.IndexByte(`tbn\"`, c)
				if i < 0 {
					return "", false
				}
				value = append(value, "\t\b\n\\\""[i])
			}
		}
		kept = len(value)
	}
}

func isSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\r' }

func isKeyByte(c byte) bool {
	return 'a' <= lower(c) && lower(c) <= 'z' || '0' <= c && c <= '9' || c == '-'
}

func untilNUL(s string) string {
	s, _, _ = strings.Cut(s, "\x00")
	return s
}
