# The console showed nothing for a Hangul filler

- **Found by** a model reading the code.
- **How it showed.** U+3164 is a valid name in JavaScript, and an approver saw a blank.
- **Cause.** The characters to spell out were listed by hand.
- **Fix.** They are Unicode's default-ignorable ones, less the four that emoji and some scripts need.
- **Test.** `TestADeveloperReadsARepository`.
