# An import wound a rewound branch forward

**How it showed.** A model testing 065f5527 from outside found it. The guide's last import brought back a commit that had been forced off here, and that the mirror had left off.

**Cause.** Any fast-forward was taken for new work.

**Fix.** An import names and leaves a branch if the ref log shows that a person forced off a tip which it would bring back. With no such entry, as when the log is off or has expired, it still cannot tell.

**Cost.** One read of the log for each branch that it moves.

**Test.** `import-spares-a-rewind.txtar`.
