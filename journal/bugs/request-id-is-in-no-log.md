# The request id of an error was in no log

- **Found by** a model that checked its record of clients' requests against the nodes' logs.
- **How it showed.** Of 7,628 ids that users were shown, 12 were in no log.
- **Cause.** The log is paced, so that clients cannot fill a disk. A request past the pace left only a debug line. So did every refusal for overload or for a lost race.
- **Fix.** Such requests share one line a second for each status, which lists their ids. Strangers' burst of full lines went from 20 to 10.
- **What is left.** A log cannot be both bounded and complete. A shared line holds 2,000 ids, or 250 of strangers', and counts the rest. A process that ends loses its last second of them.
  The 401 with which Git is asked for its token is still a debug line, since every command begins with one.
- **Cost.** A flood of bad tokens writes about 4 KB more a second, and a flood of other refusals 34 KB for each status.
- **Test.** `TestARefusalPastThePaceOfTheLogCanStillBeFoundByItsID`. `TestEveryRefusalOfAFloodCanBeFoundByItsID` is expected to fail.
