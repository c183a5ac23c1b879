package devcluster

import (
	_ "embed"
	"errors"
	"path/filepath"
	"sync"
)

// NewerBinary returns the path of a build that plays a later release:
//   - every message that it sends, and every message within one, has fields that Binary does not know;
//   - every error has an unknown code, and some calls that did their work fail with no other;
//   - it serves one more method, and calls that on its peers;
//   - it has one more format, with a step of each kind, in which shards store values that Binary cannot read.
//
// It logs each such failure, call and step, on a line that begins "newer:".
func NewerBinary() (string, error) { return newerBinary() }

var newerBinary = sync.OnceValues(func() (string, error) { return build("test-newer", makeNewer) })

//go:embed testdata/newer_rpc.go
var newerRPC string

//go:embed testdata/newer_node.go
var newerNode string

//go:embed testdata/newer_migrate.go
var newerMigrate string

func makeNewer(root string, files overlay) (err error) {
	files[filepath.Join(root, "internal", "cluster", "rpc", "newer.go")] = newerRPC
	files[filepath.Join(root, "internal", "node", "newer.go")] = newerNode
	files[filepath.Join(root, "internal", "maintain", "migrate", "newer.go")] = newerMigrate
	const values = "store/refstore/shards/proto/format.go"
	// These are field 1000, a number, and field 1001, bytes.
	const unknown = `"\xc0\x3e\x07\xca\x3e\x03new"...`
	for _, edit := range []struct{ file, old, replacement string }{
		{"cluster/message/message.go", "\tfields(c)\n", "\tfields(c)\n\tc.out = append(c.out, " + unknown + ")\n"},
		{"cluster/message/message.go", "return appendField(dst, ", "return appendField(append(dst, " + unknown + "), "},
		{"cluster/message/fields.go", "\t\tfields(c)\n", "\t\tfields(c)\n\t\tc.out = append(c.out, " + unknown + ")\n"},
		{"cluster/rpc/rpc.go", "json.Marshal(", "newerJSON("},
		{"cluster/rpc/errors.go", "{text: err.Error()}", `{text: err.Error(), codes: []Code{"newer.code"}}`},
		{"cluster/rpc/server.go", ".guarded(ctx, req)\n", ".guarded(ctx, req)\n\terr = newerOutcome(m, err)\n"},
		{"cluster/rpc/server.go", "\treturn s\n", "\ts.Handle(newerMethod, greeted)\n\treturn s\n"},
		{"cluster/rpc/client.go", "\treturn c.peer(addr).connection", "\tc.greet(addr)\n\treturn c.peer(addr).connection"},
		{"cluster/format.go", "\tNewestFormat = ", "\tNewestFormat = 1 + "},
		{"node/node.go", "n.startCatalog,", "n.startCatalog, n.gateNewerValues,"},
		{values, "\nconst Format = ", "\nvar WritesNewer func() bool\nconst Format = "},
		{values, "] = Format\n", "] = Format\n\tif WritesNewer() { b[checksumBytes]++ }\n"},
		{values, "] != Format:", "] > Format+1:"},
	} {
		err = errors.Join(err, files.replace(filepath.Join(root, "internal", edit.file), edit.old, edit.replacement))
	}
	return err
}
