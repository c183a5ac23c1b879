package packstore

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
)

// Name identifies a pack, and is never reused. It holds what is needed to tell whether the pack is
// garbage: the slot of the one record that may name it, and the epoch in which it was begun.
type Name struct {
	Repo  cluster.RepoID
	Slot  cluster.Slot
	Epoch cluster.Epoch
	Nonce [12]byte
}

// NewName returns a name that no pack has had.
func NewName(repo cluster.RepoID, slot cluster.Slot, epoch cluster.Epoch) Name {
	name := Name{Repo: repo, Slot: slot, Epoch: epoch}
	rand.Read(name.Nonce[:])
	return name
}

// familyBytes is how much of the nonce a pack shares with the extents that were written for it. The rest counts them.
const familyBytes = 8

// Next returns the following name of the same family.
func (n Name) Next() Name {
	count := n.Nonce[familyBytes:]
	binary.BigEndian.PutUint32(count, binary.BigEndian.Uint32(count)+1)
	return n
}

// Family is the same for a name and all that follow it.
func (n Name) Family() Name {
	clear(n.Nonce[familyBytes:])
	return n
}

func (n Name) String() string { return fmt.Sprintf("%04d-%d-%d-%x", n.Slot, n.Repo, n.Epoch, n.Nonce) }

// NameBytes is the length of a name's Key.
const NameBytes = 2 + 4 + 8 + 12

// Key returns the name as bytes that sort by slot, repository, epoch and nonce.
func (n Name) Key() (key [NameBytes]byte) {
	binary.BigEndian.PutUint16(key[0:], uint16(n.Slot))
	binary.BigEndian.PutUint32(key[2:], uint32(n.Repo))
	binary.BigEndian.PutUint64(key[6:], uint64(n.Epoch))
	copy(key[14:], n.Nonce[:])
	return key
}

// NameOfKey undoes Key.
func NameOfKey(key [NameBytes]byte) Name {
	return Name{
		Slot:  cluster.Slot(binary.BigEndian.Uint16(key[0:])),
		Repo:  cluster.RepoID(binary.BigEndian.Uint32(key[2:])),
		Epoch: cluster.Epoch(binary.BigEndian.Uint64(key[6:])),
		Nonce: [12]byte(key[14:]),
	}
}

// ParseName undoes String.
func ParseName(s string) (name Name, ok bool) {
	var nonce []byte
	_, err := fmt.Sscanf(s, "%d-%d-%d-%x", &name.Slot, &name.Repo, &name.Epoch, &nonce)
	copy(name.Nonce[:], nonce)
	return name, err == nil && name.String() == s
}
