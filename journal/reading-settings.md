# Reading settings and secrets

## The problem

A trial joined two YAML files. The second document was dropped in silence, so the node had no peers, founded a cluster of one, and said that it was ready.
A `peers:` that a template left empty did the same. A secret also meant one thing in a file and another in a variable, if it ended in a newline.

## Choices

| Input | Options | Chosen, and why |
|---|---|---|
| A second document | refuse; let the last win; merge | Merge, and refuse a key that is in two. Which should win is a guess. |
| Empty `peers`, or a file with no keys | warn; refuse only with an empty folder; always refuse | Always refuse. Otherwise the mistake waits for the day that a disk is lost. |
| An empty entry in `peers` | drop it; refuse | Refuse. `a:1,,` was meant as three founders, and would become one. |
| Other empty keys | refuse; take as empty | As before. Templates use an empty `bucket` or `tls-cert` for "off". |
| `${X}`, `$(X)`, `{{ x }}` | expand; refuse | Refuse. `$(openssl rand -hex 32)` in a file of variables is long enough to pass for a secret. |

## Secrets with stray bytes

Stripping them changes the first token and the host key of a cluster that was founded with them. One idea was to note in the folder which reading the
cluster uses, but an empty folder and `coppice node token` have no such note. Rotation already lets a node hold two secrets, so the form with the stray bytes is
accepted as an old secret is. That needs no state.
