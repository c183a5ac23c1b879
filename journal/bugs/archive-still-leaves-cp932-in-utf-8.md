# An archive left a CP932 file in UTF-8

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** A CP932 file with a wave dash came unconverted. In several other encodings, files that Git leaves alone came converted.

**Cause.** [The earlier comparison](archive-leaves-a-japanese-file-in-utf-8.md) with iconv took only the characters that it both writes and reads back.

**Fix.** The tables now also have the characters that iconv writes as others, and omit those that it cannot write. The invisible tags of some flags, which it drops, fail the archive.
As in Git, a file in ISO-2022-JP does not shift back to ASCII at its end.

**Cost.** None.

**Test.** `TestWhatIconvReadsIsWrittenAsItWritesOrRefused` now compares every character up to U+FFFC.
