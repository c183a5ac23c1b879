package importer

import (
	"context"
	"net/http"
	"regexp"
	"slices"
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
		if mayLackAnUnsettledUpdate(log, u.Old) {
			rejected[u.Ref] = "a part of its log is lost, so its new commits may have been forced off here; if you want them, push it with Git"
		}
		for _, e := range log.Entries {
			if byAMove.MatchString(e.Pusher) {
				break // That settled all that is older.
			}
			dropsATip := e.Forced || e.New.IsZero()
			if dropsATip && has(u.New, e.Old) && !has(u.Old, e.Old) {
				byAMirror, err := target.isNamedMirror(ctx, e.Pusher)
				if err != nil {
					return nil, err
				}
				if !byAMirror {
					rejected[u.Ref] = "its commit " + e.Old.String() + " was forced off here; if you want that back, push it with Git"
				}
				break
			}
		}
	}
	return rejected, ctx.Err()
}

// mayLackAnUnsettledUpdate reports whether a lost part of the log may hold what moved a ref after the last import.
func mayLackAnUnsettledUpdate(log api.Log, tip object.ID) bool {
	last := slices.IndexFunc(log.Entries, func(e api.LogEntry) bool { return byAMove.MatchString(e.Pusher) })
	settled := last >= 0 && (log.Entries[last].New == tip || log.Entries[last].Time.After(log.LostBefore))
	return !log.LostBefore.IsZero() && !settled
}

// Log returns what is left of a ref's latest updates. An update that it lacks may still have happened.
func (t Target) Log(ctx context.Context, ref string) (api.Log, error) {
	var log api.Log
	err := t.client.Do(ctx, http.MethodGet, api.RefPath(t.repo, "/log", ref)+"?limit=1000&partial=true", nil, &log)
	return log, err
}
