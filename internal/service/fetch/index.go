package fetch

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// entryTTL is how long the index keeps an entry that a fetch wrote. Nothing else removes those.
const entryTTL = 180 * 24 * time.Hour

// maxIndexMisses is how many ids the index may lack before a step stops asking it, so that a request for thousands of
// made-up ids costs it little.
var maxIndexMisses = limit.Of(128, 3)

// inIndex searches the lines that the index names now.
func (s *search) inIndex(ctx context.Context) error {
	return s.ask(ctx, s.reader.TryIndexed, s.remaining(), maxIndexMisses)
}

// locate is the step that proves. Unless it fails, no line has as a root any of the first so many ids that it leaves missing.
func (s *search) locate(misses int) step {
	return func(ctx context.Context) error { return s.ask(ctx, s.reader.Locate, s.remaining(), misses) }
}

// onEveryRef finds all the commits that a ref reaches, however many others are missing. It asks the refs or the index,
// whichever has fewer to try.
func (s *search) onEveryRef(ctx context.Context) error {
	tooMany := min(len(s.missing), maxScannedKeys)
	names, err := firstRefs(s.reader.RefDB.List(ctx, refstore.Range{Repo: s.Repo.ID, Limit: tooMany}), tooMany)
	if err == nil && len(names) < tooMany {
		return s.scan(ctx, names)
	}
	return s.locate(math.MaxInt)(ctx)
}

// ask has objectdb look for some ids in batches, until it has missed so many.
func (s *search) ask(ctx context.Context, how func(context.Context, objectdb.Search) error, ids []object.ID, misses int) error {
	asked := objectdb.Search{Lacks: s.missing.has, Try: s.onLines}
	if s.content && s.Args.Filter != "" {
		asked.Within = s.commitsWith
	}
	for size := min(misses, maxIndexMisses); min(len(ids), misses) > 0 && !s.bucketFailed(); size = batchPacks {
		asked.IDs, ids = ids[:min(size, len(ids))], ids[min(size, len(ids)):]
		err := s.usage.work(ctx, len(asked.IDs)*stepsPerCall)
		if err == nil {
			err = how(ctx, asked)
		}
		if err := s.tolerate(ctx, err); err != nil {
			return err
		}
		for _, id := range asked.IDs {
			if s.missing.has(id) {
				misses--
			}
		}
	}
	return nil
}

// A treeless clone asks later for the root tree of each commit that it checks out, and is then sent all
// the trees below. Had it been given a root tree and not those, it would ask for each folder in turn.
// So it gets no tree of a private line either. The index knows only commits, so the fetch that leaves a
// root tree out first writes which commit has it. That stays true whichever lines the commit moves to.

// commitsPerTree is how many of the commits that have one tree are followed.
const commitsPerTree = 16

func treeKey(s *session, tree object.ID) index.Key {
	return index.Key{Kind: index.KindTree, Repo: s.Repo.ID, Name: string(object.SHA1.Bytes(&tree))}
}

// commitsWith returns the commits that are noted as having a tree or a blob.
func (s *session) commitsWith(ctx context.Context, id object.ID) ([]object.ID, error) {
	notes, err := s.reader.Index.Get(ctx, treeKey(s, id), commitsPerTree)
	commits := make([]object.ID, len(notes))
	for i, note := range notes {
		copy(object.SHA1.Bytes(&commits[i]), note.Member)
	}
	return commits, err
}

// indexTree lets the client ask later for the tree of a commit on a private line.
func (s *session) indexTree(ctx context.Context, commit objectdb.Root) error {
	return s.indexContent(ctx, commit.Tree, commit.ID)
}

// indexContent writes which commit has a tree or a blob.
func (s *session) indexContent(ctx context.Context, id, commit object.ID) error {
	return s.index(ctx, index.Entry{Key: treeKey(s, id), Member: string(object.SHA1.Bytes(&commit)), Stamp: clock.Now()})
}

// indexTrees is indexTree for the commits of the private lines among some spans. It returns the lines
// whose every tree and blob is in a commit, and so not those of refs that point straight at one.
func (s *session) indexTrees(ctx context.Context, spans objectdb.Scope) (map[line.ID]bool, error) {
	indexed := map[line.ID]bool{}
	private := slices.DeleteFunc(slices.Clone(spans), func(span objectdb.Span) bool { return span.Line.Shared() })
	return indexed, eachSpan(ctx, private, func(span objectdb.Span) error {
		for at := span.After + 1; at <= span.Last; at++ {
			root, err := span.Line.Root(ctx, at)
			if err == nil && root.Type == object.TypeCommit {
				err = errors.Join(s.usage.work(ctx, 1), s.indexTree(ctx, root))
			}
			if err != nil || root.Type != object.TypeCommit && len(root.Parents) == 0 {
				return err
			}
		}
		indexed[span.Line.ID] = true
		return nil
	})
}

// index adds an entry to the index, by the next flushIndex.
func (s *session) index(ctx context.Context, entry index.Entry) error {
	entry.TTL = entryTTL
	return s.unindexed.Add(ctx, entry)
}

func (s *session) flushIndex(ctx context.Context) error { return s.unindexed.Flush(ctx) }
