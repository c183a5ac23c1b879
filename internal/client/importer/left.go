package importer

import (
	"context"
	"strings"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
)

// Left is what a source has that an import does not bring.
type Left struct {
	// Refs counts those that are neither branches nor tags, by the first two parts of their names.
	Refs map[string]int `json:"refs,omitempty"`
	// LFSFiles are those in Git LFS that neither the source nor the server has.
	LFSFiles []lfs.Pointer `json:"lfs_files,omitempty"`
}

// Left finds the refs that an import of the source will not bring.
func (s *Source) Left(ctx context.Context) (left Left, err error) {
	left.Refs, err = s.otherRefs(ctx)
	return left, err
}

// otherRefs counts no remote-tracking ref that is the same as the branch of its name.
func (s *Source) otherRefs(ctx context.Context) (map[string]int, error) {
	brought := make(map[Ref]bool, len(s.Refs))
	for _, ref := range s.Refs {
		brought[ref] = true
	}
	lines, err := s.Git(ctx, nil, "", "for-each-ref", "--format=%(if)%(symref)%(then)%(else)%(objectname) %(refname)%(end)")
	counts := map[string]int{}
	for _, line := range lines {
		digits, name, _ := strings.Cut(line, " ")
		id, _ := object.ParseID(digits) // Git has printed it.
		parts := strings.SplitN(name, "/", 4)
		if parts[1] == "remotes" && !brought[Ref{name, id}] {
			name = "refs/heads/" + parts[len(parts)-1]
		}
		if !brought[Ref{name, id}] {
			counts["refs/"+parts[1]]++
		}
	}
	if len(counts) == 0 {
		return nil, err
	}
	return counts, err
}
