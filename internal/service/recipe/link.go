package recipe

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// ticketLife is for how long links still open once their request has ended.
	ticketLife = 30 * time.Second
	macBytes   = 16
)

// signer signs for one purpose.
type signer []byte

func (s signer) sign(payload []byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write(payload)
	return append(mac.Sum(nil)[:macBytes], payload...)
}

// open returns the payload of what sign made, or nil.
func (s signer) open(signed []byte) *wire.Reader {
	if len(signed) < macBytes || !hmac.Equal(signed, s.sign(signed[macBytes:])) {
		return nil
	}
	return wire.NewReader(signed[macBytes:])
}

// Grant is what a ticket says.
type Grant struct {
	Repo   cluster.RepoID
	Holder auth.Issue
	// recipe is random. A link is signed for it, and so opens with no other recipe's ticket.
	recipe [16]byte
}

func ticketSigner(key []byte) signer { return slices.Concat([]byte("ticket "), key) }

func (g Grant) linkSigner(key []byte) signer { return slices.Concat([]byte("part "), g.recipe[:], key) }

func (g Grant) ticket(key []byte) string {
	var w wire.Writer
	w.Int(clock.Now().Add(ticketLife).Unix())
	w.Fixed(g.recipe[:])
	w.Uint(uint64(g.Repo))
	holder := g.Holder.Lasting()
	w.Text(holder.ID)
	w.Int(holder.Created)
	w.Text(holder.Minted)
	holder.Signer.EncodeLast(&w)
	return base64.RawURLEncoding.EncodeToString(ticketSigner(key).sign(w))
}

// Check reports whether a ticket is sound and has not expired. The caller must see that its holder stands.
func (s *Server) Check(ticket string) (g Grant, ok bool) {
	signed, _ := base64.RawURLEncoding.DecodeString(ticket) // What is left fails its signature.
	key := s.key()
	in := ticketSigner(key).open(signed)
	if key == nil || in == nil {
		return Grant{}, false
	}
	expires := time.Unix(in.Int(), 0)
	in.Fixed(g.recipe[:])
	g.Repo = cluster.RepoID(in.Uint())
	g.Holder = auth.Issue{ID: in.Text(), Created: in.Int(), Minted: in.Text(), Signer: auth.DecodeSigner(in)}
	return g, in.Done() == nil && !clock.Now().After(expires)
}

// ranges is a part as home knows it: rising ranges within one window of an extent, or of a pack that has none.
// An extent outlives the compaction of its pack, and so the key does.
type ranges struct {
	at packstore.Location
	// bounds has the start and the end of each.
	bounds []int64
}

func (r ranges) bytes() (sum int) {
	for pair := range slices.Chunk(r.bounds, 2) {
		sum += int(pair[1] - pair[0])
	}
	return sum
}

func (r ranges) encodeBounds(w *wire.Writer) {
	var last int64
	for _, bound := range r.bounds {
		w.Int(bound - last)
		last = bound
	}
}

func (r ranges) key() Key {
	name := r.at.Name.Key()
	w := wire.Writer(name[:])
	r.encodeBounds(&w)
	sum := sha256.Sum256(w)
	return Key(sum[:])
}

func (r ranges) link(s signer) []byte {
	var w wire.Writer
	w.Uint(uint64(r.at.Name.Repo))
	w.Uint(uint64(r.at.Name.Slot))
	line.EncodeLocation(&w, r.at)
	r.encodeBounds(&w)
	return s.sign(w)
}

func parseLink(s signer, link []byte) (r ranges, ok bool) {
	in := s.open(link)
	if in == nil {
		return ranges{}, false
	}
	r.at = line.DecodeLocation(in, cluster.RepoID(in.Uint()), cluster.Slot(in.Uint()))
	for bound := int64(0); in.More(); {
		bound += in.Int()
		r.bounds = append(r.bounds, bound)
	}
	return r, in.Done() == nil
}

// read returns the part's bytes, with room for a seal.
func (r ranges) read(ctx context.Context, packs packstore.Store) ([]byte, error) {
	const blockBytes = packstore.BlockBytes
	first, last := r.bounds[0]/blockBytes, (r.bounds[len(r.bounds)-1]-1)/blockBytes
	blocks, err := packs.ReadBlocks(ctx, r.at, first, int(last-first+1))
	if err != nil {
		return nil, err
	}
	data := make([]byte, 0, r.bytes()+SealBytes)
	for pair := range slices.Chunk(r.bounds, 2) {
		for from, to := pair[0], pair[1]; from < to; {
			rest := blocks[from/blockBytes-first][from%blockBytes:]
			taken := min(int64(len(rest)), to-from)
			data, from = append(data, rest[:taken]...), from+taken
		}
	}
	return data, nil
}
