# An archive left a Japanese file in UTF-8

**How it showed.** A model testing the fixes since 065f5527 from outside found it. A Shift-JIS file with a backslash, or an EUC-JP file with a wave dash, came unconverted.

**Cause.** Go has the web's tables, and Git uses iconv's. A character that Go's lacked was taken for one that Git could not convert either.

**Fix.** Every known encoding was compared with glibc's, for each character up to U+FFFF. `charset/tables.go` mends the differences, or fails the archive where they follow no rule.

**Cost.** Rare characters of six encodings fail an archive. [Other differences](archive-still-leaves-cp932-in-utf-8.md) were left at first. As in `git log`, a backslash in a Shift-JIS message is a yen sign.

**Test.** `TestWhatIconvReadsIsWrittenAsItWritesOrRefused`.
