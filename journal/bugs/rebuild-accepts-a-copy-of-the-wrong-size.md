# A rebuild accepted a copy of the wrong size

- **Found by** a model reading the code of 065f5527.
- **How it showed.** Only in a test of the package. A file that was cut short before its node's list of copies was made again would be such a copy.
- **Cause.** `Lacking` went by name alone.
- **Fix.** It compares sizes too.
- **Test.** `TestACopyOfTheWrongSizeIsLacking`.
- **Cost.** None.
