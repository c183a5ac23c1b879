package object

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
)

const (
	someID      = "1111111111111111111111111111111111111111"
	commitStart = "tree 4b825dc642cb6eb9a060e54bf8d69288fbee4904\n"
	signatures  = "author A <a@b> 1 +0000\ncommitter C <c@d> 1 +0000\n"
	tagStart    = "object " + someID + "\ntype commit\n"
)

// oddities are the complaints of "git fsck" about other objects, which the cases leave out.
var oddities = []string{"gitmodulesMissing", "gitattributesMissing"}

// fsck stores objects, and returns what stock Git holds against each. It leaves out the oddities.
func fsck(t *testing.T, cases []checkCase) map[ID]string {
	git := gittest.New(t)
	for _, typ := range []Type{TypeBlob, TypeTree, TypeCommit, TypeTag} {
		var paths strings.Builder
		for i, c := range cases {
			if c.typ == typ {
				git.Write(fmt.Sprint(i), c.data)
				fmt.Fprintln(&paths, i)
			}
		}
		git.Pipe([]byte(paths.String()), "hash-object", "-w", "--literally", "--stdin-paths", "-t", typ.String())
	}
	out, _ := git.Command("fsck", "--strict", "--no-dangling").CombinedOutput() // it is meant to fail
	complaints := make(map[ID]string)
	for line := range strings.Lines(string(out)) {
		odd := false
		for _, oddity := range oddities {
			odd = odd || strings.Contains(line, ": "+oddity+": ")
		}
		// The objects name others that do not exist. Closure is not what is checked here.
		if !odd && strings.HasPrefix(line, "error") && !strings.HasSuffix(line, ": broken links\n") {
			for word := range strings.FieldsSeq(line) {
				if id, err := ParseID(strings.TrimSuffix(word, ":")); err == nil {
					complaints[id] = line
				}
			}
		}
	}
	return complaints
}

type checkCase struct {
	typ     Type
	data    []byte
	refused bool
}

func (c checkCase) id() ID {
	id, _ := SHA1.Hash(c.typ, c.data)
	return id
}

func checkCases() (cases []checkCase) {
	add := func(typ Type, refused bool, texts ...string) {
		for _, text := range texts {
			cases = append(cases, checkCase{typ, []byte(text), refused})
		}
	}
	add(TypeCommit, false, commitStart+signatures+"\nmessage", commitStart+signatures)
	add(TypeCommit, true, commitStart+signatures+"\nNUL\x00", commitStart+"author A <a@b> 1 +0000\n"+signatures+"\n",
		commitStart+"author A <a@b> 01 +0000\ncommitter C\n\n", commitStart+"author A <a> 1 +1\ncommitter C\n")
	add(TypeCommit, true, signatures, commitStart+"\n", commitStart+"parent 12\n"+signatures+"\n",
		commitStart+"author A <a@b> 1 +0000\n\n", commitStart+signatures+"x \x00\n\n", commitStart+signatures+"x")
	add(TypeTag, false, tagStart+"tag v1\ntagger T <t@u> 1 +0000\n\nmessage", tagStart+"tag old\n\n")
	add(TypeTag, true, tagStart+"\nno name", "object "+someID+"\ntype thing\ntag v1\n\n", tagStart+"tag \x00\n\n")

	entry := func(modeAndName string) string { return modeAndName + "\x00" + strings.Repeat("\x22", SHA1Bytes) }
	add(TypeTree, true, entry("040000 padded"), entry("0100644 padded"))
	add(TypeTree, false, "", entry("100664 a"), entry("160000 module"),
		entry("100644 a.c")+entry("40000 a"), entry("120000 link"))
	add(TypeTree, true, entry("100644 b")+entry("100644 a"), entry("100644 a")+entry("120000 a"),
		entry("120000 a")+entry("100644 a.c")+entry("40000 a"), "100644 a\x00"+string(make([]byte, SHA1Bytes)))
	for _, name := range []string{
		".", "..", "a/b", ".git", ".GiT", ".git. .", ".git:stream", "GIT~1", `a\.git`, `.git\a`,
		".g\u200cit", "\ufeff.git", ".git\u206f", ".git\xff",
	} {
		add(TypeTree, true, entry("40000 "+name))
	}
	for _, name := range []string{".gitmodules", ".GITMODULES .", "gitmod~4", "gi7eb~12", "~1000000", `a\gitmod~1`} {
		add(TypeTree, true, entry("120000 "+name))
	}
	for _, name := range []string{"...", ".github", "git~2", ".git x", "gitmod~5", "gi7eb~02", `a\b`, "é"} {
		add(TypeTree, false, entry("120000 "+name))
	}
	return cases
}

func check(c checkCase) error {
	return map[Type]func([]byte) error{
		TypeCommit: CheckCommit, TypeTag: CheckTag, TypeTree: SHA1.CheckTree, TypeBlob: CheckGitmodules,
	}[c.typ](c.data)
}

func TestChecksRefuseWhatFsckRefuses(t *testing.T) {
	cases := checkCases()
	complaints := fsck(t, cases)
	for _, c := range cases {
		if err := check(c); (err != nil) != c.refused || (complaints[c.id()] != "") != c.refused {
			t.Errorf("%q: refused should be %v; we say %v, Git says %q", c.data, c.refused, err, complaints[c.id()])
		}
	}
}

// Git's check names none of these, or not on every machine, and yet a clone dies of each.
func TestObjectsThatStopAPackFromBeingIndexedAreRefused(t *testing.T) {
	submoduleAt := func(url string) []checkCase { return asGitmodules("[submodule \"lib\"]\n\turl = " + url + "\n") }
	file := checkCase{typ: TypeBlob, data: []byte("text")}
	tagNamed := func(name string) []checkCase {
		return []checkCase{{typ: TypeTag, data: fmt.Appendf(nil, "object %s\ntype blob\ntag %s\n", file.id(), name)}, file}
	}
	for _, test := range []struct {
		objects []checkCase
		refused bool
	}{
		{tagNamed("x"), false},
		{tagNamed(""), true},
		{submoduleAt("https://example.com/lib"), false},
		{submoduleAt("https://\xffexample.com/lib"), true},
	} {
		c := test.objects[0]
		if err := check(c); (err != nil) != test.refused {
			t.Errorf("%q: refused should be %v, and we say %v", c.data, test.refused, err)
		}
		if test.refused {
			continue
		}
		if complaints := fsck(t, test.objects); len(complaints) > 0 {
			t.Errorf("%q: Git says %v", c.data, complaints)
		}
	}

	// Not even a lenient push may store what Git cannot parse.
	if _, err := ParseTag(tagNamed("")[0].data); err == nil {
		t.Error("a tag of 63 bytes was parsed")
	}
	if _, err := ParseCommit([]byte(commitStart + "parent " + someID + "\n")); err == nil {
		t.Error("a commit that ends with its parent was parsed")
	}
}

// scramble joins random pieces.
func scramble(random *rand.Rand, most int, pieces ...string) (text string) {
	for range 1 + random.IntN(most) {
		text += pieces[random.IntN(len(pieces))]
	}
	return text
}

func TestRandomSignaturesAreJudgedAsFsckJudgesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	or := func(sound string, pieces ...string) string {
		if random.IntN(4) > 0 {
			return sound
		}
		return scramble(random, 2, pieces...)
	}
	var cases []checkCase
	for range 1000 {
		line := or("A ", "", " ", "A", "<", ">") + or("<a@b>", "<", ">", "<>", "a", "") + or(" ", "", " ", "x") +
			or("17", "0", "1", "-", "", "9223372036854775807", "9223372036854775808") + or(" ", "", " ") +
			or("+0100", "+", "-", "01", "+01", "x", " ", "-0000")
		cases = append(cases,
			checkCase{typ: TypeCommit, data: []byte(commitStart + "author A <a@b> 1 +0000\ncommitter " + line + "\n\n")},
			checkCase{typ: TypeTag, data: []byte(tagStart + "tag v1\ntagger " + line + "\n\n")})
	}
	complaints := fsck(t, cases)
	for _, c := range cases {
		// Versions of Git differ on a date that starts with a sign or a space, so we refuse it.
		disputed := regexp.MustCompile(`> [-+ ]`).Match(c.data) && complaints[c.id()] == ""
		if err := check(c); (err != nil) != (complaints[c.id()] != "") && !disputed {
			t.Errorf("%q: we say %v, Git says %q", c.data, err, complaints[c.id()])
		}
	}
}

func TestGitattributesAreJudgedAsFsckJudgesThem(t *testing.T) {
	var cases []checkCase
	var entries []TreeEntry
	for i, name := range []string{".gitattributes", ".GITATTRIBUTES .", "gitatt~1", "gi7d29~1", "gitatt~5", "other"} {
		for _, text := range []string{strings.Repeat("x", 2047), strings.Repeat("x", 2048), "\x00" + strings.Repeat("x", 2048)} {
			blob := checkCase{typ: TypeBlob, data: fmt.Append(nil, i, "\n", text, "\n")}
			entry := TreeEntry{ModeFile, []byte(name), blob.id()}
			cases, entries = append(cases, blob, checkCase{typ: TypeTree, data: treeOf(entry)}), append(entries, entry)
		}
	}
	complaints := fsck(t, cases)
	for i, e := range entries {
		if err := CheckSpecialFile(e, cases[2*i].data); (err != nil) != (complaints[e.ID] != "") {
			t.Errorf("%s, %d bytes: we say %v, Git says %q", e.Name, len(cases[2*i].data), err, complaints[e.ID])
		}
	}
}

func TestAttributesThatNoCloneCouldCheckOutAreRefused(t *testing.T) {
	for text, refused := range map[string]bool{
		"*.png working-tree-encoding":          true,
		"* text\n*\tworking-tree-encoding\r\n": true,
		`"*"working-tree-encoding`:             true,
		"[attr]x working-tree-encoding\n* x":   true,
		"* working-tree-encoding=UTF-16":       false,
		"* -working-tree-encoding":             false,
		"* !working-tree-encoding":             false,
		"working-tree-encoding text":           false,
		"# see working-tree-encoding here":     false,
		"\n\ufeff#* working-tree-encoding":     true,
	} {
		if err := CheckSpecialFile(TreeEntry{ModeFile, []byte(".gitattributes"), ID{1}}, []byte(text)); (err != nil) != refused {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestRandomNamesAreJudgedAsFsckJudgesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var cases []checkCase
	for range 2000 {
		name := scramble(random, 4, ".", ".git", ".GIT", "git", "modules", ".gitmodules", "mod", "gi7eba", "gi7e",
			"~1", "~4", "~5", "0", "12", " ", ":", `\`, "x", "\u200d", "\ufeff", "\xff")
		cases = append(cases, checkCase{typ: TypeTree, data: treeOf(TreeEntry{ModeSymlink, []byte(name), ID{1}})})
	}
	complaints := fsck(t, cases)
	for _, c := range cases {
		// Git stops at a backslash when it looks for .git, but not for .gitmodules. We stop for both.
		stricter := strings.Contains(string(c.data), `\`) && complaints[c.id()] == ""
		if err := check(c); (err != nil) != (complaints[c.id()] != "") && !stricter {
			t.Errorf("%q: we say %v, Git says %q", c.data, err, complaints[c.id()])
		}
	}
}

var gitmodulesCases = []struct {
	text    string
	refused bool
}{
	{"[submodule \"lib\"]\n\tpath = lib\n\turl = https://example.com/lib.git\n\tupdate = rebase\n", false},
	{"[submodule \"a..b\"]\nurl = ../../lib\n[other \"..\"]\nurl = -x\n", false},
	{"[submodule \"a\"]\nurl = git@example.com:lib # -x\n<<<<<<< ours\nurl = -x\n", false},
	{"[submodule \"../hooks\"]\npath = a\n", true},
	{"[submodule \"a\\\\..\"]\npath = a\n", true},
	{"[submodule \"\"]\npath\n", true},
	{"[SubModule.a] URL=\"-\"u\r\n", true},
	{"[submodule \"a\"]\nurl = \\\n-oProxyCommand=x", true},
	{"[submodule \"a.url\x00\"]\nx = -u\n", true},
	{"[submodule \"a\"]\npath = -x\n", true},
	{"[submodule \"a\"]\nupdate = !sh\n", true},
	{"[submodule \"a\"]\nurl = https://example.com?%0Ahost=other\n", true},
	{"[submodule \"a\"]\nurl = ./a\\nb\n", true},
	{"[submodule \"a\"]\nurl = https:///path\n", true},
	{"[submodule \"a\"]\nurl = http::example.com\n", true},
	{"[submodule \"a\"]\nurl = ../../:x\n", true},
}

// asGitmodules returns a blob, and the tree that makes Git check it.
func asGitmodules(text string) []checkCase {
	blob := checkCase{typ: TypeBlob, data: []byte(text)}
	return []checkCase{blob, {typ: TypeTree, data: treeOf(TreeEntry{ModeFile, []byte(".gitmodules"), blob.id()})}}
}

func TestHostileGitmodulesAreRefused(t *testing.T) {
	var cases []checkCase
	for _, c := range gitmodulesCases {
		cases = append(cases, asGitmodules(c.text)...)
	}
	complaints := fsck(t, cases)
	for i, c := range gitmodulesCases {
		blob := cases[2*i]
		if err := check(blob); (err != nil) != c.refused || (complaints[blob.id()] != "") != c.refused {
			t.Errorf("%q: refused should be %v; we say %v, Git says %q",
				c.text, c.refused, err, complaints[blob.id()])
		}
	}
}

// The Git at hand may be too old to refuse these.
func TestASubmoduleURLThatRecentGitCannotNormaliseIsRefused(t *testing.T) {
	for refused, urls := range map[bool][]string{
		false: {
			"https://example.com", "https://user:p%40ss@my_host.example:0443/a%20b/é/../c.git?x", "http://[::1]:80/", "http://[::1]",
			"http://example.com:/a", "https::ftp://example.com/a", "git@example.com:user/lib", "ssh://example.com:user/lib",
		},
		true: {
			"https://example.com:user/lib", "https://example.com:0/", "https://example.com:65536/", "https://:80/a", "https://a@b@c/",
			"https://exa mple.com/", "https://é.com/", "https://example.com/100%", "https://example.com/a/./../%2e./b", "http::1://a/",
		},
	} {
		for _, url := range urls {
			if err := CheckGitmodules([]byte("[submodule \"a\"]\nurl = " + url + "\n")); (err != nil) != refused {
				t.Errorf("%s: refused should be %v, and we say %v", url, refused, err)
			}
		}
	}
}

func TestRandomGitmodulesAreParsedAsGitParsesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var cases []checkCase
	for range 1500 {
		cases = append(cases, asGitmodules("[submodule \"a\"]\n"+scramble(random, 8,
			"update", "update=", "update = !", "!", "=", "\n", "\r\n", "\r", " ", "\t", `"`, `\`, "\\\n", "#", ";",
			"x", "\x00", "[submodule.b]", "[other]", `[submodule "`, `.."]`, `"]`))...)
	}
	complaints := fsck(t, cases)
	for _, c := range cases {
		if err := check(c); (err != nil) != (complaints[c.id()] != "") {
			t.Errorf("%q: we say %v, Git says %q", c.data, err, complaints[c.id()])
		}
	}
}
