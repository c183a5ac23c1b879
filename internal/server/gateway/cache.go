package gateway

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
)

// A distant cache passes on its clients' requests with their own tokens, and is answered with recipes (service/recipe).
// Any client may say that it is one, and gains nothing by that.

func isFromCache(r *http.Request) bool { return len(r.Header[recipe.Header]) > 0 }

// noteCache takes what a cache says of a Git request.
func (x *exchange) noteCache(r *http.Request) {
	x.cacheRoom, _ = strconv.ParseInt(r.Header.Get(recipe.RoomHeader), 10, 64) // With none, it gets plain answers.
}

// serveParts answers a request for parts of a recipe. The ticket is its credential.
func (g *Gateway) serveParts(w http.ResponseWriter, r *http.Request) {
	var grant recipe.Grant
	e := Endpoint{Op: opDownload, Refuse: refuseHTTP, Serve: func(w http.ResponseWriter, r *http.Request, c *Call) error {
		request, err := readLinks(w, r, c)
		if err != nil {
			return err
		}
		err = g.recipes.Send(r.Context(), paced(w), grant, c.caller(), request)
		if errors.Is(err, recipe.ErrBadLink) {
			return errBadLink
		}
		return err
	}}
	g.serveByLink(w, r, e, func() (auth.Issue, cluster.RepoID, bool) {
		var ok bool
		grant, ok = g.recipes.Check(r.Header.Get(recipe.TicketHeader))
		return grant.Holder, grant.Repo, ok
	})
}

func readLinks(w http.ResponseWriter, r *http.Request, c *Call) ([]byte, error) {
	if err := c.Hold(recipe.MaxRequestBytes); err != nil {
		return nil, err
	}
	request, err := io.ReadAll(http.MaxBytesReader(w, r.Body, recipe.MaxRequestBytes))
	if err != nil {
		return nil, Problemf(http.StatusBadRequest, "the links cannot be read: %v", err)
	}
	return request, nil
}

// minFileRecipeBytes is about what a connection sends in one round trip. To miss a smaller file would double its time.
const minFileRecipeBytes = 16 << 10

// idle gives back the permits and the plan's memory of a request that only stays open for a cache.
func (c *Call) idle(ctx context.Context) {
	c.permits.end()
	budget.Unkeep(ctx)
}

// beginFileRecipe returns nil if so many bytes of a file of Git LFS are to be sent as they are. It flushes nothing.
func (g *Gateway) beginFileRecipe(r *http.Request, out *bufio.Writer, c *Call, bytes int64) *recipe.Writer {
	if !isFromCache(r) || bytes < minFileRecipeBytes || !g.recipes.Works() {
		return nil
	}
	return g.recipes.NewWriter(r.Context(), protocol.NewSideband(out, protocol.Sideband64K), recipe.Order{
		Grant: recipe.Grant{Repo: c.Repo.ID, Holder: c.Who.Issue()}, Caller: c.caller(),
		ContentBytes: bytes, Flush: out.Flush, Idle: c.permits.end,
	})
}

// sendFileRecipe sends a range of such a file.
func sendFileRecipe(steps *recipe.Writer, out *bufio.Writer, file packstore.Location, from, to int64) error {
	defer steps.Release()
	if err := cmp.Or(steps.Name(file, from, to), steps.Close()); err != nil || steps.StaysOpen() {
		return err
	}
	return out.Flush()
}
