package etcdgroup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
)

// asideDir is the folder, beside the members', for data that may be the last copy of something.
const asideDir = "aside"

// clear empties the member's folder. Its data is deleted only if the leader has said that the group has
// all of it. Otherwise it is set aside: it is damaged, or from before a recovery, or of another history, or unconfirmed.
func (m *Member) clear(own Report, redundant bool) (err error) {
	defer func() {
		if err == nil {
			m.resetHolds(Progress{})
		}
	}()
	hasNothing := own.empty() && !own.Damaged
	if !isUnconfirmed(m.dir) && (redundant || hasNothing) {
		return discard(m.dir)
	}
	// Damaged files name no member ID, so only the latest of those are kept.
	to := asidePath(m.dir, own.MemberID, own.Last.Index)
	if isUnconfirmed(to) {
		to += "-later"
	}
	if !m.host.Stores(m.group) {
		return nil
	}
	m.log.Warn("setting this member's data aside; it can go once `coppice fsck` passes and nothing is missed", "to", to)
	return errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), os.RemoveAll(to), os.Rename(m.dir, to))
}

func asidePath(dir string, member, last uint64) string {
	return filepath.Join(filepath.Dir(dir), asideDir, fmt.Sprintf("%s-%x-%d", filepath.Base(dir), member, last))
}

// discard removes a member's data in one step, as a crash sees it.
func discard(dir string) error {
	trash := dir + ".discarded"
	if err := os.RemoveAll(trash); err != nil {
		return err
	}
	if err := os.Rename(dir, trash); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.RemoveAll(trash)
}

// A rebuild note lies beside a member's folder from before that is cleared until the member has caught up, and for good
// if the member has left. It keeps half a copy from passing for an intact disk. And it holds the membership, which the
// cleared disk may have been the only one within reach to know: the others could be old disks and former members.
func rebuildNote(dir string) string { return dir + ".refilling" }

type note struct {
	Membership
	// CutFrom is Report.CutFrom.
	CutFrom entryID `json:",omitzero"`
}

func writeNote(dir string, known Membership) error { return writeChecked(rebuildNote(dir), known) }

// readNote reports whether there is a note, and returns it unless it is damaged.
func readNote(dir string) (known note, exists bool) {
	known, exists = readChecked[note](rebuildNote(dir))
	known.Lineage = known.Lineage.at(known.RecoveryEpoch)
	return known, exists
}

// removeNote cannot fail, since a note that stays costs only a wait for every voter.
func removeNote(dir string) {
	if os.Remove(rebuildNote(dir)) == nil {
		_ = syncFolders(filepath.Dir(dir))
	}
}

func checkedLine(body []byte) []byte {
	return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(body), body)
}

// writeChecked replaces a file in one step, as a crash sees it, with a value and its checksum.
func writeChecked(path string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(checkedLine(body))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), syncFolders(filepath.Dir(path)))
}

// readChecked reports whether there is such a file, and returns its value unless that is damaged.
func readChecked[T any](path string) (value T, exists bool) {
	text, err := os.ReadFile(path)
	if _, body, _ := bytes.Cut(text, []byte(" ")); !bytes.Equal(text, checkedLine(body)) || json.Unmarshal(body, &value) != nil {
		value = *new(T)
	}
	return value, !errors.Is(err, fs.ErrNotExist)
}
