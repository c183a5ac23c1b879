# An import of a plain folder brought the repository around it

**How it showed.** A model testing the fixes since 065f5527 from outside found it. The folder of a submodule that was not checked out gave its parent's history.

**Cause.** Git looks in the folders above.

**Fix.** The folder must be a Git directory, or have a sound `.git`, as for `git clone`.

One damaged file in Git LFS also stopped a whole import. A file whose upload fails is now hashed, and named as missing if it is damaged.

**Cost.** `import` and `mend` refuse a subfolder of a clone.

**Test.** `import-needs-a-whole-clone.txtar` and `mirror-passes-a-damaged-file.txtar`.
