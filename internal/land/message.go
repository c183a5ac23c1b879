package land

import (
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/push"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/wire"
)

func (c *change) encode() []byte {
	w := make(wire.Writer, 0, len(c.pack)+256)
	for _, text := range []string{c.repo.Name, c.ref, c.pusher, c.user} {
		w.Text(text)
	}
	w.Byte(byte(c.style))
	w.Text(c.caller.Credential)
	w.Text(c.caller.User)
	w.Bool(c.large)
	w.Int(c.revision)
	w.Fixed(c.tip[:])
	w.Len(len(c.commits))
	for _, id := range c.commits {
		w.Fixed(id[:])
	}
	w.Fixed(c.pack)
	return w
}

func decodeChange(message []byte, state *cluster.State) (*change, error) {
	r := wire.NewReader(message)
	repo := r.Text()
	c := &change{repo: state.Repos[repo], ref: r.Text(), pusher: r.Text(), user: r.Text(), style: Style(r.Byte())}
	if c.repo == nil {
		return nil, fmt.Errorf("this node has not heard of the repository %q", repo)
	}
	c.caller.Credential, c.caller.User, c.large, c.revision = r.Text(), r.Text(), r.Bool(), r.Int()
	r.Fixed(c.tip[:])
	c.commits = make([]object.ID, r.Len())
	for i := range c.commits {
		r.Fixed(c.commits[i][:])
	}
	c.pack = r.Rest()
	return c, r.Err()
}

// How a change ended, besides the reasons for a refusal.
const (
	endedLanded  = "landed"
	endedFailed  = "failed"
	endedUnknown = "unknown"
)

func ending(err error) string {
	switch refusal, refused := errors.AsType[*push.Refusal](err); {
	case err == nil:
		return endedLanded
	case refused:
		return string(refusal.Reason)
	case errors.Is(err, refstore.ErrUnknown):
		return endedUnknown
	}
	return endedFailed
}

func encodeResult(result push.Result) []byte {
	var w wire.Writer
	w.Fixed(result.Old[:])
	w.Fixed(result.New[:])
	w.Text(ending(result.Err))
	if result.Err != nil {
		w.Fixed([]byte(result.Err.Error()))
	}
	return w
}

func decodeResult(reply []byte) (result push.Result) {
	r := wire.NewReader(reply)
	r.Fixed(result.Old[:])
	r.Fixed(result.New[:])
	switch ended, message := r.Text(), string(r.Rest()); {
	case r.Err() != nil, ended == endedUnknown:
		result.Err = refstore.ErrUnknown
	case ended == endedFailed:
		result.Err = errors.New(message)
	case ended != endedLanded:
		result.Err = &push.Refusal{Reason: push.Reason(ended), Message: message}
	}
	return result
}
