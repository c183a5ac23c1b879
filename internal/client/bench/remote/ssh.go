package remote

import (
	"bytes"
	"cmp"
	"io"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/git/protocol"
)

// asOpenSSH has the algorithms that an unconfigured OpenSSH 10 prefers, in its order. The client's order decides.
var asOpenSSH = ssh.Config{
	KeyExchanges: []string{ssh.KeyExchangeMLKEM768X25519, ssh.KeyExchangeCurve25519, ssh.KeyExchangeECDHP256},
	Ciphers:      []string{ssh.CipherChaCha20Poly1305, ssh.CipherAES128GCM, ssh.CipherAES256GCM, ssh.CipherAES128CTR},
}

// converse is request over SSH. To ask for an advertisement is to start a command, on a new connection.
func (s *Session) converse(service string, body [][]byte) (_ []byte, err error) {
	if body == nil {
		err = s.startCommand(service)
	}
	for i := 0; i < len(body) && err == nil; i++ {
		_, err = s.command.Write(body[i])
	}
	s.dropReply()
	s.reply = newReply()
	packets := protocol.NewReader(io.TeeReader(s.reader, &s.reply.small))
	for end := protocol.Delim; end == protocol.Delim && err == nil; {
		end, err = packets.Section(stopAtFatal)
	}
	return s.reply.small.Bytes(), err
}

func stopAtFatal(line []byte) error {
	if message, fatal := bytes.CutPrefix(line, []byte{3}); fatal {
		return protocol.RemoteError(message)
	}
	return nil
}

func (s *Session) startCommand(service string) error {
	s.hangUp()
	if err := s.dial(); err != nil {
		return err
	}
	u := s.urls[s.at]
	conn, channels, requests, err := ssh.NewClientConn(s.conn, u.Host, &ssh.ClientConfig{
		Config: asOpenSSH, User: cmp.Or(u.User.Username(), s.caller.User), Auth: []ssh.AuthMethod{ssh.PublicKeys(s.caller.Key)},
		HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec // It sends no secret, and only made-up commits.
	})
	if err != nil {
		return err
	}
	session, err := ssh.NewClient(conn, channels, requests).NewSession()
	if err != nil {
		return err
	}
	s.command, _ = session.StdinPipe() // These fail only once the command has started.
	output, _ := session.StdoutPipe()
	s.reader.Reset(output)
	if service == uploadPack {
		_, err = session.SendRequest("env", false, ssh.Marshal(struct{ Name, Value string }{"GIT_PROTOCOL", "version=2"}))
	}
	return cmp.Or(err, session.Start(service+" '"+u.Path+"'"))
}

// endCommand waits for the service to exit, as Git does.
func (s *Session) endCommand() {
	if s.command != nil && s.command.Close() == nil {
		_, _ = s.reader.WriteTo(io.Discard) // The answer has been had already.
	}
	s.command = nil
}
