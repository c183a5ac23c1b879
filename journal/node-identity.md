# Who answers at an address

**Problem.** A connection proved the secret and nothing else. Four tests with real processes, now in
`test/operations/identity_test.go`, all failed on 644e086:

| Slip | What happened |
|---|---|
| A wiped node is started without `--peers` | It founded a cluster of one, and the others showed it as their own node, ready. |
| A dead node's address leads to another member | The dead node was ready, and the cluster healthy. |
| A folder is started under another address | The node changed the folder, and only then refused to start. |
| A removed node is started again | It joined as a new node. |

## Where the proof goes

| Option | |
|---|---|
| In each call | Bytes on every message, and the wrong node has the request before it refuses. Not built. |
| In a greeting after TLS | One more round trip for each connection, and bulk connections close after 10 s. It cannot cover etcd, whose client we do not write. Not built. |
| **In the certificate** | Chosen. Every node has the authority's key, so it signs its own. No round trip is added, and etcd presents the same certificate. |

The fields are the query of a URI in the certificate, and unknown ones are ignored, so a later version can add some.

etcd gives one server name to all of a group's peers, so it cannot check who answered. The receiver compares the request's `Host`
with its own address, answers 421, and closes. By the code, what kept nodes stuck after DNS was right was etcd's pool of connections
to the wrong member, whose 403 means "you have been removed". We did not confirm that cause apart from the fix.

## A node that does not know its cluster

The cluster's id used to be made by the first write to the root group. That is too late: a wiped node leads a root group of
its own before it has any id to be told apart by.

| Option | |
|---|---|
| Let a node with no id use a few methods, and Raft for the root | It would need admission and commits to the catalog, which are what does the harm. Not built. |
| Derive the id from the founders' addresses | A cluster founded again on the same addresses would be the same one. And `--peers` may be edited later. Not built. |
| Take the id of whoever calls | A wiped node would get back without `--peers`. But a new cluster on a dead node's address would be captured by the old one. Not built. |
| **Learn it from the peers' certificates before anything starts** | Chosen. There is then one rule, equality. If every founder is blank, the lowest address names the cluster. |

An id can outlive all the data: wipe three founders in turn while the root group is down, and each learns it from the next.
So a certificate also says whether the cluster is still being founded, and only then may empty disks found the root group.

The price is that `--peers` must be spelt as the nodes advertise, and that a wiped node waits until one of its peers answers.

## Removed nodes

A wiped node has only its name and address, so the catalog keeps those as a tombstone. Keeping the name alone would also refuse
a replacement that takes the name at a new address, which no supervisor does by accident.

A copy of a node that is started while the original is paused or cut off came later: see [its entry](bugs/copy-beside-paused-original.md).

## Peers that are spelt differently

At first every address in `peers` had to be the one that its node advertises. A wiped node given `localhost` for `127.0.0.1`, or a
peer's own port in place of its proxy's, then waited for ever, and `/readyz` said only that it was catching up. But `peers` names no
node in particular: it says where to ask. So a node that is no founder believes such aliases, if no exact address answers and most of its
list are aliases. One is not enough, as a dead peer's address may lead into another cluster. Founders stay strict, since their list
becomes the root group's membership. A list of two or four that includes the node itself is refused only if no cluster is found there.

## Finer points, as built

A node with an empty folder makes and answers no call until its peers' certificates have told it which cluster it is in.
If every founder is in that state, the one with the lowest address names a new cluster.
