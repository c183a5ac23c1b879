# A mirror never brings a file that came late

**Found by** a model testing from outside.

**How it showed.** One round named a file in Git LFS as missing, and its author then sent it to the old server. The next round said that it was in step, and neither brought nor named it.

**Cause.** A tip is settled once its files were copied or named, and nothing keeps what was missing.

**Still open.** No fix has been tried. Keep a note of each missing file, and ask again at each start.

**Test.** [The script](../../test/bugs/mirror-never-brings-a-file-that-came-late.sh).
