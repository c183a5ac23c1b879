# Run what is in deploy/

No test runs the unit, the Dockerfile or the release configuration, as each needs a tool or a machine that a
contributor may lack. So they were tried by hand, by following docs/operators.md. Do so again when one changes.

| What | How it was run | Not run |
|---|---|---|
| `goreleaser.yaml` | GoReleaser 2.17: `check`, then `release --skip=publish` at a scratch tag. All four archives were built. | Publishing, and any program but that for Linux on amd64. |
| `coppice.service` | From that archive, under systemd 252 in a Debian 12 virtual machine, as a cluster of one: `systemd-analyze verify`, a push, a shallow clone, SIGKILL and its restart, HTTPS on port 443, a renewed certificate, a clean stop. | Three machines; a bucket's keys; `systemctl freeze`, for want of D-Bus. |
| `Dockerfile` | Its steps by hand: the build from only the files that it copies, then the program as user 65532 in a chroot with only the image's files. An 80 MiB push, a shallow clone and fsck. | `docker build` itself. |
| `monitoring/` | Prometheus 2.42 scraped three nodes over HTTPS under load. It loaded every rule, and every query of the dashboard gave series. | Grafana. No alert was made to fire. |

## What it found

The sample `tls-key` was the path of a systemd credential that the unit did not load. Loading it would have been no
cure: a credential is copied at start, so a renewed certificate would have met the old key. The key is now read through a group.

## SHA-1 collisions

The published collisions are of files. A Git object is hashed after a header, which spoils them, so no push of public
data can reach the refusal. `git/object` tests the hasher with the header left out. Once, a server was built to leave it
out for blobs of that one size, and a stock push of the SHAttered file was refused with "the object is part of a SHA-1
collision attack", and made no ref.
