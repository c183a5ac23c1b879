# A change of policy or a revocation was made, though the API answered 503

**How it showed.** With one shard down, both were saved and in effect, and were answered with a status that means "not made". Only the message
said otherwise. A model testing clients under faults found it. A model then found two more by reading: `trust-disks` was saved and
answered 409 while a node was down, and a recovery that failed midway said that nothing was changed.

**Cause.** Each gave the status of the step that had failed, and not that of the whole call.

**Fix.** They answer 504, with a message that says what to do.

**Cost.** None.

**Test.** `TestAChangeThatIsSavedIsNeverCalledUnmade` in `internal/server/api`.
