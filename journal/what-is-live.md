# Telling live data from the rest of a disk

## The problem

Undo is forfeited once garbage has two thirds of the room that live data leaves. Live data was never measured: it was whatever was neither free
nor pinned. So a refused upload, a cache or dead bytes in segments each cost users their undo, on a disk with next to nothing live.

## The options

Only the last two were built. The others were rejected by reasoning, and nothing was timed.

| Option | Why not |
|---|---|
| Refuse an LFS upload by its stated size | Pushes and workers state none. |
| Weigh a pending write as its writer's garbage | A heavier account still pays for a write that fails. |
| List a write's extents in its lease | A new format, and it misses orphans. |
| Take an inventory of the tight nodes | It lists every pack every 10 s, and extents that arrive after it pass for live. |
| Sum what records name, in the scan that a choice makes anyway | Tried first. Pins that went after that scan passed for live data, in about one run of a test in 30. |
| Sum it in a second scan, after the pins are weighed | Chosen. What arrives after the scan counts as room, which is the safe side. |

Scratch files and caches have no names, so the process keeps weak pointers to them, and measures the open files.

## What is left

Nodes that share a file system take each other's files for live data.
