package auth

import (
	"errors"
	"strings"

	"golang.org/x/crypto/ssh"
)

// NewKey returns the record that lets in the holder of an SSH key, given its line of authorized_keys.
func NewKey(line, name string, grant Grant) (Credential, error) {
	// The parser's own error is not passed on: the line may be a private key, given by mistake.
	key, comment, options, _, err := ssh.ParseAuthorizedKey([]byte(line))
	if err != nil {
		return Credential{}, errors.New("that is not an SSH public key; give a file such as ~/.ssh/id_ed25519.pub")
	}
	if _, isCertificate := key.(*ssh.Certificate); isCertificate || len(options) > 0 {
		return Credential{}, errors.New("give a plain SSH public key: certificates and options are not enforced")
	}
	if name == "" {
		name = strings.ReplaceAll(comment, ":", "-") // No name may have a colon.
	}
	c := newCredential(KindKey, string(key.Marshal()), name, grant)
	c.PublicKey = strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key)))
	return c, nil
}

// CheckKey returns the identity that a signature by this key would prove.
func CheckKey(ring Keyring, user string, key ssh.PublicKey) (Identity, error) {
	return ring.Credential(digest(KindKey, string(key.Marshal()))).identify(user)
}
