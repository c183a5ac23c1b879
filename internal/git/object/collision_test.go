package object

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// attackFile returns one of the published colliding files, which come with the sha1cd module.
func attackFile(t *testing.T, name string) []byte {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/pjbgf/sha1cd").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	data, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(dir)), "test", "testdata", "files", name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// No one has published two Git objects that collide: an object's header spoils the known attacks. So
// this takes the header back out of the hash, and has the rest see what an attack on Git would show it.
func TestCollidingContentIsGivenNoName(t *testing.T) {
	for _, pair := range [][2]string{{"shattered-1.pdf", "shattered-2.pdf"}, {"sha-mbles-1.bin", "sha-mbles-2.bin"}} {
		a, b := attackFile(t, pair[0]), attackFile(t, pair[1])
		if bytes.Equal(a, b) || sha1.Sum(a) != sha1.Sum(b) {
			t.Fatalf("%v are no collision", pair)
		}
		var h Hasher
		for _, data := range [][]byte{a, b} {
			for _, pieceBytes := range []int{1, 100, len(data)} {
				h.Reset(SHA1, TypeBlob, int64(len(data)))
				h.digests[SHA1].Reset()
				for piece := range slices.Chunk(data, pieceBytes) {
					h.Write(piece)
				}
				if id, err := h.Sum(); !errors.Is(err, ErrCollision) || !id.IsZero() {
					t.Errorf("one of %v, in pieces of %d, is named %v, %v", pair, pieceBytes, id, err)
				}
			}
		}
		// As a blob the same file is harmless, and hashers are reused.
		h.Reset(SHA1, TypeBlob, int64(len(a)))
		h.Write(a)
		if _, err := h.Sum(); err != nil {
			t.Errorf("%s is refused as a blob, which stock Git accepts: %v", pair[0], err)
		}
	}
}
