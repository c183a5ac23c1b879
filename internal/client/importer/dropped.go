package importer

import (
	"context"
	"net/http"
	"regexp"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// byAMove matches the pusher of an import or a mirror.
var byAMove = regexp.MustCompile(`:(import|mirror)(-[0-9a-f]{8})?$`)

// undoing returns the fast-forwards, among some updates, that would bring back a tip which the ref log shows was forced off its branch.
func undoing(ctx context.Context, source *Source, target Target, due []protocol.Update) (Rejections, error) {
	history, err := OpenHistory(ctx, source)
	if err != nil {
		return nil, err
	}
	defer history.Close()
	has := func(tip, commit object.ID) bool { return tip == commit || history.Reaches(ctx, tip, commit) }
	rejected := Rejections{}
	for _, u := range due {
		movesABranch := !u.Old.IsZero() && strings.HasPrefix(u.Ref, headsPrefix)
		if !movesABranch || !has(u.New, u.Old) {
			continue
		}
		log, err := target.Log(ctx, u.Ref)
		if err != nil {
			return nil, err
		}
		for _, e := range log {
			if byAMove.MatchString(e.Pusher) {
				break // That settled all that is older.
			}
			dropsATip := e.Forced || e.New.IsZero()
			if dropsATip && has(u.New, e.Old) && !has(u.Old, e.Old) {
				rejected[u.Ref] = "its commit " + e.Old.String() + " was forced off here; if you want that back, push it with Git"
				break
			}
		}
	}
	return rejected, ctx.Err()
}

// Log returns the latest updates of a ref, latest first.
func (t Target) Log(ctx context.Context, ref string) ([]api.LogEntry, error) {
	var log api.Log
	err := t.client.Do(ctx, http.MethodGet, api.RefPath(t.repo, "/log", ref)+"?limit=1000", nil, &log)
	return log.Entries, err
}
