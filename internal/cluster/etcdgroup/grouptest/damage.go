package grouptest

import (
	"bytes"
	"os"
	"testing"
)

// Find returns what overwrites a text wherever a file holds it now: a database's free pages may have it too.
// The file may be in use.
func Find(t testing.TB, path string, text []byte) (overwrite func(with []byte)) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(data, text) {
		t.Fatalf("%s does not hold %q (%v)", path, text, err)
	}
	var offsets []int64
	for at := bytes.LastIndex(data, text); at >= 0; at = bytes.LastIndex(data[:at], text) {
		offsets = append(offsets, int64(at))
	}
	return func(with []byte) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		defer func() { text = bytes.Clone(with) }()
		for _, offset := range offsets {
			found := make([]byte, len(text))
			if _, err := file.ReadAt(found, offset); err != nil || !bytes.Equal(found, text) {
				continue // The page has been used again.
			}
			if _, err := file.WriteAt(with, offset); err != nil {
				t.Fatal(err)
			}
		}
	}
}
