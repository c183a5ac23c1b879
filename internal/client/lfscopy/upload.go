// Package lfscopy copies the files of Git LFS for an import or a mirror. It sends files to Coppice itself (upload.go), so an
// import needs no git-lfs. Only the stock git-lfs talks to another server (relay.go), so the user's keys, helpers and proxies work.
//
// It keeps no state: the receiver says which files it lacks.
package lfscopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/support/silence"
)

const (
	filesPerBatch = 500
	uploadsAtOnce = 16
	// maxTries has a request repeated for about half a minute, which outlasts an election.
	maxTries = 9
)

// store is the folder in which git-lfs keeps a repository's files.
type store string

// storeOf returns that of a local repository.
func storeOf(ctx context.Context, repo *importer.Source) (store, error) {
	gitDir, err := repo.Git(ctx, nil, "", "rev-parse", "--path-format=absolute", "--git-common-dir")
	if err != nil {
		return "", err
	}
	set, err := repo.Git(ctx, nil, "", "config", "--default=", "lfs.storage")
	dir := append(set, "lfs")[0]
	if !filepath.IsAbs(dir) {
		dir = filepath.Join(gitDir[0], dir)
	}
	return store(dir), err
}

func (s store) path(file lfs.Pointer) string {
	return filepath.Join(string(s), "objects", file.OID[:2], file.OID[2:4], file.OID)
}

// lacks leaves any other failure for whoever opens the file.
func (s store) lacks(file lfs.Pointer) bool {
	info, err := os.Stat(s.path(file))
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() != file.Size
}

// isDamaged reports whether the store has other bytes than a file's own.
func (s store) isDamaged(file lfs.Pointer) bool {
	content, err := os.Open(s.path(file))
	if err != nil {
		return false
	}
	defer content.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, content)
	return err == nil && hex.EncodeToString(sum.Sum(nil)) != file.OID
}

// Import sends the files that the history of a source points to. It returns how many of them the target then has, and the others.
// If it is wary, it sends none, and instead fails with ErrUndecided and returns those that it would have sent.
func Import(
	ctx context.Context, source *importer.Source, to importer.Target, progress *importer.Progress, wary bool,
) (int, []lfs.Pointer, error) {
	files, err := source.AllPointers(ctx)
	if err != nil || len(files) == 0 {
		return 0, nil, err
	}
	from, err := storeOf(ctx, source)
	if err != nil {
		return 0, nil, err
	}
	lacking, deleted, err := findLacking(ctx, to, files, progress)
	if err != nil {
		return 0, nil, err
	}
	if wary {
		if undecided := slices.DeleteFunc(slices.Clone(lacking), from.lacks); len(undecided) > 0 {
			return 0, undecided, ErrUndecided
		}
	}
	missing, err := upload(ctx, from, to, lacking, progress)
	return len(files) - deleted - len(missing), missing, err
}

// findLacking returns those of some files that a repository lacks. It names and counts instead those that were deleted there.
func findLacking(
	ctx context.Context, to importer.Target, files []lfs.Pointer, progress *importer.Progress,
) (lacking []lfs.Pointer, deleted int, _ error) {
	for some := range slices.Chunk(files, filesPerBatch) {
		wanted, err := askToUpload(ctx, to, some)
		if err != nil {
			return nil, 0, err
		}
		for _, o := range wanted {
			if isDeleted(o) {
				deleted++
				progress.Tell(fmt.Sprintf("the file %s in Git LFS was deleted here, and is left out; `git lfs push --object-id` sends it again", o.OID))
			} else {
				lacking = append(lacking, o.Pointer)
			}
		}
	}
	return lacking, deleted, nil
}

func isDeleted(o lfs.Object) bool { return o.Error != nil && o.Error.Code == http.StatusGone }

// upload sends those of some files that a repository lacks, and returns those of which the store has no sound copy either.
func upload(
	ctx context.Context, from store, to importer.Target, files []lfs.Pointer, progress *importer.Progress,
) (missing []lfs.Pointer, _ error) {
	for some := range slices.Chunk(files, filesPerBatch) {
		wanted, err := askToUpload(ctx, to, some)
		uploads, ctx := errgroup.WithContext(ctx)
		uploads.SetLimit(uploadsAtOnce)
		isMissing := make([]bool, len(wanted))
		for i, o := range wanted {
			if isMissing[i] = from.lacks(o.Pointer); isMissing[i] {
				continue
			}
			uploads.Go(func() error {
				switch err := from.send(ctx, o); {
				case err == nil:
					progress.Bytes.Add(o.Size)
				case ctx.Err() == nil && from.isDamaged(o.Pointer):
					isMissing[i] = true
				default:
					return fmt.Errorf("the file %s in Git LFS: %w", o.OID, err)
				}
				return nil
			})
		}
		if err := cmp.Or(err, uploads.Wait()); err != nil {
			return nil, err
		}
		for i, o := range wanted {
			if isMissing[i] {
				missing = append(missing, o.Pointer)
			}
		}
	}
	return missing, nil
}

// askToUpload returns what a repository says of each file that it lacks.
func askToUpload(ctx context.Context, to importer.Target, files []lfs.Pointer) ([]lfs.Object, error) {
	asked := lfs.Batch{Operation: lfs.Upload}
	for _, file := range files {
		asked.Objects = append(asked.Objects, lfs.Object{Pointer: file})
	}
	body, _ := json.Marshal(asked) // Plain data cannot fail.
	api := lfs.Action{
		Href:   apiOf(to) + "/objects/batch?" + lfs.KeepDeleted,
		Header: map[string]string{"Authorization": "Bearer " + to.Token, "Content-Type": lfs.MediaType},
	}
	text, err := call(ctx, http.MethodPost, api, bytes.NewReader(body), int64(len(body)))
	var answer lfs.Batch
	if err == nil {
		err = json.Unmarshal(text, &answer)
	}
	return slices.DeleteFunc(answer.Objects, func(o lfs.Object) bool {
		isStored := o.Actions == nil && o.Error == nil
		return isStored || !o.Valid()
	}), err
}

func apiOf(t importer.Target) string { return t.URL + "/info/lfs" }

func (s store) send(ctx context.Context, o lfs.Object) error {
	if o.Error != nil {
		return errors.New(o.Error.Message)
	}
	content, err := os.Open(s.path(o.Pointer))
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = call(ctx, http.MethodPut, o.Actions[lfs.Upload], content, o.Size)
	return err
}

var client = func() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = uploadsAtOnce
	return &http.Client{Transport: transport}
}()

// maxRetrySeconds bounds the wait that a server may ask for.
const maxRetrySeconds = 60

// call repeats a request until it succeeds or is refused, and returns the answer.
func call(ctx context.Context, method string, action lfs.Action, body io.ReaderAt, size int64) ([]byte, error) {
	return backoff.Retry(ctx, func() ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, method, action.Href, io.NewSectionReader(body, 0, size))
		if err != nil {
			return nil, backoff.Permanent(err)
		}
		request.ContentLength = size
		for name, value := range action.Header {
			request.Header.Set(name, value)
		}
		response, err := silence.Do(client, request, importer.MaxSilence)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			return io.ReadAll(response.Body)
		}
		var refusal lfs.Error
		_ = json.NewDecoder(response.Body).Decode(&refusal) // The status will do.
		err = fmt.Errorf("the server answered %s: %s", response.Status, refusal.Message)
		seconds, unsaid := strconv.Atoi(response.Header.Get("Retry-After"))
		switch {
		case response.StatusCode == http.StatusTooManyRequests && unsaid == nil: // A spent quota gives no time.
			err = fmt.Errorf("%w: %w", err, backoff.RetryAfter(min(seconds, maxRetrySeconds)))
		case response.StatusCode < http.StatusInternalServerError:
			err = backoff.Permanent(err)
		}
		return nil, err
	}, backoff.WithMaxTries(maxTries), backoff.WithMaxElapsedTime(0))
}
