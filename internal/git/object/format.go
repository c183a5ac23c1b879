package object

// Format is the hash function that names objects. It gives the width of an id wherever one is stored or sent.
// Its values are stored.
type Format uint8

// The formats. No repository has SHA256 yet.
const (
	SHA1 Format = iota
	SHA256
)

// The width of a SHA-1, and that of the widest id, which is what any ID takes in memory.
const (
	SHA1Bytes  = 20
	MaxIDBytes = 32
)

// Size returns the width of the format's ids in bytes.
func (f Format) Size() int {
	if f == SHA1 {
		return SHA1Bytes
	}
	return MaxIDBytes
}

// Bytes returns the part of id that the format uses, for a codec to read or to fill.
func (f Format) Bytes(id *ID) []byte { return id[:f.Size():f.Size()] }

// Append appends the Size bytes of id.
func (f Format) Append(b []byte, id ID) []byte { return append(b, f.Bytes(&id)...) }

// ID returns the id with which b begins. It panics if b has fewer than Size bytes.
func (f Format) ID(b []byte) (id ID) {
	if f == SHA1 {
		*(*[SHA1Bytes]byte)(id[:]) = [SHA1Bytes]byte(b)
		return id
	}
	return ID(b)
}
