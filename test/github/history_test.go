package github

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-github/v93/github"
)

const emptyTree = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"

func (s site) checkRefs(t *testing.T) {
	var refs, tips strings.Builder
	for _, ref := range answer(s.Git.ListMatchingRefs(t.Context(), owner, repo, "")) {
		fmt.Fprintf(&refs, "%s %s\t%s\n", ref.Object.GetSHA(), ref.Object.GetType(), ref.GetRef())
		same(t, "a ref alone", answer(s.Git.GetRef(t.Context(), owner, repo, ref.GetRef())).String(), ref.String())
		if ref.Object.GetType() == "tag" {
			tag := answer(s.Git.GetTag(t.Context(), owner, repo, ref.Object.GetSHA()))
			same(t, ref.GetRef(), strings.TrimSpace(fmt.Sprintln(tag.Object.GetSHA(), tag.Tagger.GetName(), tag.GetMessage())),
				asJSON(s.git.Run("for-each-ref", "--format=%(object) %(taggername) %(contents)", ref.GetRef())))
		}
	}
	same(t, "the refs", refs.String(), s.git.Run("for-each-ref", "refs/heads", "refs/odd", "refs/tags")+"\n")
	for branch, err := range s.Repositories.ListBranchesIter(t.Context(), owner, repo, &github.BranchListOptions{ListOptions: github.ListOptions{PerPage: 1}}) {
		alone := answer(s.Repositories.GetBranch(t.Context(), owner, repo, must(branch, err).GetName(), 0))
		same(t, "a branch alone", alone.Commit.GetSHA(), branch.Commit.GetSHA())
		fmt.Fprintln(&tips, branch.GetName(), branch.Commit.GetSHA())
	}
	for tag, err := range s.Repositories.ListTagsIter(t.Context(), owner, repo, nil) {
		fmt.Fprintln(&tips, must(tag, err).GetName(), tag.Commit.GetSHA())
		same(t, "a tag's commit", answer(s.Repositories.GetCommitSHA1(t.Context(), owner, repo, "tags/"+tag.GetName(), "")), tag.Commit.GetSHA())
	}
	names := s.git.Pipe(nil, "for-each-ref", "--format=%(refname)^{} %(refname:lstrip=2)", "refs/heads", "refs/tags")
	same(t, "branches and tags", tips.String(), string(s.git.Pipe(names, "cat-file", "--batch-check=%(rest) %(objectname)")))
}

// checkShortIDs finds commits on trunk and off it. The twins share their first four digits.
func (s site) checkShortIDs(t *testing.T) {
	if os.Getenv("COPPICE_HISTORY") != "" {
		t.Skip("it needs the history that is made here")
	}
	for _, name := range []string{"main~1", "team/x/topic"} {
		id := s.git.Run("rev-parse", name)
		same(t, "a short id", answer(s.Repositories.GetCommitSHA1(t.Context(), owner, repo, strings.ToUpper(id[:9]), "")), id)
	}
	for short, words := range map[string]string{s.git.Run("rev-parse", "twin0")[:4]: "422 that short id is ambiguous", "0123456789a": "422 No commit found"} {
		if _, _, err := s.Repositories.GetCommit(t.Context(), owner, repo, short, nil); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("%s gives %v", short, err)
		}
	}
}

func (s site) checkCommits(t *testing.T) {
	for _, id := range sample(strings.Fields(s.git.Run("rev-list", "--branches")), 1000) {
		c, response, err := s.Repositories.GetCommit(t.Context(), owner, repo, id, nil)
		for must(response, err).NextPage > 0 {
			var more *github.RepositoryCommit
			more, response, err = s.Repositories.GetCommit(t.Context(), owner, repo, id, &github.ListOptions{Page: response.NextPage})
			c.Files = append(c.Files, must(more, err).Files...)
		}
		object, total := answer(s.Git.GetCommit(t.Context(), owner, repo, id)), 0
		var parents []string
		for _, parent := range object.Parents {
			parents = append(parents, parent.GetSHA())
		}
		for _, text := range []*github.Commit{c.Commit, object} {
			got := fmt.Sprintln(text.Tree.GetSHA(), parents, text.Author.GetName(), text.Author.GetEmail(), text.Committer.Date.Unix(), text.GetMessage())
			same(t, id, strings.TrimSpace(got), asJSON(s.git.Run("log", "-1", "--format=%T [%P] %an %ae %ct %B", id)))
		}
		for _, f := range c.Files {
			total += f.GetChanges()
		}
		same(t, "the total of "+id, fmt.Sprint(c.Stats.GetTotal()), fmt.Sprint(total))
		text := answer(s.Repositories.GetCommitRaw(t.Context(), owner, repo, id, github.RawOptions{Type: github.Diff}))
		s.checkDiff(t, append(parents, emptyTree)[0]+".."+id, c.Files, text)
	}
}

var statusLetters = map[string]string{"added": "A", "removed": "D", "modified": "M", "renamed": "R", "changed": "T"}

func (s site) checkDiff(t *testing.T, between string, files []*github.CommitFile, text string) {
	same(t, "the diff of "+between, text, string(s.git.Pipe(nil, "diff", "--full-index", "--minimal", between)))
	var got strings.Builder
	text, hunksLeft := asJSON(text), 0
	for _, f := range files {
		fmt.Fprintf(&got, "%s\x00%s\x00", statusLetters[f.GetStatus()], strings.TrimPrefix(f.GetPreviousFilename()+"\x00"+f.GetFilename(), "\x00"))
		counts := fmt.Sprint(strings.Count(f.GetPatch(), "\n+"), strings.Count(f.GetPatch(), "\n-"))
		same(t, "the counts of "+f.GetFilename(), fmt.Sprint(f.GetAdditions(), f.GetDeletions()), counts)
		text = strings.Replace(text, f.GetPatch(), "", 1)
		if f.GetStatus() == "changed" { // Git prints a deletion and a creation.
			hunksLeft += 2
		}
	}
	same(t, "the hunks that no patch has, of "+between, fmt.Sprint(strings.Count(text, "\n@@ ")), fmt.Sprint(hunksLeft))
	want := regexp.MustCompile(`\bR\d{3}\x00`).ReplaceAllString(s.git.Run("diff", "-z", "--name-status", between), "R\x00")
	same(t, "the files of "+between, got.String(), asJSON(want))
}

func (s site) checkLogs(t *testing.T) {
	check := func(asked github.CommitsListOptions, args ...string) {
		want := s.git.Run(append([]string{"--literal-pathspecs", "rev-list"}, args...)...)
		asked.PerPage = 3 + len(want)/400
		var got []string
		for c, err := range s.Repositories.ListCommitsIter(t.Context(), owner, repo, &asked) {
			got = append(got, must(c, err).GetSHA())
		}
		same(t, fmt.Sprint("the log of ", args), strings.Join(got, "\n"), want)
	}
	for _, branch := range strings.Fields(s.git.Run("branch", "--format=%(refname:short)")) {
		check(github.CommitsListOptions{SHA: branch}, branch)
	}
	files := s.fields("ls-tree", "-z", "-r", "--name-only", "HEAD~3")
	for _, name := range append(sample(files, 40), "absent", "twin/1", files[0]+"/below") {
		check(github.CommitsListOptions{Path: name}, "HEAD", "--", name)
		if folder := path.Dir(name); folder != "." {
			check(github.CommitsListOptions{Path: folder}, "HEAD", "--", folder)
		}
	}
	check(github.CommitsListOptions{Path: "."}, "HEAD", "--", ".")
	check(github.CommitsListOptions{Path: "./" + files[0]}, "HEAD", "--", files[0])
	date := s.git.Run("log", "-1", "--format=%ct", "HEAD~2")
	check(github.CommitsListOptions{Since: time.Unix(must(strconv.ParseInt(date, 10, 64)), 0)}, "--max-age="+date, "HEAD")
	check(github.CommitsListOptions{Until: time.Unix(must(strconv.ParseInt(date, 10, 64)), 0), Path: files[0]}, "--min-age="+date, "HEAD", "--", files[0])
	for _, author := range []string{"a@example.com", "c@example.com"} {
		check(github.CommitsListOptions{Author: author}, "--author="+author, "HEAD")
	}
}

func (s site) checkComparisons(t *testing.T) {
	names := append(strings.Fields(s.git.Run("branch", "--format=%(refname:short)")), "HEAD~3^1")
	names = append(names, sample(strings.Fields(s.git.Run("rev-list", "--branches", "--skip=4", "--max-count=400")), 6)...)
	// Git's own A..B can be wrong where dates are out of order.
	logs := map[string][]string{}
	for _, name := range names {
		logs[name] = strings.Fields(s.git.Run("rev-list", "--reverse", name))
	}
	only := func(tip, other string) []string {
		return slices.DeleteFunc(slices.Clone(logs[tip]), func(id string) bool { return slices.Contains(logs[other], id) })
	}
	for _, base := range names {
		for _, head := range names[1:] {
			between := base + "..." + head
			bases, unrelated := s.git.Try(nil, "merge-base", "--all", base, head)
			c, _, err := s.Repositories.CompareCommits(t.Context(), owner, repo, base, head, nil)
			if unrelated != nil && strings.Contains(fmt.Sprint(err), "No common ancestor") {
				continue
			}
			if !strings.Contains(string(bases), must(c, err).MergeBaseCommit.GetSHA()) {
				t.Errorf("the merge base of %s is %s, want %s", between, c.MergeBaseCommit.GetSHA(), bases)
			}
			want := only(head, base)
			same(t, between, fmt.Sprint(c.GetBehindBy(), c.GetAheadBy()), fmt.Sprint(len(only(base, head)), len(want)))
			var ahead []string
			for _, commit := range c.Commits {
				ahead = append(ahead, commit.GetSHA())
			}
			same(t, between, strings.Join(ahead, "\n"), strings.Join(want[max(0, len(want)-250):], "\n"))
			if len(c.Files) < 300 { // GitHub shows no more.
				text := answer(s.Repositories.CompareCommitsRaw(t.Context(), owner, repo, base, head, github.RawOptions{Type: github.Diff}))
				s.checkDiff(t, c.MergeBaseCommit.GetSHA()+".."+head, c.Files, text)
			}
		}
	}
}
