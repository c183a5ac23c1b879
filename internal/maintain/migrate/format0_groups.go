package migrate

// In format 0, etcd's databases have no checksums, and neither lines nor watermarks count mends. Nothing in a value tells
// the two forms apart. So each member is transcribed whole, and then takes the original's place.

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/durable"
)

// transcribedMark is a file in a member's folder. It is written once the transcription is whole.
const transcribedMark = "transcribed"

var memberFolder = regexp.MustCompile(`^(catalog|shard-\d+)(\.migrating)?$`)

func transcribeGroups(dir string) error {
	groups := filepath.Join(dir, "groups")
	entries, err := os.ReadDir(groups)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if member := memberFolder.FindStringSubmatch(entry.Name()); member != nil {
			err = errors.Join(err, transcribeMember(filepath.Join(groups, member[1])))
		} else if strings.HasSuffix(entry.Name(), ".refilling") {
			err = errors.Join(err, editFile(filepath.Join(groups, entry.Name()), checksumNote))
		}
	}
	return err
}

func transcribeMember(dir string) error {
	staged := dir + ".migrating"
	if exists(dir, transcribedMark) {
		return nil
	}
	if !exists(staged, transcribedMark) {
		convert := convertShardValue
		if filepath.Base(dir) == etcdgroup.Name(etcdgroup.Catalog) {
			convert = func(_, value []byte) ([]byte, error) { return value, nil }
		}
		err := cmp.Or(os.RemoveAll(staged), etcdgroup.Transcribe(dir, staged, convert))
		if errors.Is(err, etcdgroup.ErrHasChecksums) { // It is a later folder that has lost its identity and its mark.
			return os.RemoveAll(staged)
		} else if err != nil {
			return fmt.Errorf("%s: %w; it needs room for a second copy, and if it is damaged and other nodes have "+
				"that group, move it out of the node's folder", dir, err)
		}
		if err := os.WriteFile(filepath.Join(staged, transcribedMark), nil, 0o600); err != nil {
			return err
		}
	}
	if err := errors.Join(durable.Sync(staged), durable.Sync(filepath.Dir(dir))); err != nil {
		return err
	}
	return cmp.Or(os.RemoveAll(dir), durable.Replace(dir, staged))
}

// checksumNote puts a checksum before the note of a member that is being rebuilt.
func checksumNote(note string) string {
	if !strings.HasPrefix(note, "{") {
		return note
	}
	return checksummed(note)
}

func checksummed(text string) string {
	return fmt.Sprintf("%08x %s", crc32.ChecksumIEEE([]byte(text)), text)
}

func exists(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

// editFile replaces a file in one step, if it exists.
func editFile(path string, edit func(string) string) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.WriteFile(path, []byte(edit(string(text))))
}
