# Long statuses stop every backup

**Found by** a model testing from outside.

**How it showed.** After one writer had reported 16,400 statuses of the longest kind, each backup failed: "a message has 298928335 bytes, and may have 268435456".

**Cause.** `readNotes` ends a page after 4,096 records, whatever their size. By reading, `readLog` likewise sends all the new packs of a slot's archive in one page.

**Still open.** No fix has been tried. End each page by its bytes too.

**Test.** [The script](../../test/bugs/long-statuses-stop-every-backup.sh).
