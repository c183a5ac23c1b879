# An import refused a .git folder with `core.worktree`

**Found by.** A model testing the fixes to mirrors and imports from outside.

**How it showed.** It said "not a Git repository".

**Cause.** The check against a folder within a repository expected `--git-dir` to print a dot.

**Fix.** It asks Git whether the folder itself, or its `.git`, is a repository.

**Cost.** One more Git command.

**Test.** `import-needs-a-whole-clone.txtar`.
