# An import wound a rewound branch forward

**How it showed.** A model testing 065f5527 from outside found it. The guide's last import brought back a commit that had been forced off here, and that the mirror had left off.

**Cause.** Any fast-forward was taken for new work.

**Fix.** An import names and leaves a branch if the ref log shows that a person forced off a tip which it would bring back. It also leaves one that a person moved last, if the log is off or has expired, by [the same rule as a mirror](../mirror-agreements.md#a-fast-forward-may-undo-a-rewind).

**Cost.** One read for each branch that it moves, and its log if a person moved it last.

**Test.** `import-spares-a-rewind.txtar`.
