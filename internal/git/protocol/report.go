package protocol

import (
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// Git shows these reasons as its own "[rejected]", with its usual advice.
const (
	ReasonFetchFirst = "fetch first"
	ReasonStaleInfo  = "stale info"
)

// Report is the server's answer to a push.
type Report struct {
	// UnpackError says what was wrong with the pack, and is empty if nothing was.
	UnpackError string
	Results     []Result
}

// Result is the outcome of one Update.
type Result struct {
	Ref string
	// Reason says why the update was not made, and is empty if it was.
	Reason string
	// Actual, unless its Ref is empty, is the update that the server made in place of the one asked
	// for. Only a client that asked for report-status-v2 is told.
	Actual Update
}

// Write writes the report in the version that the client asked for, if it asked for one. If it also
// asked for a sideband, w must write to a Sideband.
func (r *Report) Write(w *Writer, asked Capabilities) {
	v2 := asked.Has("report-status-v2")
	if !v2 && !asked.Has("report-status") {
		return
	}
	if r.UnpackError == "" {
		w.Line("unpack ok")
	} else {
		w.Line("unpack ", oneLine(r.UnpackError))
	}
	for _, result := range r.Results {
		if len(w.buf) > reportPieceBytes {
			_ = w.Send() // The last Send reports a failure.
		}
		if result.Reason != "" {
			w.Line("ng ", result.Ref, " ", oneLine(result.Reason))
			continue
		}
		w.Line("ok ", result.Ref)
		if actual := result.Actual; v2 && actual.Ref != "" {
			w.Line("option refname ", actual.Ref)
			f := object.FormatOf(actual.Old, actual.New)
			w.open().text("option old-oid ").idOf(f, actual.Old).closeLine()
			w.open().text("option new-oid ").idOf(f, actual.New).closeLine()
		}
	}
	w.Flush()
}

// A report of over reportPieceBytes is sent in pieces, so that it is never all in memory.
const reportPieceBytes = 32 << 10

func oneLine(message string) string { return strings.ReplaceAll(clip(message), "\n", " ") }

// ReadReport reads a report of either version.
func ReadReport(r *Reader) (*Report, error) {
	report := new(Report)
	if err := r.message(4*maxUpdatesBytes, report.addLine); err != nil {
		return nil, unexpected(err)
	}
	return report, nil
}

func (r *Report) addLine(line []byte) error {
	switch key, rest := cutWord(line); {
	case string(line) == "unpack ok":
	case string(key) == "unpack":
		r.UnpackError = string(rest)
	case string(key) == "ok":
		r.Results = append(r.Results, Result{Ref: string(rest)})
	case string(key) == "ng":
		ref, reason := cutWord(rest)
		if len(reason) == 0 {
			reason = []byte("no reason given")
		}
		r.Results = append(r.Results, Result{Ref: string(ref), Reason: string(reason)})
	case string(key) == "option" && len(r.Results) > 0:
		return r.Results[len(r.Results)-1].Actual.setOption(cutWord(rest))
	default:
		return malformed("%.100q does not belong in a report", line)
	}
	return nil
}

func (u *Update) setOption(key, value []byte) (err error) {
	switch string(key) {
	case "refname":
		u.Ref = string(value)
	case "old-oid":
		u.Old, err = parseID(value)
	case "new-oid":
		u.New, err = parseID(value)
	}
	return err
}
