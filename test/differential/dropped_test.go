package differential

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

// storedObjects lists all that Coppice's twin of a clone owns, reachable or not.
func (g *game) storedObjects(clone string) set {
	return setOf(g.ask(g.coppice, clone, "cat-file", "--batch-all-objects", "--unordered", "--batch-check=%(objectname)"))
}

// checkDelivered fails if a fetch brought an object that no ref has reached since the last reclaim.
func (g *game) checkDelivered(clone string, owned set) {
	for _, id := range g.storedObjects(clone).without(owned) {
		if !g.reached[id] && !g.dropped[id] {
			g.failf("Coppice sent %s %s, which no ref reaches", g.ask(g.coppice, clone, "cat-file", "-t", id), id)
		}
	}
}

// awaitReclaim waits until every dropped object is refused by id. That should take two grace periods, but the
// test asserts no speed. From then on, no fetch may bring any of them.
func (g *game) awaitReclaim() {
	deadline := time.Now().Add(timeout)
	for id := range g.dropped {
		for g.serves(id) {
			if time.Now().After(deadline) {
				g.failf("Coppice still gives out %s %s, which no ref has reached for %v",
					g.ask(g.stock, stockRepo, "cat-file", "-t", id), id, timeout)
			}
			time.Sleep(grace / 10)
		}
		g.tally.add("dropped objects refused by id")
	}
	clear(g.dropped)
}

// probe asks by id for some objects that refs reach, as a partial clone might.
func (g *game) probe(seed uint64) {
	ids, random := g.reached.without(nil), rand.New(rand.NewPCG(seed, 0))
	for range min(len(ids), 16) {
		if id := ids[random.IntN(len(ids))]; !g.serves(id) {
			g.failf("Coppice refuses %s %s, which a ref reaches", g.ask(g.stock, stockRepo, "cat-file", "-t", id), id)
		}
		g.tally.add("reachable objects fetched by id")
	}
}

// serves asks Coppice for one object. Any answer but a pack or "not our ref" fails the game.
func (g *game) serves(id string) bool {
	packet := func(text string) string { return fmt.Sprintf("%04x%s\n", len(text)+5, text) }
	body := packet("command=fetch") + packet("object-format="+g.format.String()) + "0001" + packet("want "+id) + packet("filter blob:none") + packet("done") + "0000"
	request, err := http.NewRequest(http.MethodPost, g.coppice.url("prober")+"/git-upload-pack", strings.NewReader(body))
	if err != nil {
		g.t.Fatal(err)
	}
	request.Header.Set("Git-Protocol", "version=2")
	request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
	response, err := g.coppice.proxy.Client().Do(request)
	if err != nil {
		g.failf("asking for %s: %v", id, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	served := bytes.Contains(answer, []byte("\x01PACK"))
	if err != nil || !served && !bytes.Contains(answer, []byte("not our ref")) {
		g.failf("asking for %s: %v, %.300q", id, err, answer)
	}
	return served
}
