# A node that lacked over 32 MiB of the catalog could never follow it again

**How it showed.** A node was off while 33 policies of a megabyte were written. Every poll then failed with "message is over
33554432 bytes", so it heard of no revoked token and never became ready.

**Cause.** A reply was bounded in rows, and not in bytes.

**Fix.** The log and a whole copy are both sent in parts of about a megabyte.

**Cost.** A new field in the reply, and a round trip for each part.

**Test.** `TestANodeThatIsFarBehindIsAnsweredInParts` in `internal/cluster/catalog`.
