package mergequeue

import (
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// fields is the schema of a change, whose repository travels as its name and id.
func (c *change) fields(m *message.Codec) {
	message.Text(m, 1, &c.repo.Name)
	message.Text(m, 2, &c.ref)
	message.Text(m, 3, &c.pusher)
	message.Text(m, 4, &c.user)
	message.Int(m, 5, &c.style)
	message.Text(m, 6, &c.caller.Credential)
	message.Text(m, 7, &c.caller.User)
	message.Bool(m, 8, &c.large)
	message.Int(m, 9, &c.revision)
	message.ID(m, 10, &c.tip)
	message.IDs(m, 11, &c.commits)
	message.Bytes(m, 12, &c.pack)
	message.Int(m, 13, &c.issued)
	message.Bool(m, 14, &c.limited)
	message.Int(m, 15, &c.repo.ID)
	message.Text(m, 16, &c.minted)
	message.ID(m, 17, &c.onto)
	message.Text(m, 18, &c.options)
	message.Text(m, 19, &c.signer.Issuer)
	message.Text(m, 20, &c.signer.Thumbprint)
	message.Int(m, 21, &c.expires)
	message.Fixed(m, 22, c.line[:])
	message.Int(m, 23, &c.nextPurge)
	message.IDs(m, 24, &c.clean)
	message.Text(m, 30, &c.passed)
}

func (c *change) encode() []byte {
	return message.Append(make([]byte, 0, len(c.pack)+512), c.fields)
}

func decodeChange(request []byte, state *cluster.State) (*change, error) {
	var sent cluster.Repo
	c := &change{repo: &sent}
	if err := message.Decode(request, c.fields); err != nil {
		return nil, err
	}
	// The name may have been given to another repository, and either node may be behind.
	c.repo = state.Repos.Get(sent.Name)
	if c.repo == nil || sent.ID != c.repo.ID {
		return nil, fmt.Errorf("this node has not heard of the repository %q, or knows another of that name", sent.Name)
	}
	if c.style > Squash {
		return nil, fmt.Errorf("this node is too old to land in style %d", c.style)
	}
	return c, nil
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

// outcome is how a change ended, as one node tells another. Any value not listed here is unknown too (I3).
type outcome uint64

const (
	outcomeUnknown outcome = iota
	outcomeLanded
	outcomeRefused
	outcomeFailed
)

// landReply is a push.Result.
type landReply struct {
	old, new object.ID
	outcome  outcome
	reason   push.Reason
	text     string
}

func (r *landReply) fields(c *message.Codec) {
	message.ID(c, 1, &r.old)
	message.ID(c, 2, &r.new)
	message.Int(c, 3, &r.outcome)
	message.Text(c, 4, &r.reason)
	message.Text(c, 5, &r.text)
}

func encodeResult(result push.Result) []byte {
	reply := landReply{old: result.Old, new: result.New, reason: push.ReasonOf(result.Err)}
	switch {
	case result.Err == nil:
		reply.outcome = outcomeLanded
	case reply.reason != "":
		reply.outcome, reply.text = outcomeRefused, result.Err.Error()
	case !inDoubt(result.Err):
		reply.outcome, reply.text = outcomeFailed, result.Err.Error()
	}
	return message.Encode(reply.fields)
}

func decodeResult(body []byte) push.Result {
	var reply landReply
	if message.Decode(body, reply.fields) != nil {
		return push.Result{Err: refstore.ErrUnknown}
	}
	result := push.Result{Old: reply.old, New: reply.new}
	switch reply.outcome {
	case outcomeLanded:
	case outcomeRefused:
		result.Err = &push.Refusal{Reason: reply.reason, Message: reply.text}
	case outcomeFailed:
		result.Err = errors.New(reply.text)
	default:
		result.Err = refstore.ErrUnknown
	}
	return result
}
