# A push that searched the shared lines read them one at a time

**How it showed.** In `twenty-four`, pushes to the repository whose trunk is forced took up to a minute, and one went unanswered in a rolling restart. A node that
was stopping waited out its 23 s for another. Their stacks were in the search for a parent.

**Cause.** That search read the records of up to 256 shared lines in turn. Each read that took over 50 ms also fetched all 256 copies from the index again.
The packs of trunk's former lines were opened in turn too.

**Fix.** One read asks for all those records, and their packs are opened side by side.

**Cost.** Such a search waits up to a second for a shard that is down, where it waited 50 ms for each line there. It opens the packs of all of trunk's former lines,
though one of the first may hold the commit.

**Test.** `TestAPushThatSearchesManySharedLinesDoesNotReadThemInTurn` in `internal/service/push`.
