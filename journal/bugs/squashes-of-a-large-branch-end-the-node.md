# Squashes of a large branch took a node past its memory

- **Found by** a model testing from outside.
- **How it showed.** One token made 48 pushes of one commit each, which squashed a private branch of 400,000 files. A node of 4 GiB passed that within a minute.
- **Cause.** A push was charged only for the objects that it sent, at 120 bytes each. It kept about 350 for every object that one commit adds, sent or copied.
- **Fix.** The check of connectivity pays as it grows, and so queues for permits. An object that was sent now waits in 72 bytes, since the pack knows the rest.
- **Cost.** One credential's large squashes take turns, and one that waits a minute is told to try again. A commit that copies more than its node can hold, which is about 3.5 million objects in 4 GiB, is refused.
- **Test.** `TestAPushPaysForTheObjectsThatItCopies`.
