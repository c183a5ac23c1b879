package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/browse"
)

// serviceArchive is what "git archive --remote" asks for. It has no advertisement.
const serviceArchive = "git-upload-archive"

// maxArchiveArguments is Git's own limit.
const maxArchiveArguments = 64

var archiveFormats = map[string]browse.Format{"tar": browse.Tar, "tgz": browse.Tarball, "tar.gz": browse.Tarball, "zip": browse.Zip}

func (g *Gateway) uploadArchive(ctx context.Context, x *exchange) error {
	asked, err := readArchiveRequest(x.metered(ctx, memoryPerNameByte).packets())
	if err == nil {
		err = g.endRequest(x)
	}
	if err == nil {
		err = cmp.Or(x.permits.download(ctx), g.Vouch(ctx, x.Call))
	}
	if err != nil {
		return cutShort(err)
	}
	reader := g.Fetcher.NewReader(x.Repo)
	var commit objectdb.Root
	if !asked.lists {
		commit, err = browse.Commit(ctx, reader, asked.commit)
	}
	if errors.Is(err, browse.ErrNotFound) {
		return Problemf(http.StatusNotFound, "%.200q is no branch, tag or full id of a commit", asked.commit)
	} else if err != nil {
		return err
	}
	w := protocol.NewWriter(&x.out)
	w.Line("ACK")
	w.Flush()
	band := protocol.NewSideband(&x.out, protocol.Sideband64K)
	asked.Listed = g.Lister.ListedRefs
	if asked.verbose {
		asked.Tell = func(name string) error { return band.Progress(name + "\n") }
	}
	switch err = w.Send(); {
	case err != nil:
	case asked.lists:
		_, err = io.WriteString(band, "tar\ntgz\ntar.gz\nzip\n")
	default:
		err = asked.Write(ctx, band, reader, commit)
	}
	if err != nil {
		return x.tellOnSideband(err)
	}
	return band.Close()
}

// archiveRequest is the command line of "git archive", which a client passes on.
type archiveRequest struct {
	browse.Archive
	commit         string
	lists, verbose bool
}

func readArchiveRequest(in *protocol.Reader) (asked archiveRequest, _ error) {
	var arguments []string
	_, err := in.Section(func(line []byte) error {
		if len(arguments) == 2*maxArchiveArguments {
			return Problemf(http.StatusBadRequest, "give at most %d paths, and as many other arguments", maxArchiveArguments)
		}
		arguments = append(arguments, strings.TrimPrefix(string(line), "argument "))
		return nil
	})
	if err != nil {
		return asked, err
	}
	if err := asked.parse(arguments); err != nil {
		return asked, Problemf(http.StatusBadRequest, "that archive is not served: %.300s", err)
	}
	return asked, nil
}

func (a *archiveRequest) parse(arguments []string) error {
	flags := pflag.NewFlagSet("archive", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	format := flags.String("format", "tar", "")
	flags.StringVar(&a.Prefix, "prefix", "", "")
	flags.BoolVarP(&a.lists, "list", "l", false, "")
	flags.BoolVarP(&a.verbose, "verbose", "v", false, "")
	flags.BoolVar(&a.IgnoresAttributes, "worktree-attributes", false, "") // A server has no work tree.
	flags.Func("mtime", "", a.setDate)
	for level := range 10 {
		flags.BoolFuncP(strconv.Itoa(level), strconv.Itoa(level), "", func(string) error {
			a.Level = &level
			return nil
		})
	}
	if err := flags.Parse(arguments); err != nil || a.lists {
		return err
	}
	a.Format, a.FillsKeywords = archiveFormats[*format], true
	commit, folder, hasFolder := strings.Cut(flags.Arg(0), ":")
	switch {
	case a.Format == "":
		return errors.New("the format must be tar, tgz, tar.gz or zip")
	case a.Format == browse.Tar && a.Level != nil:
		return errors.New("a tar file has no level of compression")
	case commit == "":
		return errors.New("name a branch, a tag or a commit")
	case hasFolder:
		a.Folder = &folder
	}
	a.commit, a.Paths = commit, flags.Args()[1:]
	return nil
}

func (a *archiveRequest) setDate(text string) (err error) {
	const minBareSeconds = 100_000_000 // Git takes a smaller number for part of a date.
	digits, isMarked := strings.CutPrefix(text, "@")
	if seconds, err := strconv.ParseUint(digits, 10, 33); err == nil && (isMarked || seconds >= minBareSeconds) {
		a.Date = time.Unix(int64(seconds), 0)
		return nil
	}
	for _, zone := range []string{"", "Z07:00", "Z0700", " Z0700", " Z07:00"} {
		if a.Date, err = time.Parse(time.DateTime+zone, strings.Replace(text, "T", " ", 1)); err == nil {
			return nil
		}
	}
	return errors.New("give a time such as 2027-01-31T12:00:00Z")
}
