package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// apiShare is how many of the writes that could be commits by the API are sent so. They are recorded and judged as pushes.
const apiShare = 0.25

// fitsAPI reports whether a commit by the API means just what a push of the write does. It would create an absent ref.
func (w write) fitsAPI() bool {
	if w.new == nil || w.base == nil || w.new.tag {
		return false
	}
	isOneCommit := w.new.parent == w.base && len(w.new.merged) == 0 && w.new.tree != w.base.tree
	extendsTrunk := w.ref == record.Trunk && w.old == w.base
	isExact := w.ref == queue || extendsTrunk || w.option == createOnly
	isWhole := w.mishap == none || w.mishap == loseReply
	return isOneCommit && isExact && isWhole
}

// inGitsWords translates the refusals that the API words otherwise.
var inGitsWords = map[string]string{"not where you expected": "fetch first", "is no commit of this repository": "missing parent"}

// commitByAPI is post for a write that fitsAPI. Given the same date, the server must make the very same commit.
func (c client) commitByAPI(ctx context.Context, w write) (*protocol.Report, error) {
	parsed, _ := object.ParseCommit(c.graph.item(w.new.id).content()) // It is our own.
	author := object.ParseSignature(parsed.Author)
	body, _ := json.Marshal(map[string]any{ // Its types cannot fail.
		"ref": w.ref, "parent": w.base.id, "message": string(parsed.Message), "options": strings.Fields(w.option),
		"author": map[string]any{"name": author.Name, "email": author.Email, "date": time.Unix(author.Time, 0).UTC()},
		"files":  c.graph.edits("", w.base.tree, w.new.tree),
	})
	header := http.Header{"Content-Type": {"application/json"}}
	reply, err := c.call(ctx, http.MethodPost, "/api/v1/repos/"+c.Repo+"/commits", header, bytes.NewReader(body))

	result := protocol.Result{Ref: w.ref}
	var made struct{ Commit, New object.ID }
	var refusal struct{ Error string }
	switch answer, refused := errors.AsType[*statusError](err); {
	case refused && json.Unmarshal(reply, &refusal) == nil:
		result.Reason, err = reasonOf(answer.status, refusal.Error), nil
	case err == nil:
		if err = json.Unmarshal(reply, &made); made.Commit != w.new.id {
			c.Log.Violation("reported", "the API was asked for the commit %s, and answered %s", w.new.id, reply)
		}
		result.Actual.New = made.New
	}
	return &protocol.Report{Results: []protocol.Result{result}}, err
}

func reasonOf(status int, message string) string {
	for ours, gits := range inGitsWords {
		if strings.Contains(message, ours) {
			return gits
		}
	}
	if status == http.StatusGatewayTimeout {
		return "outcome unknown: " + message
	}
	return saysUnknown.ReplaceAllString(message, "") // Only the status may say so.
}

// edits returns the files that differ between two trees.
func (g *graph) edits(folder string, from, to object.ID) (files []map[string]any) {
	before, after := g.item(from).entries(), g.item(to).entries()
	for _, e := range before {
		if find(after, string(e.Name)).IsZero() {
			files = append(files, map[string]any{"path": folder + string(e.Name), "delete": true})
		}
	}
	for _, e := range after {
		switch path, old := folder+string(e.Name), find(before, string(e.Name)); {
		case old == e.ID:
		case e.Mode == object.ModeTree:
			files = append(files, g.edits(path+"/", old, e.ID)...)
		default:
			files = append(files, map[string]any{"path": path, "base64": g.item(e.ID).content()})
		}
	}
	return files
}
