package transfer

import (
	"bytes"
	"io"
	"reflect"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// newService has a repository with a trunk, whose id is 1, and one that is being restored, whose id is 2.
func newService(t testing.TB) (*Service, *pushtest.Cluster) {
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	tip := client.Commit(pushtest.Files{"a": "b"})
	c.Push(pushtest.Trunk, tip, client.Pack(tip))
	state := c.State()
	state.Hide(&cluster.Repo{ID: 2}, cluster.Hidden{Phase: cluster.Restoring, Name: "copy"})
	known := catalog.NewMemory(*state)
	return &Service{Store: objectdb.NewStore(refdb.New(c.Refs, c.Cache, known), c.Packs, 1<<20), Catalog: known}, c
}

func request(value any, data string) []byte {
	var body bytes.Buffer
	out := NewWriter(&body)
	out.Message(value)
	out.Flush()
	return append(body.Bytes(), data...)
}

func upload(change func(*For[[]Item])) []byte {
	sum := NewSum()
	io.WriteString(sum, "pack")
	ref := Ref{Line: Line{Ref: "refs/heads/x", Length: 1}, Tip: object.ID{1}}
	asked := For[[]Item]{2, []Item{{ref, []Slice{{Last: 1, Size: 4, Sum: sum.Sum32()}}}}}
	change(&asked)
	return request(asked, "pack")
}

func TestOnlyASoundItemIsWrittenAndOnlyToARestore(t *testing.T) {
	for name, change := range map[string]func(*For[[]Item]){
		"Sound":    func(*For[[]Item]) {},
		"Served":   func(asked *For[[]Item]) { asked.Repo = 1 },
		"Spoilt":   func(asked *For[[]Item]) { asked.Body[0].Slices[0].Sum++ },
		"CutShort": func(asked *For[[]Item]) { asked.Body[0].Slices[0].Size++ },
		"TooFew":   func(asked *For[[]Item]) { asked.Body[0].Ref.Line.Length++ },
		"NoSlices": func(asked *For[[]Item]) { asked.Body[0].Slices = nil },
	} {
		s, c := newService(t)
		err := s.Serve(t.Context(), WriteLines, bytes.NewReader(upload(change)), io.Discard)
		written, _ := s.Store.RefDB.Read(t.Context(), 2, "refs/heads/x")
		if want := name == "Sound"; (err == nil) != want || written.Exists() != want || c.Record("refs/heads/x").Exists() {
			t.Errorf("%s: written is %v, and the error %v", name, written.Exists(), err)
		}
	}
}

func FuzzNoStepChangesAServedRepository(f *testing.F) {
	s, c := newService(f)
	trunk := c.Record(pushtest.Trunk)
	f.Add(WriteLines, upload(func(*For[[]Item]) {}))
	f.Add(ReadSlices, request(For[[]Want]{1, []Want{{Line: lineOf(trunk.Line)}}}, ""))
	f.Add(ReadLines.Name, request(For[[]Base]{1, []Base{lineOf(trunk.Line).AsBase()}}, ""))
	f.Add(WriteLog.Name, request(For[[]byte]{2, []byte("\x01x\x01\x01")}, ""))
	f.Fuzz(func(t *testing.T, step string, body []byte) {
		s.Serve(t.Context(), step, bytes.NewReader(body), io.Discard)
		for r, err := range s.Store.RefDB.Scan(t.Context(), 1) {
			if err != nil || r.Version != trunk.Version {
				t.Fatalf("the repository has %+v (%v)", r, err)
			}
		}
	})
}

func TestABackupHoldsTwentyBytesOfASHA1(t *testing.T) {
	type narrow struct {
		Made   [20]byte   `cbor:"made"`
		Pushed [][20]byte `cbor:"pushed"`
	}
	stored, want := Encode(narrow{[20]byte{1, 19: 2}, [][20]byte{{}, {3}}}), Landing{object.ID{1, 19: 2}, []object.ID{{}, {3}}}
	if got := Encode(want); !bytes.Equal(got, stored) {
		t.Errorf("a landing is written as %x, and was as %x", got, stored)
	}
	var got Landing
	if err := Decode(stored, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("a landing is read as %v (%v)", got, err)
	}
	for width, isID := range map[int]bool{19: false, 21: false, 31: false, 32: true, 33: false} {
		var id object.ID
		if err := Decode(Encode(bytes.Repeat([]byte{1}, width)), &id); (err == nil) != isID || isID && id != object.SHA256.Fill("\x01") {
			t.Errorf("%d bytes were read as the id %v (%v)", width, id, err)
		}
	}
}
