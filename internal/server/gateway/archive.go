package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/browse"
)

// serviceArchive is what "git archive --remote" asks for. It has no advertisement.
const serviceArchive = "git-upload-archive"

// maxArchiveArguments is Git's own limit.
const maxArchiveArguments = 64

var archiveFormats = map[string]browse.Format{"tar": browse.Tar, "tgz": browse.Tarball, "tar.gz": browse.Tarball, "zip": browse.Zip}

func (g *Gateway) uploadArchive(ctx context.Context, x *exchange) error {
	name, archive, err := readArchiveRequest(x.metered(ctx, memoryPerNameByte).packets())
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
	commit, err := browse.Commit(ctx, reader, name)
	if errors.Is(err, browse.ErrNotFound) {
		return Problemf(http.StatusNotFound, "%.200q is no branch, tag or full id of a commit", name)
	} else if err != nil {
		return err
	}
	w := protocol.NewWriter(&x.out)
	w.Line("ACK")
	w.Flush()
	band := protocol.NewSideband(&x.out, protocol.Sideband64K)
	if err := cmp.Or(w.Send(), archive.Write(ctx, band, reader, commit)); err != nil {
		return x.tellOnSideband(err)
	}
	return band.Close()
}

func readArchiveRequest(in *protocol.Reader) (commit string, a browse.Archive, err error) {
	a.Format = browse.Tar
	_, err = in.Section(func(line []byte) error {
		argument := strings.TrimPrefix(string(line), "argument ")
		switch option, value, _ := strings.Cut(argument, "="); {
		case option == "--format" && archiveFormats[value] != "":
			a.Format = archiveFormats[value]
		case option == "--prefix":
			a.Prefix = value
		case strings.HasPrefix(option, "-") || len(a.Paths) == maxArchiveArguments:
			return Problemf(http.StatusBadRequest, "%.100q is not served; give only --format=tar, tgz or zip, --prefix=PREFIX, "+
				"a commit, and up to %d paths", argument, maxArchiveArguments)
		case commit == "":
			commit = argument
		default:
			a.Paths = append(a.Paths, argument)
		}
		return nil
	})
	return commit, a, err
}
