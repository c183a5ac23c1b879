// Package rules plays random updates through every door of a real cluster, under rules on content that keep changing.
// Every update that is taken must pass a slow judge, which is written with stock Git, and every refusal must fail it.
// Shorter games aim at the merge queue, at the choice of trunk, and at purges.
//
// COPPICE_RULES_SEED and COPPICE_RULES_STEPS play another game, or a longer one. COPPICE_RULES_FAULTS=pause or =kill plays it while one
// node at a time is paused, or killed and restarted. That is off in `make test`, since the clock then has a say in which game is played.
package rules

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

const stepsPerRule = 7

var (
	kinds    = []string{"size", "secrets", "paths", "message", "signed"}
	branches = []string{trunk, trunk, "refs/heads/release/1", "refs/heads/agents/a", "refs/heads/agents/b"}
	refusal  = regexp.MustCompile(`rule \\?"(\w+)\\?": `)
)

type game struct {
	*testing.T
	*rand.Rand
	seed    uint64
	cluster *devcluster.Cluster
	repo    string
	// service is the address of the operator's, if the game has one.
	service string
	counts  map[string]int
	// git has every commit that the game or the server has made, and source is what an import or a mirror reads.
	git, source *gittest.Repo
	keys        string
	tokens      map[string]string
	rules       map[string]rule
	tips        map[string]string
	// had lists each ref's tips so far, and commits all that the server has taken.
	had     map[string][]string
	commits []string
	faults  *faults // nil unless they are asked for
}

// A door tries to move a ref. It returns what it tried, whose credential that was, and what it was told.
type door func(g *game, ref, credential string) (_ update, who, answer string)

var doors = []struct {
	name string
	try  door
}{
	{"git", (*game).push}, {"queue", (*game).land}, {"api", (*game).commitByAPI}, {"set", (*game).set}, {"git", (*game).push},
	{"import", (*game).importRef}, {"queue", (*game).land}, {"restore", (*game).restore}, {"mirror", (*game).mirror}, {"git", (*game).push},
}

func TestWhatIsTakenPassesTheJudgeAndWhatIsRefusedFailsIt(t *testing.T) {
	g, steps := newGame(t), stepsOr(80)
	for _, kind := range kinds {
		g.changeRule(kind)
	}
	g.startFaults()
	for step := range steps {
		if step%stepsPerRule == 0 {
			g.changeRule(pick(g, kinds))
		}
		d := doors[step%len(doors)]
		g.play(d.name, d.try, pick(g, branches), pick(g, []string{"agent", "agent", "bot"}))
	}
	g.wantBoth(steps / 10)
}

func stepsOr(usual int) int {
	steps, _ := strconv.Atoi(os.Getenv("COPPICE_RULES_STEPS"))
	return cmp.Or(steps, usual)
}

func (g *game) wantBoth(least int) {
	g.Log(g.counts)
	if g.counts["taken"] < least || g.counts["refused"] < least {
		g.Errorf("the game tried too little: %v", g.counts)
	}
}

// play judges one try at a door, and returns "taken", "refused" or "idle".
func (g *game) play(name string, try door, ref, credential string) (outcome string) {
	before := g.tips
	tried, who, answer := try(g, ref, credential)
	g.sync()
	if g.faults != nil && maps.Equal(g.tips, before) && !refusal.MatchString(answer) {
		g.faults.awaitCalm() // An update whose outcome is unknown may yet be taken, and must be judged as this step's.
		g.sync()
	}
	tried.trunk = before[trunk]
	where := fmt.Sprintf("step %d, by %s as %s, under %+v: %+v: %s", g.counts["steps"], name, who, g.rules, tried, answer)
	outcome = "idle"
	if found := refusal.FindStringSubmatch(answer); found != nil {
		outcome = "refused"
		if r := g.rules[found[1]]; !r.binds(tried.ref, who) || !g.breaks(r, tried) && !g.mergeBreaks(r, tried, answer) {
			g.Fatalf("a refusal passes the judge: %s\n%s", where, g.graph(tried.new))
		}
	}
	for ref, tip := range g.tips {
		if tip == before[ref] {
			continue
		}
		outcome = "taken"
		taken := update{ref: ref, old: before[ref], new: tip, trunk: before[trunk]}
		if tried.toMerge {
			taken.mergedFrom = tried.new
		}
		for name, r := range g.rules {
			if r.binds(ref, who) && (g.breaks(r, taken) || tried.toMerge && g.breaks(r, tried)) {
				g.Fatalf("%s was taken for %s, and breaks the rule %s: %s\n%s", tip, ref, name, where, g.graph(tip))
			}
		}
	}
	if fakeToken.MatchString(answer) {
		g.Fatalf("a secret was shown: %s", where)
	}
	for _, count := range []string{"steps", outcome, name + " " + outcome} {
		g.counts[count]++
	}
	return outcome
}

func newGame(t *testing.T) *game {
	t.Parallel()
	seed, _ := strconv.ParseUint(cmp.Or(os.Getenv("COPPICE_RULES_SEED"), "1"), 10, 64)
	g := &game{
		seed: seed, repo: devcluster.Repo, counts: map[string]int{},
		T: t, Rand: rand.New(rand.NewPCG(seed, 0)), cluster: devcluster.Start(t), git: gittest.New(t), source: gittest.New(t),
		keys: t.TempDir(), tokens: map[string]string{}, rules: map[string]rule{}, had: map[string][]string{},
	}
	g.tokens["admin"] = g.cluster.Token
	for _, name := range []string{"agent", "bot"} {
		g.tokens[name] = strings.TrimSpace(g.admin("token", "create", "--name", name, "--repo", g.repo, "--write"))
		if out, err := exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", filepath.Join(g.keys, name)).CombinedOutput(); err != nil {
			t.Fatal(string(out), err)
		}
	}
	listed, _ := os.ReadFile(filepath.Join(g.keys, "agent.pub")) // The bot's key is not listed.
	if err := os.WriteFile(filepath.Join(g.keys, "signers"), append([]byte("c@example.com "), listed...), 0o600); err != nil {
		t.Fatal(err)
	}
	g.git.Run("config", "gpg.format", "ssh")
	g.git.Run("config", "gpg.ssh.allowedSignersFile", filepath.Join(g.keys, "signers"))
	g.source.Run("config", "core.bare", "true")
	g.admin("policy", "set", g.repo, "main", "--allow-force")
	for _, path := range []string{"ci/build", "ci/deep/test", "src/a", "docs/b"} {
		g.git.Write(path, []byte(g.line()))
	}
	g.git.Write("src/old-secret", []byte(g.secret()))
	g.git.Write("src/old-large", []byte(g.large()))
	g.git.Commit()
	g.git.Run("push", g.url("admin"), "HEAD:"+trunk, "HEAD:"+branches[2])
	g.sync()
	return g
}

func pick[T any](g *game, from []T) T { return from[g.IntN(len(from))] }

func (g *game) node() *devcluster.Node { return pick(g, g.cluster.Nodes) }

func (g *game) url(credential string) string {
	return strings.Replace(g.node().URL, "://", "://"+credential+":"+g.tokens[credential]+"@", 1) + "/" + g.repo + ".git/~"
}

func (g *game) admin(args ...string) (out string) {
	g.Helper()
	g.insist(func() (err error) {
		out, err = g.cluster.Coppice(args...)
		return err
	})
	return out
}

func (g *game) coppice(credential string, args ...string) string {
	program, err := devcluster.Binary()
	if err != nil {
		g.Fatal(err)
	}
	cmd := exec.Command(program, args...)
	cmd.Env = append(g.cluster.Env(), "PATH="+os.Getenv("PATH"), "HOME="+g.keys, "COPPICE_URL="+g.node().URL, "COPPICE_TOKEN="+g.tokens[credential])
	out, _ := cmd.CombinedOutput() // What it says is judged, and so is what it does.
	return string(out)
}

// changeRule replaces a rule in one step. The new one is another version, so a node that has yet to hear of it judges again.
func (g *game) changeRule(kind string) {
	g.setRule(rule{kind, pick(g, []string{"", "", trunk, "refs/heads/release/*", "refs/heads/agents/*"}), pick(g, []string{"", "bot"}), g.IntN(6) == 0})
}

func (g *game) setRule(r rule) {
	g.admin(append([]string{"rule", "add", g.repo, r.kind, "--replace"}, g.flags(r)...)...)
	for _, node := range g.cluster.Nodes { // A list brings its node up to date, so that none goes on refusing by the former rule.
		g.call(node, "admin", http.MethodGet, "/rules", nil)
	}
	g.rules[r.kind] = r
}

func (g *game) call(node *devcluster.Node, credential, method, path string, body any) string {
	text, _ := json.Marshal(body)
	request, _ := http.NewRequestWithContext(g.Context(), method, node.URL+"/api/v1/repos/"+g.repo+path, bytes.NewReader(text))
	request.Header.Set("Authorization", "Bearer "+g.tokens[credential])
	response, err := http.DefaultClient.Do(request)
	if err != nil && g.faults != nil {
		return err.Error()
	} else if err != nil {
		g.Fatal(err)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}

// sync reads every branch, and fetches what the server has made.
func (g *game) sync() {
	g.insist(func() error {
		_, err := g.git.Try(nil, "fetch", "--quiet", "--prune", g.url("admin"), "+refs/heads/*:refs/served/*")
		return err
	})
	g.tips = map[string]string{}
	for line := range strings.Lines(g.git.Run("for-each-ref", "--format=%(objectname) refs/heads/%(refname:lstrip=2)", "refs/served/")) {
		id, ref, _ := strings.Cut(strings.TrimSpace(line), " ")
		if g.tips[ref] = id; !slices.Contains(g.had[ref], id) {
			g.had[ref], g.commits = append(g.had[ref], id), append(g.commits, id)
		}
	}
}

// graph shows the latest history of a commit, and the latest tips of trunk.
func (g *game) graph(tip string) string {
	had := g.had[trunk]
	return fmt.Sprintln(g.git.Run("log", "--graph", "-30", "-c", "--name-only", "--format=%h %D", tip, g.tips[trunk]), "\ntrunk has had", had[max(len(had)-4, 0):])
}

func (g *game) line() string  { return fmt.Sprintln("line", g.Uint64()) }
func (g *game) large() string { return g.line() + strings.Repeat("x", maxFileBytes) + "\n" }

func (g *game) secret() string {
	token := []byte("ghp_")
	for range 36 {
		token = append(token, pick(g, []byte("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789")))
	}
	return "token = " + string(token) + "\n"
}

func (g *game) message() string {
	return pick(g, append(slices.Repeat([]string{fmt.Sprint("T-", g.Uint64())}, 22), "no ticket "+g.line(), "T-1 "+g.secret()))
}

// edit changes the work tree, and most often harmlessly.
func (g *game) edit() {
	files := append(strings.Fields(g.git.Run("ls-files")), "none")
	switch name, file := fmt.Sprint("f", g.IntN(1000)), pick(g, files); g.IntN(16) {
	case 0:
		g.git.Write("src/"+name, []byte(g.large()))
	case 1:
		g.git.Write("src/"+name, []byte(g.line()+g.secret()))
	case 2:
		g.git.Write(pick(g, []string{"ci/build", "ci/deep/" + name}), []byte(g.line()))
	case 3:
		_, _ = g.git.Try(nil, "rm", "--quiet", file) // There may be no such file.
	case 4, 5:
		_, _ = g.git.Try(nil, "mv", file, pick(g, []string{"", "src/", "ci/"})+name) // nor such a folder
	case 6, 7:
		text, _ := os.ReadFile(filepath.Join(g.git.Dir, file))
		g.git.Write(file, append(text, g.line()...))
	default:
		g.git.Write("src/"+name, []byte(g.line()))
	}
}

// invent makes a few commits for a ref. They may start from elsewhere, and may merge another tip, taking either side or both.
func (g *game) invent(ref string) string {
	own := cmp.Or(g.tips[ref], g.tips[trunk])
	tip := pick(g, []string{own, own, own, own, g.tips[trunk], pick(g, g.commits)})
	for range 1 + g.IntN(2) {
		args := []string{"commit-tree", "-p", tip, "-m", g.message()}
		if key := pick(g, append(slices.Repeat([]string{"agent"}, 18), "bot", "")); key != "" {
			args = append(args, "-S"+filepath.Join(g.keys, key))
		}
		var tree string
		if other := pick(g, []string{g.tips[trunk], pick(g, g.commits)}); g.IntN(4) == 0 && other != tip {
			merged, _ := g.git.Try(nil, "merge-tree", "--write-tree", "--no-messages", tip, other) // Conflicts stay in it.
			args, tree = append(args, "-p", other), pick(g, []string{strings.Fields(string(merged))[0], other + "^{tree}", tip + "^{tree}"})
		} else {
			g.git.Run("checkout", "--quiet", "--force", "--detach", tip)
			g.edit()
			g.git.Run("add", "--all")
			tree = g.git.Run("write-tree")
		}
		tip = g.git.Run(append(args, tree)...)
	}
	return tip
}

func (g *game) send(credential string, args ...string) string {
	out, _ := g.git.Command(append([]string{"push", g.url(credential)}, args...)...).CombinedOutput()
	return string(out)
}

func (g *game) push(ref, credential string) (update, string, string) {
	u := update{ref: ref, old: g.tips[ref]}
	if strings.Contains(ref, "agents") && g.IntN(8) == 0 {
		return u, credential, g.send(credential, ":"+ref)
	}
	u.new = g.invent(ref)
	return u, credential, g.send(credential, "+"+u.new+":"+ref)
}

func (g *game) land(ref, credential string) (update, string, string) {
	u := update{ref: ref, old: g.tips[ref], new: g.invent(pick(g, []string{ref, ref, pick(g, branches)})), toMerge: true}
	return u, credential, g.queue(credential, u.new, ref, pick(g, styles))
}

var styles = [][]string{nil, {"--push-option=merge"}, {"--push-option=squash"}}

func (g *game) queue(credential, tip, ref string, style []string) string {
	return fmt.Sprint(style) + g.send(credential, append(style, tip+":refs/for/"+strings.TrimPrefix(ref, "refs/heads/"))...)
}

// mergeBreaks has Git merge a change as the queue was to, and judges the result.
func (g *game) mergeBreaks(r rule, u update, answer string) bool {
	if !u.toMerge {
		return false
	}
	g.git.Run("checkout", "--quiet", "--force", "--detach", u.old)
	switch {
	case strings.Contains(answer, "=merge]"):
		g.git.Run("merge", "--quiet", "--no-ff", "--message=merge\ncoppice-landed as the queue would sign it", u.new)
	case strings.Contains(answer, "=squash]"):
		g.git.Run("merge", "--quiet", "--squash", u.new)
		g.git.Pipe([]byte(g.squashMessage(u)), "commit", "--quiet", "--allow-empty", "--file=-")
	default:
		g.git.Run("rebase", "--quiet", u.old, u.new)
	}
	return g.breaks(r, update{ref: u.ref, old: u.old, new: g.git.Run("rev-parse", "HEAD"), trunk: u.trunk, mergedFrom: u.new})
}

// commitByAPI makes the same commit here, since the server's cannot be fetched if it is refused.
func (g *game) commitByAPI(ref, credential string) (update, string, string) {
	parent, message := cmp.Or(g.tips[ref], pick(g, g.commits)), g.message()
	path, text := pick(g, []string{"ci/build", "src/api", "src/api", "docs/api"}), pick(g, []string{g.line(), g.line(), g.line(), g.large(), g.secret()})
	g.git.Run("checkout", "--quiet", "--force", "--detach", parent)
	g.git.Write(path, []byte(text))
	g.git.Run("add", "--all")
	u := update{ref: ref, old: g.tips[ref], new: g.git.Run("commit-tree", "-p", parent, "-m", message, g.git.Run("write-tree"))}
	return u, credential, g.call(g.node(), credential, http.MethodPost, "/commits", map[string]any{
		"ref": ref, "parent": parent, "message": message, "files": []any{map[string]string{"path": path, "text": text}},
	})
}

func (g *game) set(ref, credential string) (update, string, string) {
	u := update{ref: ref, old: g.tips[ref], new: pick(g, g.commits)}
	return u, credential, g.coppice(credential, append([]string{"ref", "set", g.repo, ref, u.new}, strings.Fields(u.old)...)...)
}

func (g *game) restore(ref, credential string) (update, string, string) {
	u := update{ref: ref, old: g.tips[ref], new: pick(g, append([]string{g.tips[trunk]}, g.had[ref]...))}
	return u, credential, g.coppice(credential, "ref", "restore", g.repo, ref, u.new)
}

// offer gives the source the server's branches, but for one that has moved on.
func (g *game) offer(ref string, agree func()) update {
	tips := maps.Clone(g.tips)
	publish := func() {
		args := []string{"push", "--quiet", "--force", g.source.Dir}
		for name, id := range tips {
			args = append(args, id+":"+name)
		}
		for name := range strings.FieldsSeq(g.source.Run("for-each-ref", "--format=%(refname)")) {
			if tips[name] == "" {
				args = append(args, ":"+name)
			}
		}
		g.git.Run(args...)
	}
	publish()
	agree()
	tips[ref] = g.invent(ref)
	publish()
	return update{ref: ref, old: g.tips[ref], new: tips[ref]}
}

func (g *game) importRef(ref, _ string) (update, string, string) {
	return g.offer(ref, func() {}), "admin", g.coppice("admin", "import", g.repo, g.source.Dir)
}

func (g *game) mirror(ref, _ string) (update, string, string) {
	once := func() string { return g.coppice("admin", "mirror", g.repo, "file://"+g.source.Dir, "--once") }
	return g.offer(ref, func() { once() }), "admin", once()
}
