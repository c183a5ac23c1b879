# A lost cache folder let the cache fill the disk

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With the folder deleted, a clone took the disk's reserve and put the node out of its groups.
- **Cause.** The guard measured by the folder's path, and let through what it could not measure.
- **Fix.** A lost folder is now measured by the nearest one above it.
- **Test.** `TestAFolderThatIsLostIsStillGuarded`.
- **Cost.** None. If the folder was a link to another disk, the wrong disk is measured.
