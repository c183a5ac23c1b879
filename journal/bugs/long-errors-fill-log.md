# A reader wrote 250 KB to a node's log with each request

**How it showed.** It sent a long packet that began "ERR ", which was logged whole as a failure of the server.

**Cause.** The log was bounded in lines and not in their length.

**Fix.** An error is cut to 768 bytes, and a client's own error is a bad request.

**Cost.** None.

**Test.** `TestAReaderCannotFillTheLogWithLongLines` in `test/attacks`.

**Found by** the review of bd82da2.
