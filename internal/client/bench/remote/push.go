package remote

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"coppice.dev/coppice/internal/client/bench/report"
	"coppice.dev/coppice/internal/git/protocol"
)

const receivePack = "git-receive-pack"

// ErrRefused is wrapped by the error of a push that the server turned down.
var ErrRefused = errors.New("refused")

// Advertisement begins a push. It also returns the advertisement's size before any compression.
func (s *Session) Advertisement() (advertisement *protocol.Advertisement, size int, err error) {
	return s.advertisement(receivePack)
}

// Push sends updates with their pack, and returns their results if every one succeeded. If it does not follow an
// Advertisement, the server must offer all that stock Git does.
func (s *Session) Push(pack []byte, updates ...protocol.Update) ([]protocol.Result, error) {
	asked := protocol.Capabilities{"report-status-v2", "side-band-64k", "quiet", "object-format=sha1", "agent=" + agent}
	if s.offered != nil {
		if !s.offered.Has(asked[0]) {
			asked[0] = "report-status"
		}
		asked = s.ifOffered(asked...)
	}
	request := protocol.PushRequest{Updates: updates, Capabilities: append([]string{""}, asked...)} // Git begins with a space.
	commands := encode(request.Write)
	if len(commands)+len(pack) > postBufferBytes && s.command == nil {
		if _, err := s.request(receivePack, []byte("0000")); err != nil {
			return nil, err
		}
	}
	reply, err := s.request(receivePack, commands, pack)
	if err != nil {
		return nil, err
	}
	packets := reader(reply)
	if asked.Framing() != protocol.NoSideband {
		packets = protocol.NewReader(protocol.NewSidebandReader(packets, io.Discard))
	}
	answer, err := protocol.ReadReport(packets)
	if err != nil {
		return nil, err
	}
	return answer.Results, checkReport(answer, updates)
}

func checkReport(answer *protocol.Report, updates []protocol.Update) error {
	if answer.UnpackError != "" {
		return fmt.Errorf("the pack was rejected: %s", answer.UnpackError)
	}
	answered := make(map[string]bool, len(updates))
	for _, result := range answer.Results {
		if result.Reason != "" {
			return fmt.Errorf("%s %w: %s", result.Ref, ErrRefused, result.Reason)
		}
		answered[result.Ref] = true
	}
	for _, update := range updates {
		if !answered[update.Ref] {
			return fmt.Errorf("%w: the report leaves out %s", report.ErrWrong, update.Ref)
		}
	}
	return nil
}

func reader(message []byte) *protocol.Reader { return protocol.NewReader(bytes.NewReader(message)) }

func encode(write func(*protocol.Writer)) []byte {
	var message bytes.Buffer
	w := protocol.NewWriter(&message)
	write(w)
	_ = w.Send() // a bytes.Buffer never fails
	return message.Bytes()
}
