# An import printed the secret of a URL

**How it showed.** A model testing 065f5527 from outside found it. It was given a URL in the place of a folder.

**Cause.** Its error repeated the argument.

**Fix.** A URL is refused in either place, and not repeated.

**Cost.** None.

**Test.** `import-needs-a-whole-clone.txtar`.
