package gateway

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/fetch"
)

// This file is what the API borrows from a fetch and a push, to read and write a repository's content.

const downloadBufferBytes = 32 << 10

// Find returns a scope with an object and all that it reaches, or nil if the caller could not fetch it.
func (g *Gateway) Find(ctx context.Context, c *Call, reader *objectdb.Reader, id object.ID) (objectdb.Scope, error) {
	return g.Fetcher.Find(ctx, g.fetchBy(c), reader, id)
}

// NoteContent comes before the caller is told of a scope's trees or blobs, so that Find will find them.
func (g *Gateway) NoteContent(ctx context.Context, c *Call, reader *objectdb.Reader, scope objectdb.Scope) {
	g.Fetcher.NoteContent(ctx, g.fetchBy(c), reader, scope)
}

// fetchBy returns the part of a fetch that says who makes it.
func (g *Gateway) fetchBy(c *Call) fetch.Request {
	return fetch.Request{
		ID: c.ID, Repo: c.Repo, Caller: c.caller(), Credential: c.Who.Issue(), Quota: c.Quota, Long: c.permits.becomeLong,
		Listed: func(ctx context.Context) iter.Seq2[refdb.Tip, error] { return g.Lister.Listed(ctx, c.Caller) },
	}
}

// Download sends an answer of any length, with the permit of a clone, to a client that must keep up. It reports whether
// any of that has left.
func (c *Call) Download(ctx context.Context, w http.ResponseWriter, write func(io.Writer) error) (begun bool, _ error) {
	defer c.permits.end()
	if err := c.permits.download(ctx); err != nil {
		return false, err
	}
	to := &notingWriter{Writer: w}
	out := bufio.NewWriterSize(&pacedWriter{allowance: allowance{limit: readStallLimit, deadline: &flushing{w}}, w: to}, downloadBufferBytes)
	err := write(out)
	if err == nil {
		err = out.Flush()
	}
	return to.begun, err
}

type notingWriter struct {
	io.Writer
	begun bool
}

func (w *notingWriter) Write(p []byte) (int, error) {
	w.begun = true
	return w.Writer.Write(p)
}

// Push is Swap to a commit that a pack brings, with the options of "git push -o".
func (g *Gateway) Push(ctx context.Context, c *Call, update protocol.Update, pack []byte, options []string) (protocol.Update, error) {
	ch := change{updates: []protocol.Update{update}, options: parseOptions(options), exact: true, pack: pack}
	if int64(len(pack)) > maxBufferedBytes {
		ch.pack, ch.upload = nil, bytes.NewReader(pack)
	}
	c.permits.end() // A hot ref must not hold up the API.
	return g.swap(ctx, c, ch)
}
