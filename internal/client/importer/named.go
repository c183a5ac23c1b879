package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/server/api"
)

// NamedMirror is the path of a made-up server's agreements. A mirror that was given a user name leaves one there,
// since nothing else tells its updates from a person's.
func NamedMirror(user string) string {
	return fmt.Sprintf("/agreements/as-%.16x", sha256.Sum256([]byte(user)))
}

// isNamedMirror takes only the word of an administrator, or of the import's own credential.
func (t Target) isNamedMirror(ctx context.Context, pusher string) (bool, error) {
	user := pusher[strings.LastIndex(pusher, ":")+1:]
	var page api.Agreements
	err := t.client.Do(ctx, http.MethodGet, api.RepoPath(t.repo, NamedMirror(user)+"/refs"), nil, &page)
	return slices.ContainsFunc(page.Agreements, func(note api.Agreement) bool { return !note.InDoubt }), err
}
