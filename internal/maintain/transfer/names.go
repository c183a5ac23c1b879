package transfer

import (
	"context"
	"encoding/binary"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// KindName is that of the notes which are callers' names, and no records. A note's name is a slot, and then the user, credential and
// ref with NULs between. Its value is the stamp.
const KindName refstore.Kind = 'N'

func noteOfName(n refstore.Name) Note {
	name := append(binary.BigEndian.AppendUint16(nil, uint16(n.Slot)), n.User+"\x00"+n.Credential+"\x00"+n.Ref...)
	return Note{KindName, name, binary.AppendVarint(nil, n.Stamp)}
}

// nameOfNote reports whether the note is a whole one.
func nameOfNote(repo cluster.RepoID, note Note) (refstore.Name, bool) {
	n := refstore.Name{Caller: refstore.Caller{Repo: repo}}
	texts := strings.Split(string(note.Name[min(len(note.Name), 2):]), "\x00")
	if len(texts) != 3 || texts[0] == "" {
		return n, false
	}
	n.Slot, n.User, n.Credential, n.Ref = cluster.Slot(binary.BigEndian.Uint16(note.Name))%cluster.Slots, texts[0], texts[1], texts[2]
	n.Stamp, _ = binary.Varint(note.Value)
	return n, true
}

func (s *Service) readNames(ctx context.Context, after For[Note]) (notes []Note, _ error) {
	last, _ := nameOfNote(after.Repo, after.Body) // The first page follows none.
	names, err := s.Store.RefDB.Names().NamesAfter(ctx, last)
	for _, n := range names[:min(len(names), MaxItems)] {
		notes = append(notes, noteOfName(n))
	}
	return notes, err
}

func (s *Service) writeNames(ctx context.Context, asked For[[]Note]) (err error) {
	names := make([]refstore.Name, len(asked.Body))
	for i, note := range asked.Body {
		var isWhole bool
		if names[i], isWhole = nameOfNote(asked.Repo, note); !isWhole || note.Kind != KindName {
			return refusef("the backup has a name, %.100q, that this cluster cannot read", note.Name)
		}
	}
	if _, err := s.whileRestoring(asked.Repo)(ctx, 0); err != nil {
		return err
	}
	return s.Store.RefDB.Names().LoadNames(ctx, names)
}
