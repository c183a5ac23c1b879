package mergequeue

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
)

// BranchOf returns the branch whose queue has made a ref.
func BranchOf(ref string) string {
	name, isCandidate := strings.CutPrefix(ref, cluster.CandidatePrefix)
	if !isCandidate {
		name = strings.TrimPrefix(ref, cluster.EnqueuedPrefix)
	}
	return "refs/heads/" + path.Dir(name)
}

// PartsOf returns the commits that a squash lists as its parts. The caller must know that the queue made it.
func PartsOf(commit []byte) []object.ID {
	headers, _, _ := bytes.Cut(commit, []byte("\n\n"))
	return slices.DeleteFunc(parseParts(string(headers)), object.ID.IsZero)
}
