// Package lfs has the formats of Git LFS: the pointer that stands for a large file in a commit, and the messages of
// the batch API, by which a client learns where to send or get such files.
package lfs

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"regexp"
	"strconv"
	"strings"
)

// MaxPointerBytes is the specification's bound on a pointer.
const MaxPointerBytes = 1024

// Pointer identifies a file. Its OID is the SHA-256 of its bytes, in lower-case hex.
type Pointer struct {
	OID  string `json:"oid"`
	Size int64  `json:"size"`
}

// Valid reports whether some file could have this pointer.
func (p Pointer) Valid() bool {
	isOID := len(p.OID) == 2*sha256.Size && strings.Trim(p.OID, "0123456789abcdef") == ""
	return isOID && p.Size >= 0
}

// Blob returns the pointer as a commit holds it.
func (p Pointer) Blob() string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", p.OID, p.Size)
}

// pointerBlob takes all that git-lfs does, which allows empty lines and extensions anywhere before the size.
var pointerBlob = regexp.MustCompile(
	`\A(?:ext-.*\n\s*)*version https?://\S+\r?\n(?:.*\n)*oid sha256:([0-9a-f]{64})\r?\n(?:.*\n)*size \+?(\d+)\z`)

// ParsePointer reports whether a blob is a pointer, and to what.
func ParsePointer(blob []byte) (Pointer, bool) {
	match := pointerBlob.FindSubmatch(bytes.TrimSpace(blob))
	if match == nil || len(blob) > MaxPointerBytes {
		return Pointer{}, false
	}
	size, err := strconv.ParseInt(string(match[2]), 10, 64)
	return Pointer{string(match[1]), size}, err == nil
}

// Hasher works out the pointer of the bytes that are written to it.
type Hasher struct {
	sum  hash.Hash
	size int64
}

// NewHasher returns the Hasher of an empty file.
func NewHasher() *Hasher { return &Hasher{sum: sha256.New()} }

func (h *Hasher) Write(data []byte) (int, error) {
	h.size += int64(len(data))
	return h.sum.Write(data)
}

// Pointer is that of all that has been written.
func (h *Hasher) Pointer() Pointer { return Pointer{hex.EncodeToString(h.sum.Sum(nil)), h.size} }

// PointerTo returns the pointer of a file that is in memory.
func PointerTo(content []byte) Pointer {
	return Pointer{fmt.Sprintf("%x", sha256.Sum256(content)), int64(len(content))}
}
