# Run what is in deploy/

No test runs the unit, the Dockerfile or the release configuration, as each needs a tool or a machine that a
contributor may lack. So they were tried by hand, by following docs/operators.md. Do so again when one changes.

| What | How it was run | Not run |
|---|---|---|
| `goreleaser.yaml` | GoReleaser 2.17: `check`, then `release --skip=publish` at a scratch tag. All four archives were built. | Publishing, and any program but that for Linux on amd64. |
| `coppice.service` | From that archive, under systemd 252 in a Debian 12 virtual machine, as a cluster of one: `systemd-analyze verify`, a push, a shallow clone, SIGKILL and its restart, HTTPS on port 443, a renewed certificate, a clean stop. | Three machines; a bucket's keys; `systemctl freeze`, for want of D-Bus. |
| `Dockerfile` | Buildah 1.28: `buildah build --isolation chroot --build-arg VERSION=...`, which gave an image of 51 MB. A node ran from it as user 65532: `version`, an 80 MiB push, a shallow clone and fsck. | Docker's own engine. No image registry could be reached, so a local image with Go 1.26.8, a shell and certificates stood in for `golang:1.26`. |
| `monitoring/` | Prometheus 2.42 scraped three nodes over HTTPS under load. Every query of the dashboard gave series, but that for failed requests, which has some only once one fails. The alerts are below. | Grafana: the panels have never been drawn. |

## Alerts

Waits of five minutes or more were cut to 30 s.

| What was done | What fired |
|---|---|
| a node frozen, under load | `NodeDown`, `PacksShortOfCopies` |
| two nodes killed, and then the third restarted | `NodeDown`, `ShardHasNoLeader`, `RootIsOutOfReach`, `MemberIsNotServing`, `PushesFail`; all cleared once the nodes were back |
| a node on a disk of 2.5 GiB | `DiskFillsUp`, then `DiskFull` |
| noise written over pack files, then `coppice fsck` | `DamagedCopies` |
| made-up series, by `promtool test rules` | `PushesAreSlow`, `Overloaded`, `CompactionIsBehind`, `ShardNearQuota` |

The second case found three holes. `PushesFail` counted refs that failed to move, and in an outage a push fails
before that, at the advertisement. `ShardHasNoLeader` went by a gauge that only a serving member has, so it cleared when
the last one restarted: the worst outage raised no critical alert. And nothing watched the root group.

## What else it found

The sample `tls-key` was the path of a systemd credential that the unit did not load. Loading it would have been no
cure: a credential is copied at start, so a renewed certificate would have met the old key. The key is now read through a group.

Attacking a running cluster found these, each of which now has a test:

- A stranger who asked for the console's files, or for a missing page, and never read, kept the connection for good.
  Only Git and the API set a limit on writing. Now the server has one, which long requests replace.
- A token given in place of a ref or a repository was quoted by the error, and so logged.
- `coppice watch` waited for ever on a frozen node. A cursor that was too old got status 200 and then an `end` event,
  so a browser's `EventSource` would have retried without end. The test's stand-in for the shards had hidden that.
- Each forged CI token, which anyone can send, had the node read its issuer's keys again.
- A bucket's option that could not be parsed was dropped, endpoint and all.

## A push that hung over HTTP/2

The suite's first runs on two cores hung once, in a stock push of 3 MiB. The server was idle. Git 2.39 was inside
curl 7.88's read callback, which had been called again after the end of the body, and it waited there for a child that
waited for the answer. That deadlock is known to Git. It seems to need the last few bytes of a body to wait for
HTTP/2's window. These are of 72 stock pushes each, six at a time, against a gateway in a test with the race detector:

| Server, or client | Push | Hung |
|---|---|---|
| net/http's window of 1 MiB, read 4 KiB at a time | 3 MiB | 15 |
| the same, without the new limit on writing, which was the first suspect | 3 MiB | 18 |
| the same, over HTTP/1.1, or with `http.postBuffer` above the push's size | 3 MiB | 0, 0 |
| a window of 16 MiB | 3 MiB | 0 |
| **a window of 4 MiB, read 256 KiB at a time** | 3, 8, 16 MiB | 0, 0, 1 |

A wider window only moves the limit, and each of a node's 256 uploads may fill its own. Preferring HTTP/1.1 would end it,
but Git always offers both, so it could then never use HTTP/2. [Later](cheap-requests.md) we chose that all the same.

## SHA-1 collisions

The published collisions are of files. A Git object is hashed after a header, which spoils them, so no push of public
data can reach the refusal. `git/object` tests the hasher with the header left out. Once, a server was built to leave it
out for blobs of that one size, and a stock push of the SHAttered file was refused with "the object is part of a SHA-1
collision attack", and made no ref.
