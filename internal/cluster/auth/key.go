package auth

import (
	"crypto/rsa"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/ssh"
)

const minRSABits = 2048

// NewKey returns the record that lets in the holder of an SSH key, given its line of authorized_keys.
func NewKey(line, name string, grant Grant) (Credential, error) {
	// The parser's own error is not passed on: the line may be a private key, given by mistake.
	key, comment, options, rest, err := ssh.ParseAuthorizedKey([]byte(line))
	if err != nil {
		return Credential{}, errors.New("that is not an SSH public key; give a file such as ~/.ssh/id_ed25519.pub")
	}
	if _, isCertificate := key.(*ssh.Certificate); isCertificate || len(options) > 0 {
		return Credential{}, errors.New("give a plain SSH public key: certificates and options are not enforced")
	}
	if _, _, _, _, err := ssh.ParseAuthorizedKey(rest); err == nil {
		return Credential{}, errors.New("that is several keys; send each by itself, as `coppice key add` does")
	}
	if err := checkStrength(key); err != nil {
		return Credential{}, err
	}
	if name == "" {
		name = strings.ReplaceAll(comment, ":", "-") // No name may have a colon.
	}
	c := newCredential(KindKey, string(key.Marshal()), name, grant)
	c.PublicKey = strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key)))
	return c, nil
}

func checkStrength(key ssh.PublicKey) error {
	const advice = "make another with `ssh-keygen -t ed25519`"
	switch key.Type() {
	case "ssh-dss":
		return errors.New("a DSA key is too weak; " + advice)
	case ssh.KeyAlgoRSA:
		if bits := key.(ssh.CryptoPublicKey).CryptoPublicKey().(*rsa.PublicKey).N.BitLen(); bits < minRSABits {
			return fmt.Errorf("an RSA key needs at least %d bits, and that one has %d; %s", minRSABits, bits, advice)
		}
	}
	return nil
}

// CheckKey returns the identity that a signature by this key would prove.
func CheckKey(ring Keyring, user string, key ssh.PublicKey) (Identity, error) {
	return ring.Credential(digest(KindKey, string(key.Marshal()))).identify(user)
}
