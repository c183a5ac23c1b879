package mergequeue

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

func TestEveryChangeIdThatGitShowsIsAName(t *testing.T) {
	s, stock, random := newCheckedSite(t), gittest.New(t), rand.New(rand.NewPCG(1, 2))
	bodies := []string{"", "\nA body.\n", "\n---\n", "\nChange-Id: Iquoted\n\nIt was wrong.\n"}
	blocks := []string{"", "\nChange-Id: I1\n", "\nChange-Id: I1\n# A comment\nchange-id : I2\nAcked-by: b\n"}
	tails := []string{"\n", "# Conflicts:\n#\ta\n", "\n# Conflicts:\n#\ta\n", "\nConflicts:\n\ta\n", scissors + "\n\nChange-Id: Icut\n"}
	messages := map[object.ID]string{}
	var ids []object.ID
	for range 200 {
		message := "Subject\n" + bodies[random.IntN(len(bodies))] + blocks[random.IntN(len(blocks))]
		for _, i := range slices.Sorted(slices.Values(random.Perm(len(tails))[:random.IntN(3)])) {
			message += tails[i]
		}
		id := s.saying(strings.TrimSuffix(message, "\n"), files{"a": "b"}, s.first)
		if messages[id] == "" {
			messages[id], ids = message, append(ids, id)
		}
	}
	stock.Pipe(s.git.PackOf(s.git.Reachable(ids...)...), "index-pack", "--stdin")
	args := []string{"log", "--no-walk", "--format=%H %(trailers:key=Change-Id,valueonly,separator=%x20)"}
	for _, id := range ids {
		args = append(args, id.String())
	}
	shown := strings.Split(strings.TrimSpace(string(stock.Pipe(nil, args...))), "\n")
	for _, line := range shown {
		fields := strings.Fields(line)
		id, _ := object.ParseID(fields[0])
		if got := (commit{message: messages[id]}).names(); !slices.Equal(got, fields[1:]) {
			t.Errorf("%q is named %q, and by Git %q", messages[id], got, fields[1:])
		}
	}
	if len(shown) != len(ids) {
		t.Errorf("Git has shown %d commits of %d", len(shown), len(ids))
	}
}
