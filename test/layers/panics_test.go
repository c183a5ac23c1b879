package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// requestFolders hold the code that works for requests, on what clients have chosen.
var requestFolders = []string{"git/...", "repo/...", "service/...", "server/...", "maintain/fsck", "maintain/mend", "maintain/transfer"}

// harmless names the functions that may start goroutines with no guard, since those only cancel or discard,
// or begin with the node.
var harmless = []string{"gateway.serveConnection", "gateway.serveSession", "mergequeue.spend"}

// function has a name such as gateway.wrap, and knows the others of its package.
type function struct {
	*ast.FuncDecl
	name   string
	beside []*ast.FuncDecl
}

func requestCode(t *testing.T) (code []function) {
	args := []string{"list", "-f", "{{.Dir}}"}
	for _, folder := range requestFolders {
		args = append(args, internal+folder)
	}
	out, err := exec.Command("go", args...).Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for dir := range strings.Lines(string(out)) {
		if dir = strings.TrimSpace(dir); strings.HasSuffix(dir, "test") {
			continue
		}
		functions := functionsIn(t, token.NewFileSet(), dir)
		for _, f := range functions {
			code = append(code, function{f, path.Base(dir) + "." + f.Name.Name, functions})
		}
	}
	if len(code) == 0 {
		t.Fatal("no code was found")
	}
	return code
}

func TestEveryGoroutineOfARequestCatchesItsPanics(t *testing.T) {
	for _, f := range requestCode(t) {
		for node := range ast.Preorder(f.FuncDecl) {
			work := startedBy(node, plainGroups[f.FuncDecl])
			if work != nil && !isGuarded(work, f.beside, 2) && !slices.Contains(harmless, f.name) {
				t.Errorf("a panic in a goroutine of %s would end the node; start it with package panics", f.name)
			}
		}
	}
}

// plainGroups has the functions whose files use a group that catches no panics.
var plainGroups = map[*ast.FuncDecl]bool{}

func isPlainGroup(node ast.Node) bool {
	name, ok := node.(*ast.SelectorExpr)
	return ok && (types.ExprString(name.X) == "errgroup" || types.ExprString(name) == "sync.WaitGroup")
}

func functionsIn(t *testing.T, files *token.FileSet, dir string) (functions []*ast.FuncDecl) {
	names, _ := filepath.Glob(filepath.Join(dir, "*.go"))
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		plain := slices.ContainsFunc(slices.Collect(ast.Preorder(file)), isPlainGroup)
		for _, declared := range file.Decls {
			if f, ok := declared.(*ast.FuncDecl); ok {
				functions, plainGroups[f] = append(functions, f), plain
			}
		}
	}
	return functions
}

// startedBy returns the work that a node of syntax gives to another goroutine, if any.
func startedBy(node ast.Node, plainGroups bool) ast.Node {
	switch node := node.(type) {
	case *ast.GoStmt:
		return node.Call
	case *ast.CallExpr:
		switch calleeOf(node) {
		case "Go", "TryGo":
			if plainGroups && types.ExprString(node.Fun) != "panics.Go" {
				return node.Args[0]
			}
		case "DoChan":
			return node.Args[len(node.Args)-1]
		case "AfterFunc": // A context's callback only ends some work, as does a timer's that is given by name.
			if work, ok := node.Args[1].(*ast.FuncLit); ok && types.ExprString(node.Fun) == "time.AfterFunc" {
				return work
			}
		}
	}
	return nil
}

func calleeOf(call *ast.CallExpr) string {
	switch callee := call.Fun.(type) {
	case *ast.Ident:
		return callee.Name
	case *ast.SelectorExpr:
		return callee.Sel.Name
	}
	return ""
}

// isGuarded reports whether some work has a guard, itself or within so many calls to functions of its package.
func isGuarded(work ast.Node, functions []*ast.FuncDecl, calls int) bool {
	for node := range ast.Preorder(work) {
		call, ok := node.(*ast.CallExpr)
		if !ok {
			continue
		}
		name := calleeOf(call)
		leadsToGuard := func(f *ast.FuncDecl) bool { return f.Name.Name == name && isGuarded(f, functions, calls-1) }
		if name == "Catch" || name == "Guard" || calls > 0 && slices.ContainsFunc(functions, leadsToGuard) {
			return true
		}
	}
	return false
}
