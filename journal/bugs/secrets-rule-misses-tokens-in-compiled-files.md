# The rule on secrets misses tokens in compiled files

**Found by** a model testing from outside. Release 0.5 has it too.

**How it showed.** A committed `.pyc` had three services' keys in plain text, and passed.

**Cause.** A token must begin a word, and the byte before each was its length, which read as a letter or a digit.

**Fix.** In a binary file, a token may follow such a byte if it is at least that long. That leaves out most symbols whose names only end in a token's prefix.

**Test.** `TestATokenThatFollowsItsLengthInACompiledFileIsFound`.
