// Package importer brings an existing repository into Coppice. It is a client: the local Git makes
// ordinary pushes, each of bounded size, so the server checks an import like anything else. It keeps no
// state of its own. The refs on the server say how far an import came, and the next one goes on from there.
package importer

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	// A long branch goes in steps of first-parent commits. A step is doubled if the last took under
	// half of stepTime, and halved if it took over twice that.
	firstStepCommits = 128
	maxStepCommits   = 32 << 10
	stepTime         = 20 * time.Second

	// Other refs go in batches, which are split until they bring at most maxBatchCommits.
	maxBatchRefs    = 512
	maxBatchCommits = 2048

	// maxStops bounds the tips that are known to be there when new commits are counted.
	maxStops = 256

	maxTries   = 4
	retryPause = time.Second
)

// ErrRefsDiffer ends an import that has brought all but the refs that it would have had to force.
var ErrRefsDiffer = errors.New("the server has other work on those refs")

// Target is the repository to import into.
type Target struct {
	// URL ends in .git. An administrator's Token also lets in the malformed objects of old histories.
	URL, Token string
	Trunk      string
}

type importer struct {
	*Source
	Target
	progress io.Writer
	// there holds the server's refs, and stops some commits whose history it is known to have.
	there map[string]string
	stops []string
	// done and total count refs.
	done, total int
	// rejections are Git's refusals to force some refs.
	rejections error
}

// Import gives the target every ref of the source that it lacks or is behind on. It forces nothing.
func Import(ctx context.Context, source *Source, target Target, progress io.Writer) error {
	im := &importer{Source: source, Target: target, progress: progress, there: map[string]string{}}
	lines, err := im.remote(ctx, "ls-remote", "--refs", target.URL+"/~")
	if err != nil {
		return err
	}
	for _, line := range lines {
		id, name, _ := strings.Cut(line, "\t")
		im.there[name] = id
	}
	if id := im.there[target.Trunk]; id != "" {
		im.stops = []string{id}
	}
	due := slices.DeleteFunc(slices.Clone(source.Refs), func(ref Ref) bool { return im.there[ref.Name] == ref.ID })
	im.total, im.done = len(source.Refs), len(source.Refs)-len(due)
	if im.done > 0 {
		fmt.Fprintf(progress, "%d of %d refs are already there\n", im.done, im.total)
	}

	// Trunk goes first, so that every other ref can rest on it.
	if i := slices.IndexFunc(due, func(ref Ref) bool { return ref.Name == target.Trunk }); i >= 0 {
		err := im.pushInSteps(ctx, due[i])
		if isRejection(err) && im.sharesHistory(ctx, due[i]) {
			err = im.passOver(err)
		}
		if err != nil {
			return err
		}
		due = slices.Delete(due, i, i+1)
	}
	// Once there is a refs/heads/refs/tags/v1, Git cannot push refs/tags/v1.
	slices.SortStableFunc(due, func(a, b Ref) int { return strings.Count(a.Name, "/refs/") - strings.Count(b.Name, "/refs/") })
	for batch := range slices.Chunk(due, maxBatchRefs) {
		if err := im.pushBatch(ctx, batch); err != nil {
			return err
		}
	}
	if err := source.checkRefs(ctx); err != nil || im.rejections == nil {
		return errors.Join(im.rejections, err)
	}
	return errors.Join(im.rejections, ErrRefsDiffer)
}

// isRejection reports whether Git refused to force some ref. It has then pushed the others, unless the server refused those.
func isRejection(err error) bool { return err != nil && strings.Contains(err.Error(), "[rejected]") }

// passOver keeps a rejection for the end of the import, and returns any error that is more than that.
func (im *importer) passOver(err error) error {
	if !isRejection(err) || strings.Contains(err.Error(), "[remote ") || strings.Contains(err.Error(), "fatal:") {
		return err
	}
	im.rejections = errors.Join(im.rejections, err)
	return nil
}

// sharesHistory reports whether the server has any commit of a branch. If not, the source may be the wrong repository.
func (im *importer) sharesHistory(ctx context.Context, branch Ref) bool {
	common, err := im.remote(ctx, "fetch", "--negotiate-only", "--negotiation-tip="+branch.ID, im.URL)
	return err == nil && len(common) > 0
}

func (im *importer) pushBatch(ctx context.Context, refs []Ref) error {
	tips := make([]string, len(refs))
	for i, ref := range refs {
		tips[i] = ref.ID
	}
	commits, err := im.revList(ctx, tips, im.stops, fmt.Sprint("--max-count=", maxBatchCommits+1))
	switch {
	case err != nil:
		return err
	case len(commits) > maxBatchCommits && len(refs) > 1:
		if err := im.pushBatch(ctx, refs[:len(refs)/2]); err != nil {
			return err
		}
		return im.pushBatch(ctx, refs[len(refs)/2:])
	case len(commits) > maxBatchCommits && strings.HasPrefix(refs[0].Name, "refs/heads/"):
		return im.passOver(im.pushInSteps(ctx, refs[0]))
	}
	if err := im.passOver(im.push(ctx, refs...)); err != nil {
		return err
	}
	im.done += len(refs)
	fmt.Fprintf(im.progress, "%d of %d refs\n", im.done, im.total)
	return nil
}

// pushInSteps moves a branch along its first parents, so that each of those covers all before it.
func (im *importer) pushInSteps(ctx context.Context, branch Ref) error {
	path, err := im.steps(ctx, branch)
	if err != nil {
		return err
	}
	for at, step := 0, firstStepCommits; at < len(path); {
		at = min(at+step, len(path))
		start := time.Now()
		if err := im.push(ctx, Ref{branch.Name, path[at-1]}); err != nil {
			return err
		}
		if took := time.Since(start); took < stepTime/2 {
			step = min(2*step, maxStepCommits)
		} else if took > 2*stepTime {
			step = max(step/2, 1)
		}
		fmt.Fprintf(im.progress, "%s: %d%% (%d of %d commits along it)\n", branch.Name, 100*at/len(path), at, len(path))
	}
	im.done++
	if len(im.stops) < maxStops {
		im.stops = append(im.stops, branch.ID)
	}
	return nil
}

// steps returns the commits that a branch can be fast-forwarded through, ending with its tip.
func (im *importer) steps(ctx context.Context, branch Ref) ([]string, error) {
	tip := []string{branch.ID}
	path, err := im.revList(ctx, tip, im.stops, "--first-parent", "--reverse")
	if from := im.there[branch.Name]; err == nil && from != "" {
		// Git refuses this if it lacks that commit, and the push will then say what is wrong.
		descendants, _ := im.revList(ctx, tip, []string{from}, "--ancestry-path")
		slices.Sort(descendants)
		path = slices.DeleteFunc(path, func(id string) bool {
			_, found := slices.BinarySearch(descendants, id)
			return !found
		})
	}
	if len(path) == 0 {
		path = tip
	}
	return path, err
}

// push tries again after a failure, as a repeated push is harmless, but not after a refusal.
func (im *importer) push(ctx context.Context, refs ...Ref) error {
	url := im.URL
	if slices.ContainsFunc(refs, func(ref Ref) bool { return im.there[ref.Name] != "" }) {
		url += "/~" // A push may be refused a ref that it is not shown.
	}
	args := []string{
		"push", "--quiet", "--no-verify", "--no-follow-tags", "--no-signed", "--recurse-submodules=no",
		"--push-option=lenient", url,
	}
	for _, ref := range refs {
		if twin := im.takenFor(ref.Name); twin != "" {
			return fmt.Errorf("%s cannot be pushed, since Git would take it for %s, which the server has; "+
				"rename that one in the source, and delete it on the server", ref.Name, twin)
		}
		args = append(args, ref.ID+"^{object}:"+ref.Name) // Git would take a bare id for a branch of that name.
	}
	for try := 1; ; try++ {
		_, err := im.remote(ctx, args...)
		for _, ref := range refs {
			if err == nil || isRejection(err) && im.there[ref.Name] == "" {
				im.there[ref.Name] = ref.ID
			}
		}
		if err == nil || try == maxTries || ctx.Err() != nil || isRejection(err) {
			return err
		}
		fmt.Fprintln(im.progress, "a push failed, and is being tried again")
		time.Sleep(time.Duration(try) * retryPause)
	}
}

// takenFor returns another ref of the server's that Git would push to in place of the one named, if there is one.
func (im *importer) takenFor(name string) string {
	for _, rule := range []string{"refs/%s", "refs/heads/%s", "refs/tags/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD"} {
		if other := fmt.Sprintf(rule, name); im.there[other] != "" {
			return other
		}
	}
	return ""
}

// remote runs a command that talks to the server. The token stays off the command line, where
// anyone could read it.
func (im *importer) remote(ctx context.Context, args ...string) ([]string, error) {
	header := "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte("import:"+im.Token))
	env := []string{
		"LC_ALL=C", "GIT_CONFIG_COUNT=3", "GIT_CONFIG_KEY_0=http.extraHeader", "GIT_CONFIG_VALUE_0=" + header,
		// Git cannot negotiate without these, and the user may have set others.
		"GIT_CONFIG_KEY_1=protocol.version", "GIT_CONFIG_VALUE_1=2",
		"GIT_CONFIG_KEY_2=fetch.negotiationAlgorithm", "GIT_CONFIG_VALUE_2=default",
	}
	return im.git(ctx, env, "", args...)
}
