package gateway

import (
	"cmp"
	"fmt"
	"io"
	"net/http"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// maxBatchFiles is ten times what the stock client sends (I7).
	maxBatchFiles = 1000
	maxBatchBytes = 256 * maxBatchFiles
	// batchFileBytes is about the memory that the answer takes for each file.
	batchFileBytes = 2 << 10
)

var errNoLFSFile = Problemf(http.StatusNotFound, "%v; whoever has it can send it with `git lfs push --all`", lfsdb.ErrNoFile)

// lfsBatch tells a client where to get each of some files, or where to send those that the repository lacks.
func (g *Gateway) lfsBatch(w http.ResponseWriter, r *http.Request, c *Call) error {
	ctx := r.Context()
	op, files, err := readBatch(w, r, c)
	if err == nil {
		err = g.Authorize(ctx, c, c.Repo.Name, lfsAccess[op])
	}
	if err != nil {
		return err
	}
	api, err := g.lfsAction(c, Origin(r), passHeader, op)
	if err != nil {
		return err
	}
	var records, deletions []*refdb.Record
	keepDeleted := op == lfs.Upload && ifDeleted(r) == refdb.KeepDeleted
	stage := admit.New
	if op == lfs.Upload { // Its push has been advertised to.
		stage = admit.Begun
	}
	if err := c.inTurnAs(ctx, stage, func() (err error) {
		records, err = g.RefDB.ReadLFSFiles(ctx, c.Repo.ID, files...)
		if err == nil && keepDeleted {
			deletions, err = g.RefDB.ReadLFSDeletions(ctx, c.Repo.ID, files...)
		}
		return err
	}); err != nil {
		return err
	}
	answer, offeredBytes := lfs.Batch{Objects: make([]lfs.Object, len(files))}, int64(0)
	for i, file := range files {
		o, action := lfs.Object{Pointer: file}, api
		action.Href += "/objects/" + file.OID
		due, err := isTransferDue(op, file, records[i])
		if keepDeleted && records[i].Kind == refdb.Absent && deletions[i].Kind == refdb.Note {
			due, err = false, explainLFS(refdb.ErrFileDeleted)
		}
		if due && op == lfs.Upload {
			action.Href += fmt.Sprint("?size=", file.Size)
			if keepDeleted {
				action.Href += "&" + lfs.KeepDeleted
			}
			if err = c.Quota.Check(quota.Bytes, offeredBytes+uploadCost(file)); err == nil {
				offeredBytes += uploadCost(file)
			}
		}
		if err != nil {
			problem := problemFrom(err)
			o.Error = &lfs.Error{Code: problem.Status, Message: problem.Message}
		} else if due {
			o.Authenticated, o.Actions = true, map[lfs.Operation]lfs.Action{op: action}
		}
		answer.Objects[i] = o
	}
	return answerLFS(ctx, w, http.StatusOK, answer)
}

func readBatch(w http.ResponseWriter, r *http.Request, c *Call) (_ lfs.Operation, files []lfs.Pointer, err error) {
	if err := c.Hold(maxBatchBytes); err != nil {
		return "", nil, err
	}
	text, unread := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBatchBytes))
	if err := BodyProblem(unread); err != nil {
		return "", nil, err
	}
	decoder, err := budget.Decoder(r.Context(), text)
	if err != nil {
		return "", nil, err
	}
	var batch lfs.Batch
	switch err := cmp.Or(unread, decoder.Decode(&batch)); {
	case r.ContentLength > maxBatchBytes, len(batch.Objects) > maxBatchFiles:
		return "", nil, Problemf(http.StatusRequestEntityTooLarge, "a batch may have %d files", maxBatchFiles)
	case err != nil:
		return "", nil, Problemf(http.StatusBadRequest, "the request is no batch of Git LFS: %.200v", err)
	case lfsAccess[batch.Operation] == 0:
		return "", nil, errLFSOperation
	case cmp.Or(batch.HashAlgo, "sha256") != "sha256":
		return "", nil, Problemf(http.StatusConflict, "files are named by sha256 only")
	}
	for _, o := range batch.Objects {
		if !o.Valid() {
			return "", nil, Problemf(http.StatusUnprocessableEntity, "%.80q of %d bytes is no file's SHA-256 and size", o.OID, o.Size)
		}
		files = append(files, o.Pointer)
	}
	return batch.Operation, files, c.Hold(int64(len(files)) * batchFileBytes)
}

// isTransferDue reports whether a file is to be sent or got, given its record.
func isTransferDue(op lfs.Operation, file lfs.Pointer, r *refdb.Record) (bool, error) {
	switch stored := r.Kind == refdb.LFSFile; {
	case stored && r.Pointer() != file:
		return false, Problemf(http.StatusUnprocessableEntity, "the file with this id has %d bytes, and not %d", r.Pointer().Size, file.Size)
	case !stored && op == lfs.Download:
		return false, errNoLFSFile
	case !r.IsSoundFile() && op == lfs.Download: // The stock client would try the transfer again and again.
		return false, explainLFS(line.ErrLost)
	case file.Size > lfsdb.MaxFileBytes:
		return false, errLFSFileSize
	}
	return op == lfs.Download || !r.IsSoundFile(), nil
}
