# Each command of a push kept a whole record, and cost work for every other command

**How it showed.** Commands that all named one busy ref kept 4 KB each, and were charged 800 bytes. A gzipped request can
hold over 300,000.

**Cause.** The charge went by the length of a command, and the record stayed until the push ended. Besides, each command
looked through all the push's options, and perhaps all its refs, on no budget and whether or not the client had left.

**Fix.** A finished update lets its record go. A push keeps 1 MiB of the others, and reads the rest again when their turn
comes. A batch of reads needs a memory permit. Repeated options count once, and whether the refs were shown is asked once.

**Cost.** A push that moves over about 1,500 existing refs makes one more read for each of the rest. A push of over 256 refs
queues for a memory permit while it reads.

**Test.** `TestAPushKeepsFewRecordsHoweverManyCommandsItHas` and `TestAPushAsksOnceWhetherItsRefsWereShown` in
`internal/service/push`.
