# A new node with an empty `packs` folder was refused, as being "in format 0"

**How it showed.** An operator who mounts a disk at `packs` before the first start was told to run the release that had written the folder.

**Cause.** A folder with no identity and no mark of its format counted as old if `packs` so much as existed. The same test decided whether the pack store had been wiped.

**Fix.** A folder that holds nothing, or only `lost+found`, counts as absent. The refusal of one that does hold data no longer names a format, since that is not known.

**Cost.** None.

**Test.** `TestAFolderWithOnlyANewFileSystemForItsPacksIsEmpty` in `internal/node`.
