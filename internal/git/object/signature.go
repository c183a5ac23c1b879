package object

import (
	"bytes"
	"errors"
	"strconv"
	"time"
)

// Signature is who made a commit or a tag, and when.
type Signature struct {
	Name, Email string
	// Time is in Unix seconds.
	Time int64
}

// SignatureZone returns the time zone of a signature's line, or UTC if that cannot be read.
func SignatureZone(line []byte) *time.Location {
	hhmm, _ := strconv.ParseInt(string(line[bytes.LastIndexByte(line, ' ')+1:]), 10, 16)
	return time.FixedZone("", int(hhmm/100*3600+hhmm%100*60))
}

// ParseSignature reads what it can of "Name <address> seconds zone".
func ParseSignature(line []byte) Signature {
	name, rest, _ := bytes.Cut(line, []byte("<"))
	email, _, _ := bytes.Cut(rest, []byte(">"))
	return Signature{string(bytes.TrimRight(name, " \t")), string(email), signatureTime(line)}
}

// checkSignature requires "Name <address> seconds +hhmm", exactly as "git fsck" does.
func checkSignature(line []byte) error {
	open := bytes.IndexAny(line, "<>")
	if opensAddress := open >= 1 && line[open] == '<' && line[open-1] == ' '; !opensAddress {
		return errors.New("does not start with a name, a space and an <address>")
	}
	rest := line[open+1:]
	end := bytes.IndexAny(rest, "<>")
	if end < 0 || rest[end] != '>' {
		return errors.New("has a malformed address")
	}
	date, spaced := bytes.CutPrefix(rest[end+1:], []byte(" "))
	seconds, zone, _ := bytes.Cut(date, []byte(" "))
	_, err := strconv.ParseUint(string(seconds), 10, 63)
	parsed, zeroPadded := spaced && err == nil, len(seconds) > 1 && seconds[0] == '0'
	if !parsed || zeroPadded {
		return errors.New("has a malformed date")
	}
	isSigned := len(zone) == 5 && (zone[0] == '+' || zone[0] == '-')
	if !isSigned || len(bytes.Trim(zone[1:], "0123456789")) > 0 {
		return errors.New("has a malformed time zone")
	}
	return nil
}
