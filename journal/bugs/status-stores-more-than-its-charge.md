# A status stored over five times what its quota was charged

**Found by** a model testing 065f5527 from outside.

**How it showed.** A description of a thousand `<` counted as 1,263 bytes, and stored over 6,000.

**Cause.** The charge went by the text, and the record holds JSON.

**Fix.** The charge goes by the encoded record.

**Cost.** A usual status counts for about 200 bytes more.

**Test.** `TestAStatusIsChargedForWhatItStores`.
