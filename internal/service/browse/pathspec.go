package browse

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

// A pathspec chooses files, as gitglossary(7) describes.
type pathspec struct {
	// text is the path or the pattern, and stem what comes before its first wildcard.
	text, stem string
	// glob matches what follows the stem, so that "**" crosses folders even there, as in Git. It is nil if there is no wildcard.
	glob                            func(string) bool
	excludes, ignoresCase, isFolder bool
}

var (
	pathspecMagic = regexp.MustCompile(`^:\([^)]*\)|^:[/!^]*:?`)
	longMagic     = strings.NewReplacer(":", "", "(", "", ")", "", "/", "top,", "!", "exclude,", "^", "exclude,")
)

func parsePathspec(ctx context.Context, asked string) (p pathspec, err error) {
	magic, isLiteral, crossesFolders := pathspecMagic.FindString(asked), false, true
	for word := range strings.SplitSeq(longMagic.Replace(magic), ",") {
		switch word {
		case "", "top":
		case "exclude":
			p.excludes = true
		case "icase":
			p.ignoresCase = true
		case "literal":
			isLiteral = true
		case "glob":
			crossesFolders = false
		default:
			return p, refuse("the pathspec magic %.100q is not served", word)
		}
	}
	_, last := path.Split(asked[len(magic):])
	p.text, p.isFolder = path.Clean(asked[len(magic):]), slices.Contains([]string{"", ".", ".."}, last)
	if first, _, _ := strings.Cut(p.text, "/"); first == "" || first == ".." {
		return p, refuse("%.200q is outside the repository", asked)
	} else if p.text == "." {
		p.text = ""
	}
	p.stem = p.text
	if at := strings.IndexAny(p.text, `*?[\`); at >= 0 && !isLiteral {
		pattern := p.text[at:]
		if p.stem = p.text[:at]; p.isFolder {
			pattern += "/"
		}
		p.glob, err = merge.Glob(ctx, objects{memory: new(budget.Room)}, pattern, merge.GlobOptions{CrossesFolders: crossesFolders, Folded: p.ignoresCase})
	}
	p.text, p.stem = p.fold(p.text), p.fold(p.stem)
	return p, err
}

func (p pathspec) fold(path string) string {
	if p.ignoresCase {
		return merge.Fold(path)
	}
	return path
}

func (p pathspec) matches(f File) bool {
	switch path := p.fold(f.Path); {
	case p.text == "" || strings.HasPrefix(path, p.text+"/"):
		return true
	case path == p.text:
		return !p.isFolder || f.Mode.Type() != object.TypeBlob
	case p.glob == nil:
		return false
	default:
		rest, hasStem := strings.CutPrefix(path, p.stem)
		return hasStem && p.glob(rest)
	}
}

// mayMatchIn reports whether f is a folder that has to be searched.
func (p pathspec) mayMatchIn(f File) bool {
	folder := p.fold(f.Path) + "/"
	isBelowStem := p.glob != nil && strings.HasPrefix(folder, p.stem)
	isOnTheWay := isBelowStem || strings.HasPrefix(p.text, folder)
	return f.Mode == object.ModeTree && isOnTheWay
}

// selects reports whether some pathspecs choose a file, or may choose something in a folder.
func selects(ctx context.Context, specs []pathspec, f File) (bool, error) {
	chosen, anyIncludes := false, false
	for _, p := range specs {
		if err := budget.Work(ctx, len(f.Path)*(1+len(p.text)-len(p.stem))); err != nil {
			return false, err
		}
		if !p.excludes {
			isWanted := p.matches(f) || p.mayMatchIn(f)
			chosen, anyIncludes = chosen || isWanted, true
		} else if f.Mode != object.ModeTree && p.matches(f) {
			return false, nil
		}
	}
	return chosen || !anyIncludes, nil
}

// pathspecs parses some, and refuses one that chooses nothing.
func (t Tree) pathspecs(ctx context.Context, asked []string) (specs []pathspec, _ error) {
	for _, text := range asked {
		p, err := parsePathspec(ctx, text)
		if err != nil {
			return nil, err
		}
		specs = append(specs, p)
		if !p.excludes && p.text == "" {
			continue
		}
		err = t.walk(ctx, t.Top(), func(f File) error {
			switch chosen, err := selects(ctx, []pathspec{p}, f); {
			case err != nil:
				return err
			case !chosen:
				return fs.SkipDir
			case p.matches(f) != p.excludes:
				return fs.SkipAll
			}
			return nil
		})
		if err == nil {
			return nil, refuse("the commit has no path %.200q", text)
		} else if !errors.Is(err, fs.SkipAll) {
			return nil, err
		}
	}
	return specs, nil
}
