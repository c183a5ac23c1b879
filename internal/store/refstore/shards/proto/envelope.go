package proto

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
)

// Header is what a member says of itself in every reply.
type Header struct {
	Leads bool
	// Epoch is the shard's highest watermark.
	Epoch cluster.Epoch
	// Policy is its highest policy watermark.
	Policy int64
	// Reached is a place that the shard has reached.
	Reached Place
	// Committed is an entry of its log.
	Committed Entry
	// Claim, if made, must be confirmed before the reply is believed.
	Claim LeaderClaim
}

func (h *Header) fields(c *message.Codec) {
	message.Bool(c, 1, &h.Leads)
	message.Int(c, 2, &h.Epoch)
	message.Int(c, 3, &h.Policy)
	message.Embed(c, 4, h.Reached.fields)
	message.Embed(c, 5, h.Claim.fields)
	message.Int(c, 6, &h.Committed.Term)
	message.Int(c, 7, &h.Committed.Index)
}

// Entry names an entry of a shard's log.
type Entry struct{ Term, Index uint64 }

// Request is the envelope of every call to a shard.
type Request struct {
	Shard cluster.ShardID
	Body  []byte
	// Confirms says that the caller will confirm a claim, which spares a leader its barrier.
	Confirms bool
}

// Fields is the message's schema.
func (r *Request) Fields(c *message.Codec) {
	message.Int(c, 1, &r.Shard)
	message.Bytes(c, 3, &r.Body)
	message.Bool(c, 4, &r.Confirms)
}

// Response is the envelope of every reply, encoded. The body goes in as soon as it is known, while the
// snapshot that it was read from is open, and the header goes in last.
type Response []byte

// SetBody adds the body.
func (r *Response) SetBody(body message.Fields) { r.add(1, body) }

// SetHeader adds the header.
func (r *Response) SetHeader(h Header) { r.add(2, h.fields) }

func (r *Response) add(n message.Number, fields message.Fields) {
	*r = message.Append(*r, func(c *message.Codec) { message.Embed(c, n, fields) })
}

// Open returns the body, still encoded, and the header.
func (r Response) Open() (body []byte, h Header, err error) {
	err = message.Decode(r, func(c *message.Codec) {
		message.Bytes(c, 1, &body)
		message.Embed(c, 2, h.fields)
	})
	return body, h, err
}

// Ignored is the schema of a body that the caller has no use for.
func Ignored(*message.Codec) {}
