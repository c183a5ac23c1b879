package rules

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	pgperrors "github.com/ProtonMail/go-crypto/openpgp/errors"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
)

const (
	pgpKeysBegin, pgpKeysEnd = "-----BEGIN PGP PUBLIC KEY BLOCK-----", "-----END PGP PUBLIC KEY BLOCK-----"
	// signerSkew is how far ahead a signer's clock may be. OpenPGP refuses a signature from the future.
	signerSkew = time.Hour
)

// signers are the keys that may sign commits.
type signers struct {
	// ssh has each key in its wire form.
	ssh map[string]bool
	pgp openpgp.EntityList
}

// parseSigners reads armored OpenPGP keys, and the lines of Git's allowed signers or of SSH's public keys. Its errors quote nothing,
// since the file may be a private key that was given by mistake.
func parseSigners(text string) (*signers, error) {
	s := &signers{ssh: map[string]bool{}}
	var block strings.Builder
	number := 0
	for line := range strings.Lines(text) {
		number++
		var err error
		switch line = strings.TrimSpace(line); {
		case line == pgpKeysEnd:
			var keys openpgp.EntityList
			keys, err = openpgp.ReadArmoredKeyRing(strings.NewReader(block.String() + line))
			s.pgp = append(s.pgp, keys...)
			block.Reset()
		case line == pgpKeysBegin || block.Len() > 0:
			block.WriteString(line + "\n")
		case line != "" && line[0] != '#':
			err = s.addSSH(line)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d of the signers: %w", number, err)
		}
	}
	if block.Len() > 0 || len(s.ssh)+len(s.pgp) == 0 {
		return nil, errors.New("the signers have no key, or one that is cut short")
	}
	return s, nil
}

func (s *signers) addSSH(line string) error {
	key, _, options, _, err := ssh.ParseAuthorizedKey([]byte(line))
	if end := strings.IndexAny(line, " \t"); end >= 0 && (err != nil || len(options) > 0) { // It begins with principals.
		key, _, options, _, err = ssh.ParseAuthorizedKey([]byte(line[end:]))
	}
	if err != nil {
		return errors.New("it is no public key of SSH or OpenPGP")
	}
	if slices.ContainsFunc(options, func(option string) bool { return option != `namespaces="git"` }) {
		return errors.New(`the only option that is supported is namespaces="git"`)
	}
	s.ssh[string(key.Marshal())] = true
	return nil
}

// fault says what is wrong with a commit's signature, or "" if one of the keys made it.
func (s *signers) fault(id object.ID, commit []byte) string {
	const unknown, wrong = "is signed by a key that the rule does not list", "has a signature that is wrong or has expired"
	signed, signature := splitSignature(id, commit)
	if signature == nil {
		return "is not signed"
	}
	if bytes.HasPrefix(signature, []byte("-----BEGIN SSH SIGNATURE-----")) {
		parsed, err := sshsig.Unarmor(signature)
		switch {
		case err != nil:
			return wrong
		case !s.ssh[string(parsed.PublicKey.Marshal())]:
			return unknown
		case sshsig.Verify(bytes.NewReader(signed), parsed, parsed.PublicKey, parsed.HashAlgorithm, "git") != nil:
			return wrong
		}
		return ""
	}
	config := &packet.Config{Time: func() time.Time { return clock.Now().Add(signerSkew) }}
	switch _, err := openpgp.CheckArmoredDetachedSignature(s.pgp, bytes.NewReader(signed), bytes.NewReader(signature), config); {
	case errors.Is(err, pgperrors.ErrUnknownIssuer):
		return unknown
	case err != nil:
		return wrong
	}
	return ""
}

// splitSignature parts a commit from its signature. As in Git, a signature for the other hash function is left out of both.
func splitSignature(id object.ID, commit []byte) (signed, signature []byte) {
	header := id.Format().SignatureField()
	into := &signed
	for rest := commit; len(rest) > 0; {
		end := bytes.IndexByte(rest, '\n') + 1
		if end <= 1 { // The message begins, or the last line is not whole.
			return append(signed, rest...), signature
		}
		line := rest[:end]
		rest = rest[end:]
		switch {
		case line[0] == ' ' && into != &signed:
			line = line[1:]
		case bytes.HasPrefix(line, []byte(header)):
			line, into = line[len(header):], &signature
		case bytes.HasPrefix(line, []byte("gpgsig")):
			into = new([]byte)
		default:
			into = &signed
		}
		*into = append(*into, line...)
	}
	return signed, signature
}
