# Import and mirror passed over pointers that git-lfs reads

**How it showed.** A model testing 065f5527 from outside found it. Files whose pointers had empty lines, or the earliest URL, were neither brought nor named.

**Cause.** The parser knew only the form that git-lfs writes, and the least size was too large.

**Fix.** It takes all that git-lfs does.

**Cost.** A blob that only looks like a pointer is named as a missing file.

**Test.** `TestLooselyWrittenPointersAreRead`.
