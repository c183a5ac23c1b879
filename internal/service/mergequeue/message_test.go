package mergequeue

import (
	"errors"
	"reflect"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestAResultThatThisNodeCannotReadIsUnknown(t *testing.T) {
	newer := landReply{outcome: outcomeFailed + 1, reason: "postponed"}
	for _, body := range [][]byte{nil, {0xff}, message.Encode(newer.fields)} {
		if err := decodeResult(body).Err; !errors.Is(err, refstore.ErrUnknown) || push.ReasonOf(err) != "" {
			t.Errorf("%q gave %v", body, err)
		}
	}
}

func TestAChangeArrivesWholeUnlessItsStyleIsNewer(t *testing.T) {
	repo := &cluster.Repo{Name: "demo"}
	state := &cluster.State{Repos: cluster.ReposOf(repo)}
	sent := &change{repo: repo, ref: "r", style: Squash, large: true, commits: []object.ID{{1}, {}}, pack: []byte("p")}
	if got, err := decodeChange(sent.encode(), state); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
	sent.style++
	if _, err := decodeChange(sent.encode(), state); err == nil {
		t.Error("an unknown style was accepted")
	}
}
