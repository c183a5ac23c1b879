package gateway

// Git LFS has its API below a repository's URL. A client posts a batch of the files that it wants to send or get, and is
// told an address for each, with a pass that stands for its token there. An SSH remote first asks for the API's address
// and a pass, by the command git-lfs-authenticate.
//
//	POST     REPO.git/info/lfs/objects/batch   lfs_batch.go
//	GET, PUT REPO.git/info/lfs/objects/OID     lfs_transfer.go

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	serviceLFS = "git-lfs-authenticate"

	opLFS         = "lfs"
	opLFSUpload   = "lfs_upload"
	opLFSDownload = "lfs_download"

	// passLife is for a whole batch of large files to begin on a slow link.
	passLife   = 6 * time.Hour
	passScheme = "Pass "
	// passHeader carries the pass of a transfer. A client with http.extraHeader adds an Authorization of its own, and
	// proxies refuse a request that has two.
	passHeader = "Coppice-Authorization"
)

var (
	lfsPath   = regexp.MustCompile(`^(/.+)/info/lfs/(objects/batch|objects/([0-9a-f]{64})|locks(?:/.*)?)$`)
	lfsAccess = map[lfs.Operation]auth.Access{lfs.Download: auth.Read, lfs.Upload: auth.Write}
)

// serveLFS reports whether the request was one of Git LFS.
func (g *Gateway) serveLFS(w http.ResponseWriter, r *http.Request) bool {
	match := lfsPath.FindStringSubmatch(r.URL.Path)
	if match == nil || strings.HasPrefix(r.URL.Path, "/api/v") {
		return false
	}
	// The client adds .git to any URL that ends otherwise, even in a prefix of refs.
	repo, resource, oid := strings.TrimSuffix(match[1], ".git"), match[2], match[3]
	r.SetPathValue("oid", oid)
	e := Endpoint{Op: opLFS, Access: auth.Read, Refuse: refuseLFS, Serve: refuseMethod}
	switch reads := r.Method == http.MethodGet || r.Method == http.MethodHead; {
	case strings.HasPrefix(resource, "locks"):
		e.Serve = declineLocks
	case oid == "" && r.Method == http.MethodPost:
		e.Serve = g.lfsBatch
	case oid != "" && r.Method == http.MethodPut:
		e.Op, e.Access, e.Serve = opLFSUpload, auth.Write, g.lfsUpload
	case oid != "" && reads:
		e.Op, e.Proof, e.Serve = opLFSDownload, OwnReads, g.lfsDownload
	}
	c := g.begin(new(Call), e.Op, r.RemoteAddr)
	c.limits = &budget.Fetch
	g.serveEndpoint(w, r, e, c, func() error {
		if err := g.authenticateLFS(c, r); err != nil {
			return err
		}
		return g.authorizeURL(r.Context(), c, repo, e.Access)
	})
	return true
}

// authenticateLFS takes a pass, or else a token.
func (g *Gateway) authenticateLFS(c *Call, r *http.Request) error {
	for _, header := range [...]string{passHeader, "Authorization"} {
		if pass, has := strings.CutPrefix(r.Header.Get(header), passScheme); has {
			return g.recognise(r.Context(), func() (err error) {
				c.Who, err = g.Tokens.CheckPass(r.Context(), pass)
				return err
			})
		}
	}
	return g.authenticate(c, r)
}

// lfsAction returns the address of the API for a call's repository, with a pass in one header.
func (g *Gateway) lfsAction(c *Call, origin, header string, op lfs.Operation) (lfs.Action, error) {
	pass, expires, err := auth.NewPass(g.Catalog.Keys(), c.Who, c.Repo.ID, lfsAccess[op], passLife)
	if err != nil {
		return lfs.Action{}, Problemf(http.StatusServiceUnavailable, "%v", err)
	}
	return lfs.Action{
		Href:      strings.TrimSuffix(origin, "/") + "/" + c.Repo.Name + ".git/info/lfs",
		Header:    map[string]string{header: passScheme + pass},
		ExpiresIn: max(int64(expires.Sub(clock.Now())/time.Second), 1),
	}, nil
}

// serveLFS answers git-lfs-authenticate REPO OPERATION, or returns why not.
func (c *session) serveLFS(ctx context.Context) error {
	call := c.begin(new(Call), opLFS, c.from)
	defer call.releaseMemory()
	call.Who, call.limits = c.who, &budget.Fetch
	repo, word, _ := strings.Cut(c.repo, " ")
	op := lfs.Operation(word)
	var action lfs.Action
	problem := c.wrap(ctx, call, func() error {
		if err := call.Recheck(); err != nil {
			return err
		}
		if lfsAccess[op] == 0 {
			return errLFSOperation
		}
		return c.authorizeURL(ctx, call, strings.TrimSuffix(repo, "'"), lfsAccess[op])
	}, func(ctx context.Context) (err error) {
		if action, err = c.lfsAction(call, c.PublicURL, "Authorization", op); err != nil {
			return err
		}
		return call.vet(ctx)
	})
	if problem != nil {
		return errors.New(call.quote(problem.Message))
	}
	return json.NewEncoder(c.out).Encode(action)
}

var errLFSOperation = Problemf(http.StatusBadRequest, "the operation must be download or upload")

// declineLocks gives the answer after which the stock client stops asking, and says nothing. Told that there are no
// locks, it would advise at each push to turn locking on.
func declineLocks(w http.ResponseWriter, r *http.Request, _ *Call) error {
	return answerLFS(r.Context(), w, http.StatusNotFound, lfs.Error{Message: "Coppice does not lock files"})
}

func refuseMethod(_ http.ResponseWriter, r *http.Request, _ *Call) error {
	return Problemf(http.StatusMethodNotAllowed, "Git LFS has no use for %.16s here", r.Method)
}

func answerLFS(ctx context.Context, w http.ResponseWriter, status int, answer any) error {
	text, err := budget.Marshal(ctx, answer)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", lfs.MediaType)
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, err = w.Write(text)
	return err
}

func refuseLFS(w http.ResponseWriter, c *Call, problem *Problem) {
	body, _ := json.Marshal(lfs.Error{Message: c.quote(problem.Message)}) // Text cannot fail.
	writeRefusal(w, c, problem, lfs.MediaType, string(body))
}
