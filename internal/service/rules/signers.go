package rules

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
)

const (
	pgpKeysBegin, pgpKeysEnd = "-----BEGIN PGP PUBLIC KEY BLOCK-----", "-----END PGP PUBLIC KEY BLOCK-----"

	// These follow "commit ID" in a refusal.
	unknownKey     = "is signed by a key that the rule does not list"
	wrongSignature = "has a signature that is wrong"
)

// signers are the keys that may sign commits.
type signers struct {
	// ssh has each key in its wire form.
	ssh map[string]bool
	pgp keyring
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
			err = s.pgp.add(block.String() + line)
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
	if block.Len() > 0 || len(s.ssh)+len(s.pgp.copies) == 0 {
		return nil, errors.New("the signers have no key, or one that is cut short")
	}
	s.pgp.merge()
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
	signed, signature := splitSignature(id, commit)
	switch {
	case signature == nil:
		return "is not signed"
	case bytes.HasPrefix(signature, []byte("-----BEGIN SSH SIGNATURE-----")):
		return s.sshFault(signed, signature)
	default:
		return s.pgp.fault(signed, signature, clock.Now())
	}
}

func (s *signers) sshFault(signed, signature []byte) string {
	parsed, err := sshsig.Unarmor(signature)
	switch {
	case err != nil:
		return wrongSignature
	case !s.ssh[string(parsed.PublicKey.Marshal())]:
		return unknownKey
	case lacksTouch(parsed.Signature):
		return "is signed by a hardware key that was not touched, and the rule requires a touch"
	case sshsig.Verify(bytes.NewReader(signed), parsed, parsed.PublicKey, parsed.HashAlgorithm, "git") != nil:
		return wrongSignature
	}
	return ""
}

// lacksTouch reads the flags that follow a hardware key's signature. Package ssh refuses one without the flag of presence.
func lacksTouch(signature *ssh.Signature) bool {
	const userPresent = 1
	return len(signature.Rest) > 0 && signature.Rest[0]&userPresent == 0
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
