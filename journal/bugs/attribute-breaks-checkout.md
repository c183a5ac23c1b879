# One line of `.gitattributes` kept every clone from checking out

**How it showed.** A model that went through the list of promises found it. A writer pushed `*.png working-tree-encoding`, and every clone then ended
with "true/false are no valid working-tree-encodings".

**Cause.** The check of that file went by Git's fsck, which looks only at sizes. A checkout dies if the attribute is set and has no value.

**Fix.** A new `.gitattributes` with such a line is refused. A second model got past that with a link, whose target Git reads as the file, and with
a byte order mark before a `#`. Those are refused too.

**Cost.** It is refused even if the line matches no file yet. A history that has one must be imported, or pushed with `-o lenient`.

**Test.** `TestAttributesThatNoCloneCouldCheckOutAreRefused` in `internal/git/object`, and `attributes-as-a-link.txtar`.
