package mergequeue

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// maxChangeIDs bounds the trailers that name one commit (I7). A squash may keep several.
	maxChangeIDs = 4
	// namedAtOnce bounds the changes whose commits are read side by side, and namesCached those whose names a node keeps in memory.
	namedAtOnce, namesCached = 16, 16 << 10
)

// names returns what a commit calls itself.
func (c commit) names() (names []string) {
	if _, rest, found := strings.Cut(c.headers, "\nchange-id "); found {
		id, _, _ := strings.Cut(rest, "\n")
		names = append(names, id)
	}
	var ids []string
	for _, trailer := range trailers(c.message) {
		if key, id, _ := strings.Cut(trailer, ":"); strings.EqualFold(strings.TrimRight(key, " \t"), "Change-Id") {
			ids = append(ids, strings.TrimSpace(id))
		}
	}
	names = append(names, ids[max(len(ids)-maxChangeIDs, 0):]...)
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// scissors begins what Git leaves out of a message that is being edited.
const scissors = "# ------------------------ >8 ------------------------"

// trailers returns the lines of a message's last paragraph, unless that is its subject. As Git does, it first leaves out the
// comments and the note of conflicts at the end.
func trailers(message string) []string {
	var last, paragraph []string
	var paragraphs int
	isTail, inConflicts := false, false
	for line := range strings.Lines(message) {
		line = strings.TrimRight(line, " \t\r\n")
		if line == scissors {
			break
		}
		inConflicts = line == "Conflicts:" || inConflicts && (line == "" || line[0] == '\t' || line[0] == '#')
		switch {
		case line == "":
			paragraph, isTail = nil, false
		case line[0] == '#' && paragraphs > 0, inConflicts:
		default:
			if !isTail {
				paragraphs++
			}
			paragraph, isTail = append(paragraph, line), true
			last = paragraph
		}
	}
	if paragraphs < 2 {
		return nil
	}
	return last
}

// versionsOf gives each name to the last of some commits that has it. given has those that commits got by -o change.
func versionsOf(commits []commit, given map[object.ID]string) checks.Versions {
	versions := checks.Versions{}
	for _, c := range commits {
		for _, name := range append(c.names(), given[c.id]) {
			if name != "" {
				versions[checks.NameKey(name)] = c.id
			}
		}
	}
	return versions
}

// outdates reports whether a later change has another version, under some name, than an earlier one. A change may grow under its name,
// and so leave others that are built on its first commits. Those have no other version, and bring none.
func outdates(later, earlier *checks.Change, name string) bool {
	pushed, isPushed := later.Versions[name]
	old, wasPushed := earlier.Versions[name]
	keepsOld := old != earlier.Commit && slices.Contains(later.Commits, old)
	restsOnPart := pushed != later.Commit && slices.Contains(earlier.Commits, pushed)
	return isPushed && wasPushed && pushed != old && !keepsOld && !restsOnPart
}

type keptRef struct {
	repo cluster.RepoID
	ref  string
}

// name reads the commits of some waiting changes that an earlier release has saved, and sets Named in each that it can.
func (l *Lander) name(ctx context.Context, repo *cluster.Repo, changes []*checks.Change) error {
	var reading panics.Group
	reading.SetLimit(namedAtOnce)
	for _, c := range changes {
		reading.Go(func() error {
			versions, known := l.namesByRef.GetIfPresent(keptRef{repo.ID, c.Ref})
			if !known {
				view := branchView{lander: l, reader: l.config.Store.NewReader(repo)}
				commits, err := view.commitsOf(ctx, c)
				if err != nil && !errors.Is(err, refdb.ErrNoLine) { // A round drops a change whose ref is gone.
					view.reader.RestartIfGone(err)
					return err
				}
				versions = versionsOf(commits, nil)
				l.namesByRef.Set(keptRef{repo.ID, c.Ref}, versions)
			}
			for name, id := range versions {
				c.AddVersion(name, id)
			}
			c.Named = true
			return nil
		})
	}
	return reading.Wait()
}

func (v *branchView) commitsOf(ctx context.Context, c *checks.Change) ([]commit, error) {
	kept, err := v.openKept(ctx, c)
	if err != nil {
		return nil, err
	}
	defer kept.close()
	commits := make([]commit, len(c.Commits))
	for i, id := range c.Commits {
		if commits[i], err = kept.commit(ctx, id); err != nil {
			return nil, err
		}
	}
	return commits, nil
}
