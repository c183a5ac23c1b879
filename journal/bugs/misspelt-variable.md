# A misspelt variable had a node found a cluster alone

**How it showed.** With `COPPICE_PEER` for `COPPICE_PEERS`, a node's configuration was taken with no peers. A misspelt flag or key of the file was refused.

**Cause.** A node looked up the variables that it knows, and never looked at the others.

**Fix.** It refuses a variable that is one slip from that of a key which nothing gives, ignoring case and a last `_FILE` or `_PATH`.
With no peers, it also refuses any unknown `COPPICE_` variable that lists several addresses.

| Rejected | Why |
|---|---|
| Refuse every unknown `COPPICE_` variable, but for Kubernetes' | Scripts with a `COPPICE_BIN` or `COPPICE_VERSION` of their own would stop working. |
| Allow two slips | `COPPICE_HOME` is two from `COPPICE_NAME`, and `COPPICE_BIN` from `COPPICE_DIR`. |
| Log a warning | The node would still found a cluster, and take pushes. |

**Left.** Another word with one address, as in `COPPICE_JOIN=git1:7700`, is still ignored.

**Test.** `TestAMisspeltVariableIsRefused` in `internal/node`.
