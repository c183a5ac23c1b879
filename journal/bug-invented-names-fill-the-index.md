# Open: invented user names leave index entries that no quota counts

**How it showed.** A reader with a quota of 1,000 bytes a day cloned under 200 names, and each clone wrote to the index.

**Cause.** What was served is remembered for each user name for 90 days, and for each address for 7. A writer also has a view
for each name. By reading, the note of a shallow boundary is kept for each name too, and sometimes for good. A client can invent
both names and addresses.

**Fix.** None has been tried. To charge every such write would spend an honest fleet's quota on entries that only replace
others, and to tell a new entry from those takes a read. Once a quota is spent, what was served could be forgotten at the cost of
larger pushes. But a view or a note cannot be, since a fetch would then go wrong, so a quota would have to refuse fetches.

**Cost.** None.

**Test.** `TestAQuotaBoundsWhatInventedUserNamesStore` in `internal/server/gateway`, which is expected to fail.
