# Where etcd ends

Three packages imported etcd's server, and the ref store's interface named its type. Several uses went beyond what etcd
documents, and some of those would have failed silently after an upgrade: two could have given stale reads.

Now only `internal/cluster/etcdgroup` imports etcd, Raft or bbolt, and `test/layers` checks that. Others get a `Server`.
They still build requests from the protobuf types of etcd's stable API, since types of our own would cost a copy of
every swap. `Server` passes them through. The compiler's escape analysis shows no new allocation in a read; the change was not timed.

## What stayed a reach inside

All of these are in `internals.go`, and their tests are in `internals_test.go`.

| Reach | Why the public way will not do | If etcd changes |
|---|---|---|
| The Raft node, log and transport, by reflection | None is exported. Only the node has each follower's progress and a commit index that does not lag. | The program does not start: names and types are checked first. |
| Wrapping the transport, and lowering a heartbeat's commit index | There is no hook. The vote watermark must drop messages, and Raft panics at a commit index beyond its log. | A test of Raft's reaction fails, as do the tests of a rejoin. |
| Raft's term, taken from outgoing messages | etcd's `Term` is that of the last entry applied. A follower could elect a new leader and still confirm the old one. | A test holds a follower's two terms apart. |
| Reading the MVCC store directly | `Range` traces each request, counts the whole range whatever the limit, and gives each read its own transaction. | It does not compile. |
| Reading changes from the key bucket | A watch catches up in one go, under a lock that writes need. | A test of order, encoding and repeats fails. |
| [Replacing the store's index](key-index.md) | Its interface is not exported. | No member starts, or a test that compares the two indexes fails. |
| Defragmenting the backend | `Defragment` also blocks the member's reports, so it would look gone. | It does not compile. |
| Reading a stopped member's log and database | etcd can say what a disk holds only after it has started, and may have voted. | A test compares the files with what the server said. |
| Writing a hard state before a recovery | A forced new cluster drops entries not known to be committed, and keeps the old term. | A test recovers such an entry. |
| Setting the size of the log's segments | It is a global, with no option. | A test measures a segment. |

Two reaches went. The name of a received snapshot now comes from etcd's `DBFilePath`, and the digest reads through
the same transaction as the ref store.

## The tests were tested

Four assumptions were broken on purpose: the wrong term, a recovery that commits one entry too few, the wrong protobuf field,
and no check for repeated changes. The last went unnoticed at first, since racing reads against commits never met the moment
when a change is in both the buffer and the database. The test now arranges that moment.

Not covered: that etcd adds an entry to its in-memory log only after the fsync. The tests show only that it is there once committed.

## Finer points, as built

| Damage is met | What happens |
|---|---|
| By a read | The read goes to another member. This one stops serving, votes for as long as the others need it, and is then copied afresh. |
| At a start, which reads the whole database | The member waits to be copied afresh. |
| In a copy from the leader | The copy is refused, and the leader restarts to inspect its own disk. |

An only voter serves the rows that are sound, unless a key is damaged or a row is missing: some ref would then look absent.
