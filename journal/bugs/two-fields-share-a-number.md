# Two fields of a message shared a number

**Found by** `TestOneShardKeepsTheContract`. No release has it. A swap's reply gained field 6, which the answer to a merge, that embeds it, already used for the size of its set. That size then came back as 0.

**Fix.** The new field is 8.
