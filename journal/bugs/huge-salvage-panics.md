# A salvage of over 1 GiB met a bug

**How it showed.** `make faults ONLY=disasters` reported `mended`: one ref stayed broken, though the clone had all of it. No release had this.

**Cause.** The end of a huge upload is spooled on the pack nodes, in the slot of the push's first ref. A salvage names no ref in that way, and panicked.

**Fix.** It uses trunk's slot.

**Test.** `TestASalvageMayUploadMoreThanAGatewayKeepsOnItsDisk`.
