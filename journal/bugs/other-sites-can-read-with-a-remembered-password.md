# Other sites can read with a remembered password

**Found by** a model testing 065f5527 from outside.

**How it showed.** Another site's GET with a remembered password was served.

**Cause.** The library's check passes every GET.

**Fix.** With Basic authentication, every request is judged as a POST is.

**Test.** `TestAnotherSiteCannotReadWithARememberedPassword`.

**Cost.** A link from another site cannot use such a password either.
