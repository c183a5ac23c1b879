package protocol

import (
	"io"
	"strconv"
)

// Position is how far a client has come in an answer. That decides the form in which it can be told of a failure.
type Position int

const (
	amongLines Position = iota
	beforePack
	inPack
	// unframed is in a pack that has no sideband, where nothing can be told.
	unframed
)

// Advance moves past some whole packets.
func (at *Position) Advance(packets []byte) {
	for len(packets) >= lengthBytes && *at < inPack {
		length, err := strconv.ParseUint(string(packets[:lengthBytes]), 16, 16)
		if err != nil || int(length) > len(packets) {
			*at = unframed
			return
		}
		payload := packets[lengthBytes:max(length, lengthBytes)]
		switch {
		case len(payload) > 1 && payload[0] == bandData:
			*at = inPack
		case len(payload) > 0 && payload[0] <= bandFatal, string(payload) == "packfile\n":
			*at = beforePack
		}
		packets = packets[lengthBytes+len(payload):]
	}
}

// BreakOff ends the answer with a message that Git shows before it gives up.
func (at *Position) BreakOff(w io.Writer, message string) error {
	switch *at {
	case amongLines:
		packets := NewWriter(w)
		packets.Error(message)
		return packets.Send()
	case beforePack:
		return NewSideband(w, Sideband1K).AbandonPack(message)
	case inPack:
		return NewSideband(w, Sideband1K).Fatal(message)
	default:
		return nil
	}
}
