package lfs

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
)

func TestAPointerIsThatOfTheStockClient(t *testing.T) {
	repo, want := gittest.New(t), PointerTo([]byte("content"))
	repo.Write("file", []byte("content"))
	stock := repo.Pipe(nil, "lfs", "pointer", "--file=file")
	if got, ok := ParsePointer(stock); !ok || got != want || got.Blob() != string(stock) {
		t.Errorf("%q is read as %v, %v", stock, got, ok)
	}
}

func TestLooselyWrittenPointersAreRead(t *testing.T) {
	want := PointerTo([]byte("content"))
	for _, edit := range [][2]string{{"version", "\n version"}, {"\n", "\n\n"}, {"\n", "\r\n"}, {"size ", "size +"}} {
		blob := strings.ReplaceAll(want.Blob(), edit[0], edit[1])
		if got, ok := ParsePointer([]byte(blob)); !ok || got != want {
			t.Errorf("%q is read as %v, %v", blob, got, ok)
		}
	}
}

func FuzzParsePointer(f *testing.F) {
	f.Add([]byte(PointerTo(nil).Blob()))
	f.Fuzz(func(t *testing.T, blob []byte) {
		p, ok := ParsePointer(blob)
		if again, _ := ParsePointer([]byte(p.Blob())); ok && (again != p || !p.Valid()) {
			t.Errorf("%q is read as %v, and then as %v", blob, p, again)
		}
	})
}
