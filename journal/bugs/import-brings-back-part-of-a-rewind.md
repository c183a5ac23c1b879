# An import brings back part of a rewind

**Found by** a model testing from outside.

**How it showed.** A mirrored branch gained a commit here, and was then forced back by two. The mirror held it. The guide's last import put the first of the two back, and named nothing.

**Cause.** [The earlier fix](import-winds-a-branch-forward.md) asks only whether the source has the very tip that was dropped.

**Fix.** [One rule](../mirror-agreements.md#a-fast-forward-may-undo-a-rewind) holds a branch if it would get any commit that was dropped. The import fetches the dropped tips into a temporary folder.

**Cost.** If the source lacks such a tip, and the grace period has ended, the branch is held.

**Test.** `import-spares-a-rewind.txtar`.
