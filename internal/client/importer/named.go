package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"coppice.dev/coppice/internal/server/api"
)

// NamedMirror is the path of a made-up server's agreements. A mirror that was given a user name leaves one there,
// since nothing else tells its updates from a person's.
func NamedMirror(user string) string {
	return fmt.Sprintf("/agreements/as-%.16x", sha256.Sum256([]byte(user)))
}

// namedMirror is what shows that a pusher is a mirror.
type namedMirror struct {
	// always is the word of an administrator, or of the import's own credential.
	always bool
	// refs are those for which the pusher's credential has said so. Tokens that it has minted share its name, and each may speak
	// only for refs that it could push to as "mirror" anyway.
	refs map[string]bool
}

func (t Target) namedMirror(ctx context.Context, pusher string) (namedMirror, error) {
	colon := strings.LastIndex(pusher, ":")
	credential, user := pusher[:max(colon, 0)], pusher[colon+1:]
	trusted, err := t.sureNotes(ctx, user, "")
	if err != nil || len(trusted) > 0 {
		return namedMirror{always: err == nil}, err
	}
	refs, err := t.sureNotes(ctx, user, credential)
	return namedMirror{refs: refs}, err
}

// sureNotes returns the refs of a named mirror's notes, by the word of a credential, or else of the caller.
func (t Target) sureNotes(ctx context.Context, user, witness string) (map[string]bool, error) {
	refs := map[string]bool{}
	for after := ""; ; {
		var page api.Agreements
		query := url.Values{"limit": {"1000"}, "after": {after}, "witness": {witness}}
		err := t.client.Do(ctx, http.MethodGet, api.RepoPath(t.repo, NamedMirror(user)+"/refs?"+query.Encode()), nil, &page)
		for _, note := range page.Agreements {
			if !note.InDoubt {
				refs[note.Ref] = true
			}
		}
		if after = page.Next; after == "" || err != nil {
			return refs, err
		}
	}
}
