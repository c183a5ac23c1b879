package clients

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
)

// conversation is what a client says after the advertisement.
//
// Its packets are parted by "|". Each gets a newline, unless it ends with "$". "0000" and "0001" stand for themselves,
// "<REV>" for an id, and "PACK REVS" for a pack of some revisions.
type conversation struct {
	name, request string
	// only is "http" or "ssh", if the other has no such conversation.
	only string
	// differs, if set, is Coppice's answer where that is unlike Git's on purpose. Its packets are parted by "|".
	differs string
}

const (
	unknown = "1111111111111111111111111111111111111111"
	zero    = "0000000000000000000000000000000000000000"
)

var fetchesV0 = []conversation{
	{name: "nothing wanted", request: "0000"},
	{name: "no capabilities", request: "want <main>|0000|done"},
	{name: "no newlines", request: "want <main> side-band-64k$|0000|have <main~1>$|done$"},
	{name: "a space after the capabilities", request: "want <main> side-band-64k ofs-delta |0000|done"},
	{name: "a small sideband", request: "want <main> side-band|0000|done"},
	{name: "both sidebands", request: "want <main> side-band side-band-64k|0000|done"},
	{name: "unknown capabilities", request: "want <main> side-band-64k agent=x session-id=1 object-format=sha1 novel|0000|done"},
	{name: "capabilities on a later want", request: "want <main>|want <topic> side-band-64k multi_ack_detailed|0000|have <main~3>|done"},
	{name: "capabilities on every want", request: "want <main> side-band-64k|want <topic> side-band-64k|0000|done"},
	{name: "capabilities after a NUL", request: "want <main>\x00side-band-64k|0000|done"},
	{name: "an id in capitals", request: "want <MAIN> side-band-64k|0000|done"},
	{name: "a want twice", request: "want <main> side-band-64k|want <main>|0000|done"},
	{name: "a want of a tag", request: "want <v1> side-band-64k|0000|done"},
	{name: "a want of a file", request: "want <main:file> side-band-64k|0000|done"},
	{name: "a want that is unknown", request: "want " + unknown + " side-band-64k|0000|done"},
	{name: "include-tag", request: "want <main> side-band-64k include-tag|0000|done"},
	{name: "a have of the want", request: "want <main> side-band-64k multi_ack_detailed|0000|have <main>|done"},
	{name: "a have of a tag", request: "want <main> side-band-64k multi_ack_detailed|0000|have <v1>|done"},
	{name: "a have of zero", request: "want <main> side-band-64k multi_ack_detailed|0000|have " + zero + "|done"},
	{name: "one ack, done", request: "want <main> side-band-64k|0000|have " + unknown + "|have <main~1>|have <topic>|done"},
	{name: "one ack, a round", only: "http", request: "want <main> side-band-64k|0000|have <main~1>|0000"},
	{name: "one ack, rounds", only: "ssh", request: "want <main> side-band-64k|0000|have " + unknown + "|0000|have <main~1>|0000|done"},
	{name: "multi_ack, done", request: "want <main> side-band-64k multi_ack|0000|have <main~2>|have <main~1>|done"},
	{name: "multi_ack, a round", only: "http", request: "want <main> side-band-64k multi_ack|0000|have <main~1>|0000"},
	// Git claims a commit that it lacks, to end the search sooner.
	{
		name: "multi_ack, past enough", only: "http", request: "want <main> side-band-64k multi_ack|0000|have <main~1>|have " + unknown + "|0000",
		differs: "ACK <main~1> continue|NAK",
	},
	{name: "detailed, done", request: "want <main> side-band-64k multi_ack_detailed|0000|have <main~2>|have <main~1>|done"},
	// A client knows that the ancestors of a common commit are common.
	{
		name: "a have that an earlier one reaches", request: "want <main> multi_ack_detailed|0000|have <main~1>|have <main~2>|done",
		differs: "ACK <main~1> common|ACK <main~1>|PACK main ^main~1",
	},
	{name: "detailed, a round", only: "http", request: "want <main> side-band-64k multi_ack_detailed|0000|have <main~1>|0000"},
	{name: "detailed, nothing common", only: "http", request: "want <main> side-band-64k multi_ack_detailed|0000|have " + unknown + "|0000"},
	{name: "detailed, an empty round", only: "http", request: "want <main> side-band-64k multi_ack_detailed|0000|0000"},
	{name: "detailed, rounds", only: "ssh", request: "want <main> side-band-64k multi_ack_detailed|0000|have " + unknown + "|0000|have <main~1>|0000|done"},
	// Ready may be said in any round.
	{
		name: "detailed, an empty round after ready", only: "ssh", request: "want <main> multi_ack_detailed|0000|have <main~1>|0000|0000|done",
		differs: "ACK <main~1> common|ACK <main~1> ready|NAK|ACK <main~1> ready|NAK|ACK <main~1>|PACK main ^main~1",
	},
	{name: "no-done", only: "http", request: "want <main> side-band-64k multi_ack_detailed no-done|0000|have <main~1>|0000"},
	{name: "no-done, and done", only: "http", request: "want <main> side-band-64k multi_ack_detailed no-done|0000|have <main~1>|done"},
	{name: "done after a flush", only: "http", request: "want <main> side-band-64k multi_ack_detailed|0000|have <main~1>|0000|done"},
	{name: "a flush after done", request: "want <main> side-band-64k|0000|done|0000"},
	{name: "wants alone", only: "http", request: "want <main> side-band-64k|0000"},
	{name: "a boundary alone", only: "http", request: "want <main> side-band-64k|deepen 2|0000"},
	{name: "a depth", request: "want <main> side-band-64k|deepen 2|0000|done"},
	{name: "a depth before the wants", request: "deepen 2|want <main> side-band-64k|0000|done"},
	{name: "a depth twice", request: "want <main> side-band-64k|deepen 3|deepen 1|0000|done"},
	{name: "a depth of zero", request: "want <main> side-band-64k|deepen 0|0000|done"},
	{name: "a depth of all history", request: "want <main> side-band-64k|deepen 6|0000|done"},
	{name: "a depth past all history", request: "want <main> side-band-64k|deepen 60|0000|done"},
	{name: "a depth of a tag", request: "want <v1> side-band-64k|deepen 1|0000|done"},
	{name: "deeper", request: "want <main> side-band-64k|shallow <main>|deepen 3|0000|have <main>|done"},
	{name: "as deep", request: "want <main> side-band-64k|shallow <main>|deepen 1|0000|have <main>|done"},
	{name: "relative", request: "want <main> side-band-64k deepen-relative|shallow <main~1>|deepen 1|0000|have <main>|done"},
	{name: "relative to nothing", request: "want <main> side-band-64k deepen-relative|deepen 1|0000|done"},
	{name: "unshallow a whole clone", request: "want <main> side-band-64k|deepen 2147483647|0000|done"},
	{name: "shallow, with no depth", request: "want <main> side-band-64k multi_ack_detailed|shallow <main~2>|0000|have <main~2>|done"},
	{name: "shallow at what is unknown", request: "want <main> side-band-64k|shallow " + unknown + "|deepen 1|0000|done"},
	{name: "since", request: "want <main> side-band-64k|deepen-since 1700000004|0000|done"},
	{name: "since the future", request: "want <main> side-band-64k|deepen-since 1800000000|0000|done"},
	{name: "not", request: "want <main> side-band-64k|deepen-not v1|0000|done"},
	{name: "not what is absent", request: "want <main> side-band-64k|deepen-not absent|0000|done"},
	{name: "a filter", request: "want <main> side-band-64k filter|filter blob:none|0000|done"},
}

const fetchV2 = "command=fetch|0001|"

var fetchesV2 = []conversation{
	{name: "no command", request: "0000"},
	{name: "an unknown command", request: "command=novel|0000"},
	{name: "ls-refs with no delimiter", request: "command=ls-refs|0000"},
	{name: "ls-refs with no newlines", request: "command=ls-refs$|agent=x$|0001|peel$|symrefs$|0000"},
	{name: "ls-refs after its capabilities", request: "agent=x|object-format=sha1|server-option=x|command=ls-refs|0001|0000"},
	{name: "ls-refs with everything", request: "command=ls-refs|0001|peel|symrefs|unborn|0000"},
	{name: "ls-refs of prefixes", request: "command=ls-refs|0001|ref-prefix refs/tags/|ref-prefix HEAD|ref-prefix refs/heads/t|ref-prefix refs/tags/v|0000"},
	{name: "ls-refs of short prefixes", request: "command=ls-refs|0001|ref-prefix H|ref-prefix r|0000"},
	{name: "ls-refs of an empty prefix", request: "command=ls-refs|0001|ref-prefix |0000"},
	{name: "ls-refs of nothing", request: "command=ls-refs|0001|ref-prefix absent|0000"},
	{name: "two commands", only: "ssh", request: "command=ls-refs|0000|" + fetchV2 + "want <main>|done|0000|command=ls-refs|0000|0000"},
	{name: "no wants", request: fetchV2 + "0000"},
	{name: "a clone", request: fetchV2 + "want <main>|ofs-delta|thin-pack|no-progress|include-tag|done|0000"},
	{name: "a clone with no done", request: fetchV2 + "want <main>|0000"},
	{name: "capabilities on a want", request: fetchV2 + "want <main> side-band-64k ofs-delta|done|0000"},
	{name: "a space after a want", request: fetchV2 + "want <main> |have <main~1> |done|0000"},
	{name: "done first", request: fetchV2 + "done|have <main~1>|want <main>|0000"},
	{name: "ready", request: fetchV2 + "want <main>|have " + unknown + "|have <main~1>|0000"},
	// A client that offers less than a full round has no more, and is spared a request.
	{
		name: "nothing common", request: fetchV2 + "want <main>|have " + unknown + "|0000",
		differs: "acknowledgments|ready|0001|packfile|BAND|PACK main|0000",
	},
	{name: "a have twice", request: fetchV2 + "want <main>|have <main~1>|have <main~1>|0000"},
	{name: "wait-for-done", request: fetchV2 + "wait-for-done|have <main~1>|0000"},
	{name: "wait-for-done, with a want", request: fetchV2 + "wait-for-done|want <main>|have <main~1>|0000"},
	{name: "a want that is unknown", request: fetchV2 + "want " + unknown + "|done|0000"},
	{name: "a depth", request: fetchV2 + "want <main>|deepen 2|done|0000"},
	{name: "deeper", request: fetchV2 + "want <main>|shallow <main>|deepen 3|have <main>|0000"},
	{name: "relative", request: fetchV2 + "want <main>|shallow <main~1>|deepen 1|deepen-relative|have <main>|done|0000"},
	{name: "shallow, with no depth", request: fetchV2 + "want <main>|shallow <main~2>|have <main~2>|done|0000"},
	// An empty section means nothing.
	{
		name: "shallow at what is unknown", request: fetchV2 + "want <main>|shallow " + unknown + "|done|0000",
		differs: "shallow-info|0001|packfile|BAND|PACK main|0000",
	},
	{name: "since and not", request: fetchV2 + "want <main>|deepen-since 1700000002|deepen-not v1|done|0000"},
	{name: "a filter", request: fetchV2 + "want <main>|filter tree:0|done|0000"},
	{name: "a filter with a unit", request: fetchV2 + "want <main>|filter blob:limit=1k|done|0000"},
	{name: "a filter by type", request: fetchV2 + "want <main>|filter object:type=commit|done|0000"},
	{name: "an unknown argument", request: fetchV2 + "want <main>|novel|done|0000"},
}

const (
	create = zero + " <next> refs/heads/"
	status = "\x00report-status side-band-64k"
	pack   = "|0000|PACK next ^main"
)

// Each of these finds the refs as the last left them.
var pushes = []conversation{
	{name: "nothing", request: "0000"},
	{name: "no capabilities", request: create + "a" + pack},
	{name: "no sideband", request: create + "b\x00report-status" + pack},
	{name: "no report", request: create + "c\x00side-band-64k" + pack},
	{name: "no newline", request: create + "d" + status + "$" + pack},
	{name: "spaces", request: create + "e\x00 report-status-v2 side-band-64k quiet agent=x $" + pack},
	{name: "capabilities on a later line", request: create + "g|" + create + "h" + status + pack},
	{name: "capabilities on every line", request: create + "i" + status + "|" + create + "j" + status + pack},
	{name: "an empty pack", request: zero + " <main~1> refs/heads/k" + status + "|0000|PACK main ^main"},
	// Both refuse.
	{
		name: "no pack", only: "http", request: zero + " <main~1> refs/heads/l" + status + "|0000",
		differs: "BAND|unpack ok|ng refs/heads/l|0000|0000",
	},
	{name: "a pack that is not needed", request: zero + " <main~1> refs/heads/m" + status + "|0000|PACK main"},
	{name: "a pack that is short", request: zero + " <last> refs/heads/n" + status + "|0000|PACK main ^main"},
	{name: "an update", request: "<main~1> <main> refs/heads/k" + status + "|0000|PACK main ^main"},
	{name: "an update that changes nothing", request: "<main> <main> refs/heads/k" + status + "|0000|PACK main ^main"},
	{name: "a stale update", request: "<main~2> <next> refs/heads/k" + status + pack},
	{name: "a deletion", request: "<next> " + zero + " refs/heads/a" + status + "|0000"},
	{name: "a deletion with a pack", request: "<next> " + zero + " refs/heads/b" + status + "|0000|PACK main ^main"},
	{name: "a deletion of what is absent", request: zero + " " + zero + " refs/heads/absent" + status + "|0000"},
	// A request may be sent twice.
	{
		name: "a deletion from an id, of what is absent", request: "<main> " + zero + " refs/heads/absent" + status + "|0000",
		differs: "BAND|unpack ok|ok refs/heads/absent|0000|0000",
	},
	{name: "a deletion and a creation", request: "<next> " + zero + " refs/heads/d" + status + "|" + create + "o" + pack},
	{name: "a bad name beside a good one", request: zero + " <next> HEAD" + status + "|" + create + "p" + pack},
	{name: "a branch at a file", request: zero + " <main:file> refs/heads/q" + status + "|0000|PACK main ^main"},
	{name: "shallow", request: "shallow <main>|" + create + "r" + status + pack},
	{name: "options", request: create + "s" + status + " push-options|0000|ci.skip" + pack},
	{name: "no options", request: create + "t" + status + " push-options|0000" + pack},
	{name: "atomic", request: create + "u" + status + " atomic" + pack},
	{name: "an end after the pack", request: create + "v" + status + pack + "|0000"},
	// Git deletes such a ref, whatever it holds.
	{
		name: "a deletion from zero", request: zero + " " + zero + " refs/heads/c" + status + "|0000",
		differs: "BAND|unpack ok|ng refs/heads/c|0000|0000",
	},
}

// The two servers must answer the same requests with the same packets.
func TestAnswersMatchGitsOwnServerPacketByPacket(t *testing.T) {
	t.Parallel()
	s := startServers(t)
	for _, scheme := range schemes {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			remotes := s.create(t, "packets-"+scheme, scheme, "--object-format=sha1") // Git's own has one from the start.
			w := &wire{t: t, servers: s, remotes: remotes, author: gittest.New(t), ids: map[string]string{}}
			w.advertisements()
			w.compare("git-upload-pack", "version=2", conversation{name: "an unborn HEAD", request: "command=ls-refs|0001|symrefs|unborn|0000"})
			w.fill()
			w.advertisements()
			w.paths()
			for _, c := range fetchesV0 {
				w.compare("git-upload-pack", "", c)
			}
			for _, c := range fetchesV2 {
				w.compare("git-upload-pack", "version=2", c)
			}
			for _, c := range pushes {
				w.compare("git-receive-pack", "", c)
			}
		})
	}
}

// wire talks to both servers with no library between.
type wire struct {
	*servers
	t       *testing.T
	remotes [2]*remote
	author  *gittest.Repo
	// ids has those of the revisions that requests have named.
	ids map[string]string
}

// fill pushes main, topic and two tags. The author has two more commits, next and last.
func (w *wire) fill() {
	var stream bytes.Buffer
	for i, branch := range strings.Fields("main main main main main main topic next last") {
		fmt.Fprintf(&stream, "commit refs/heads/%s\nmark :%d\ncommitter A <a@example.com> %d +0000\ndata 0\n", branch, i+1, 1700000000+i)
		if parent := map[string]int{"topic": 3, "next": 6, "last": 8}[branch]; parent > 0 {
			fmt.Fprintf(&stream, "from :%d\n", parent)
		}
		fmt.Fprintf(&stream, "M 644 inline file\ndata 2\n%d\n", i)
	}
	w.author.Pipe(stream.Bytes(), "fast-import", "--quiet")
	w.author.Run("tag", "--message=A release", "v1", "main~3")
	w.ids["<MAIN>"] = strings.ToUpper(w.author.Run("rev-parse", "main"))
	w.author.Run("tag", "light", "main~4")
	for _, r := range w.remotes {
		w.author.Run("push", "--quiet", r.direct, "main", "topic", "--tags")
	}
}

var revision = regexp.MustCompile(`<[^>]+>`)

func (w *wire) encode(request string) (body []byte) {
	for packet := range strings.SplitSeq(request, "|") {
		packet = revision.ReplaceAllStringFunc(packet, func(rev string) string {
			if w.ids[rev] == "" {
				w.ids[rev] = w.author.Run("rev-parse", strings.Trim(rev, "<>"))
			}
			return w.ids[rev]
		})
		if revs, ok := strings.CutPrefix(packet, "PACK "); ok {
			body = append(body, w.author.Pipe([]byte(strings.ReplaceAll(revs, " ", "\n")+"\n"), "pack-objects", "--revs", "--stdout")...)
		} else if packet == "0000" || packet == "0001" {
			body = append(body, packet...)
		} else {
			packet = strings.TrimSuffix(packet+"\n", "$\n")
			body = fmt.Appendf(body, "%04x%s", len(packet)+4, packet)
		}
	}
	return body
}

// answer is what a server said, with no text that is meant for people.
type answer struct {
	packets []string
	// status is HTTP's, with the type of the content. failed says that the server ended with an error.
	status string
	failed bool
}

// ask returns the advertisement if there is no body, and otherwise what follows it.
func (w *wire) ask(r *remote, path, service, version string, body []byte) (a answer) {
	ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Minute)
	defer cancel()
	if r.scheme == "ssh" {
		cmd := exec.CommandContext(ctx, "ssh", "-F", w.home+"/.ssh/config", "-o", "SetEnv=GIT_PROTOCOL="+version,
			"ssh://client@"+r.address, service+" '"+path+"'")
		cmd.Stdin = strings.NewReader(cmp.Or(string(body), "0000"))
		text, err := cmd.Output()
		a = answer{packets: w.decode(text), failed: err != nil}
		if body != nil {
			a.packets = a.packets[slices.Index(a.packets, "0000")+1:]
		}
		return a
	}
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.address+path+"/info/refs?service="+service, nil))
	if body != nil {
		request = must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.address+path+"/"+service, bytes.NewReader(body)))
		request.Header.Set("Content-Type", "application/x-"+service+"-request")
	}
	request.SetBasicAuth("client", r.token)
	request.Header.Set("Git-Protocol", version)
	request.Close = true
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return answer{packets: w.decode(must(io.ReadAll(response.Body))), status: response.Status + " " + response.Header.Get("Content-Type")}
}

var reason = regexp.MustCompile(`^(ng \S+) .*`)

// decode lists an answer's packets. It drops progress and the words of errors, and joins what a sideband carries.
func (w *wire) decode(text []byte) (packets []string) {
	var data []byte
	endData := func() {
		if len(data) > 0 {
			packets, data = slices.Concat(packets, []string{"BAND\n"}, w.decode(data)), nil
		}
	}
	for len(text) > 0 {
		size, err := strconv.ParseUint(string(text[:min(4, len(text))]), 16, 16)
		if err != nil || int(size) > len(text) {
			return append(packets, w.describePack(text))
		}
		packet := text[:max(4, size)]
		text = text[len(packet):]
		switch {
		case size <= 4:
			endData()
			packets = append(packets, string(packet))
		case packet[4] == 1:
			data = append(data, packet[5:]...)
		case packet[4] == 2, bytes.HasPrefix(packet[4:], []byte("ERR ")): // Git's server often just hangs up.
		default:
			packets = append(packets, reason.ReplaceAllString(string(packet[4:]), "$1"))
		}
	}
	endData()
	return packets
}

// describePack lists the ids in a pack.
func (w *wire) describePack(pack []byte) string {
	scratch := gittest.New(w.t)
	if _, err := scratch.Try(pack, "index-pack", "--stdin"); err != nil {
		return fmt.Sprintf("not a pack: %.100q", pack)
	}
	return fmt.Sprintf("PACK %.7s", strings.Fields(scratch.Run("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")))
}

func (w *wire) expectAlike(what string, ours, theirs answer) {
	if !reflect.DeepEqual(ours, theirs) {
		w.t.Errorf("%s\nCoppice: %#v\nGit:     %#v", what, ours, theirs)
	}
}

func (w *wire) compare(service, version string, c conversation) {
	if c.only != "" && c.only != w.remotes[0].scheme {
		return
	}
	body, what := w.encode(c.request), fmt.Sprintf("%s %s: %s", service, version, c.name)
	ours := w.ask(w.remotes[0], w.remotes[0].path(), service, version, body)
	theirs := w.ask(w.remotes[1], w.remotes[1].path(), service, version, body)
	if c.differs != "" {
		theirs.packets = nil
		for packet := range strings.SplitSeq(c.differs, "|") {
			theirs.packets = append(theirs.packets, w.decode(w.encode(packet))...)
		}
	} else if service == "git-receive-pack" {
		ours.packets = append(ours.packets, w.author.Run("ls-remote", w.remotes[0].direct))
		theirs.packets = append(theirs.packets, w.author.Run("ls-remote", w.remotes[1].direct))
	}
	w.expectAlike(what, ours, theirs)
}

// ownLine matches what only one server's advertisement has. A server may answer version 1 with version 0.
var ownLine = regexp.MustCompile(`^(agent=|version 1|\w+ \.have)`)

// advertisement returns one with its capabilities sorted, and in a packet of their own.
func (w *wire) advertisement(r *remote, path, service, version string) answer {
	a := w.ask(r, path, service, version, nil)
	var capabilities []string
	for i, packet := range a.packets {
		if ref, list, found := strings.Cut(packet, "\x00"); found {
			a.packets[i], capabilities = ref+list[len(list)-1:], strings.Fields(list)
		}
		a.packets[i] = strings.Replace(a.packets[i], " packfile-uris", "", 1)
	}
	isEmpty := slices.Contains(a.packets, zero+" capabilities^{}\n")
	capabilities = slices.DeleteFunc(capabilities, func(c string) bool {
		return ownLine.MatchString(c) || isEmpty && strings.HasPrefix(c, "symref=") // Coppice names an unborn trunk.
	})
	slices.Sort(capabilities)
	a.packets = append(slices.DeleteFunc(a.packets, ownLine.MatchString), strings.Join(capabilities, " "))
	return a
}

func (w *wire) advertisements() {
	for service, versions := range map[string][]string{
		"git-upload-pack":  {"", "version=1", "version=2", "novel:version=2"},
		"git-receive-pack": {"", "version=1"},
	} {
		for _, version := range versions {
			ours := w.advertisement(w.remotes[0], w.remotes[0].path(), service, version)
			w.expectAlike(service+" "+version, ours, w.advertisement(w.remotes[1], w.remotes[1].path(), service, version))
		}
	}
}

// paths tries the other spellings of a repository that Git's server takes.
func (w *wire) paths() {
	formats := map[string][]string{"http": {"/%s"}, "ssh": {"/%s", "%s", "%s.git", "/%s.git/", "/%s/"}}
	ours, theirs := w.remotes[0], w.remotes[1]
	for _, format := range formats[ours.scheme] {
		path := fmt.Sprintf(format, ours.repo)
		w.expectAlike(path, w.advertisement(ours, path, "git-upload-pack", ""), w.advertisement(theirs, path, "git-upload-pack", ""))
	}
}
