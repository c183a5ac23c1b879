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

## SHA-1 collisions

The published collisions are of files. A Git object is hashed after a header, which spoils them, so no push of public
data can reach the refusal. `git/object` tests the hasher with the header left out. Once, a server was built to leave it
out for blobs of that one size, and a stock push of the SHAttered file was refused with "the object is part of a SHA-1
collision attack", and made no ref.
