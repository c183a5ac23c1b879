# Searches for ids that do not exist made a third of a busy cluster's calls

**How it showed.** In `twenty-four`, about eight fetches a second ask for such an id. The nodes read 7,400 pack blocks a second, and hardly any of those fetches was answered in 60 s.

**Cause.** A search read ahead every pack of 256 lines, though their filters lacked only the last pack, or none. A request did so for 273 lines, searched 128, and then left
the rest to a shared search. That search began without trunk, so no filter could rule out a line that borrows from trunk.

**Fix.** A search reads ahead only what the filters lack, and only the lines that it may search without a permit. It reads none of the listed lines if a shared search of
the repository is to come. A shared search begins with trunk.

**Cost.** During a flood of such fetches, one for a commit that the index has lost waits for the shared search, even if its line is among the first 128.

**Test.** `TestASecondExhaustiveSearchReadsOnlyWhatTheLinesHaveGained` and the two after it, in `internal/service/fetch`.
