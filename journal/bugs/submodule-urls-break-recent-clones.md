# A submodule's URL that Coppice accepted would fail recent Git's check

**How it showed.** It was found by reading Git's source. Since version 2.44 its check refuses a URL such as
`https://example.com:user/lib`, so one in trunk's history would stop every such clone with `transfer.fsckObjects`.

**Cause.** Coppice had the rule of Git 2.39, which its tests compare it with, and which asks only for a host.

**Fix.** A URL for HTTP or FTP must be one that Git can normalise: a plain host, a port from 1 to 65535, whole escapes,
and no `..` above the root. The rule was taken from the source, and has not been compared with a recent Git's answers.

**Cost.** A new `.gitmodules` with such a URL is refused, though an older Git would take it.

**Test.** `TestASubmoduleURLThatRecentGitCannotNormaliseIsRefused` in `internal/git/object`.
