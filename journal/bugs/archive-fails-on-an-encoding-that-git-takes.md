# An archive failed on an encoding that Git takes

- **Found by** a model testing 7bda1541 from outside. The fix that [converts files as Git does](archive-converts-files-unlike-git.md) caused it.
- **How it showed.** One file with `working-tree-encoding=UTF-8-BOM` or `UCS-2LE` failed every archive of its repository.
- **Cause.** An unknown name fails the archive, since iconv may know it. The names for Unicode were known only in part, though editors use many, and iconv lacks most of those.
- **Fix.** All of glibc's forms of UTF-8, UTF-16, UTF-32 and UCS are known. So iconv lacks any other name of that family, and the file stays as it is, as in Git. Other unknown names still fail.
- **Test.** `TestEveryNameForUnicodeIsWrittenAsGitWritesIt`.
- **Cost.** None.
