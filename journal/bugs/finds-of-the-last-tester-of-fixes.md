# Four bugs that a tester found in fixes

A model testing from outside found each. They are open, and each has a script in [test/bugs](../../test/bugs/README.md).

| Script | Cause | Lead |
|---|---|---|
| `fix-of-a-dropped-version-lands-beside-its-part` | `revise.go` calls `refuseLandedPart` only for versions that still wait. | Ask it of dropped ones too. |
| `one-brimful-disk-stops-a-group-that-has-room` | Statuses are taken until a needed member has no byte, and one that stepped out waits to hear from it. | Refuse writes that free nothing while a member lives on its last room. |
| `fresh-push-over-http2-is-refused-after-a-pause` | The wait is that of the shared connection. Our fix of late pushes brought this. | Refuse a move only if the line was replaced within the wait. |
| `taking-a-key-out-is-refused-as-adding-one` | The whole block is hashed. Our fix for a new key behind an old one brought this. | Compare each secret-key packet. |

We kept both of those fixes, since a false refusal is the lesser bug.
