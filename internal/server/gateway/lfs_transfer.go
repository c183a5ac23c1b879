package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/recipe"
)

const lfsWriteBytes = 256 << 10

var errLFSFileSize = Problemf(http.StatusRequestEntityTooLarge, "a file in Git LFS may have %d GiB", lfsdb.MaxFileBytes>>30)

// uploadCost is what a file and its record take of a quota.
func uploadCost(file lfs.Pointer) int64 { return file.Size + refUpdateBytes }

// lfsUpload never answers 422. The stock client takes that for advice about content types, and pushes without the file.
func (g *Gateway) lfsUpload(w http.ResponseWriter, r *http.Request, c *Call) error {
	size, err := strconv.ParseInt(r.URL.Query().Get("size"), 10, 64)
	ctx, file := r.Context(), lfs.Pointer{OID: r.PathValue("oid"), Size: size}
	switch {
	case err != nil, !file.Valid():
		return Problemf(http.StatusBadRequest, "the address lacks the file's size; use the one that the batch API gives")
	case size > lfsdb.MaxFileBytes:
		return errLFSFileSize
	}
	if err := g.Pusher.JudgeUpload(c.Repo, c.Who.Name, c.Who.Person(), file); err != nil {
		return err
	}
	control := withoutWriteDeadline(w)
	if err := c.permits.upload(ctx); err != nil {
		return err
	}
	if err := c.Quota.Check(quota.Bytes, uploadCost(file)); err != nil {
		return err
	}
	c.Quota.Overdraw(quota.Bytes, refUpdateBytes)
	body := pacedBody(w, r)
	err = lfsdb.Put(ctx, g.ObjectDB, c.Repo.ID, file, &byteQuota{account: c.Quota, upload: body}, ifDeleted(r), g.Permit(c))
	_ = control.SetWriteDeadline(time.Now().Add(httpStallLimit))
	return explainLFS(err)
}

func ifDeleted(r *http.Request) refdb.IfDeleted {
	return refdb.IfDeleted(r.URL.Query().Has(lfs.KeepDeleted))
}

// withoutWriteDeadline is for a transfer, which may last long, and sets a deadline for each read or write.
func withoutWriteDeadline(w http.ResponseWriter) *http.ResponseController {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Time{}) // It fails only if the transfer will.
	return control
}

func (g *Gateway) lfsDownload(w http.ResponseWriter, r *http.Request, c *Call) error {
	ctx, control := r.Context(), withoutWriteDeadline(w)
	if err := c.permits.download(ctx); err != nil {
		return err
	}
	record, err := lfsdb.Find(ctx, g.ObjectDB, c.Repo.ID, r.PathValue("oid"))
	if err != nil {
		return explainLFS(err)
	}
	file, header := record.Pointer(), w.Header()
	from, to, status := rangeOf(r.Header.Get("Range"), file.Size)
	switch status {
	case http.StatusRequestedRangeNotSatisfiable:
		header.Set("Content-Range", fmt.Sprint("bytes */", file.Size))
	case http.StatusPartialContent:
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to-1, file.Size))
	}
	header.Set("Content-Length", fmt.Sprint(to-from))
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "private")
	header.Set("Accept-Ranges", "bytes")
	header.Set("Etag", strconv.Quote(file.OID))
	if r.Method == http.MethodHead || from == to {
		_ = control.SetWriteDeadline(time.Now().Add(httpStallLimit))
		w.WriteHeader(status)
		return nil
	}
	w.WriteHeader(status)
	out := bufio.NewWriterSize(paced(w), int(min(to-from, lfsWriteBytes)))
	var steps *recipe.Writer
	if record.IsSoundFile() {
		steps = g.beginFileRecipe(r, out, c, to-from)
	}
	if steps != nil {
		header.Set(recipe.LengthHeader, header.Get("Content-Length"))
		header.Del("Content-Length")
		return explainLFS(sendFileRecipe(steps, out, record.Line.Packs[0].Location, from, to))
	}
	if err := lfsdb.Copy(ctx, g.ObjectDB, out, record, from, to); err != nil {
		return explainLFS(err)
	}
	return out.Flush()
}

var oneRange = regexp.MustCompile(`^bytes=(?:(\d{1,18})-(\d{0,18})|-(\d{1,18}))$`)

// rangeOf returns the bytes of a file that a Range header asks for, and the status to send them with. It ignores all but
// one well-formed range, as HTTP allows, since each of many would begin to read ahead.
func rangeOf(header string, size int64) (from, to int64, status int) {
	match := oneRange.FindStringSubmatch(header)
	if match == nil {
		return 0, size, http.StatusOK
	}
	number := func(digits string) int64 {
		n, _ := strconv.ParseInt(cmp.Or(digits, fmt.Sprint(size)), 10, 64) // They have matched.
		return n
	}
	from, to = number(match[1]), min(number(match[2])+1, size)
	if suffix := match[3]; suffix != "" {
		from = max(size-number(suffix), 0)
	}
	if from >= to {
		return 0, 0, http.StatusRequestedRangeNotSatisfiable
	}
	return from, to, http.StatusPartialContent
}

// explainLFS words the errors that mean something else for a file than for history.
func explainLFS(err error) error {
	switch {
	case errors.Is(err, lfsdb.ErrNoFile):
		return errNoLFSFile
	case errors.Is(err, refdb.ErrFileDeleted):
		return Problemf(http.StatusGone, "%v", err)
	case errors.Is(err, lfsdb.ErrMismatch):
		return Problemf(http.StatusBadRequest, "%v, and nothing was stored; check your copy with `git lfs fsck`", err)
	case errors.Is(err, refdb.ErrOutdated):
		return Problemf(http.StatusServiceUnavailable, "the upload was held up for too long, and nothing was stored; try again")
	case errors.Is(err, line.ErrLost):
		return Problemf(http.StatusInternalServerError, "the server has no copy of this file; ask its operator to run `coppice fsck`, "+
			"and then whoever has the file to run `git lfs push --all`")
	}
	return err
}
