# Entries whose packs a member may have lost

**The problem.** After a power cut, a member's disk seldom knows that its last entries are committed. If its pack store is empty too, it cannot tell whether it
acknowledged them. It used to cut them, and when all members did so, [acknowledged pushes went](bugs/refused-roles-cut-the-last-pushes.md).

| Option | Result |
|---|---|
| Refuse the wrong roles earlier | It still lost a push with `packs` not mounted. |
| Always keep the entry | One wiped disk commits a push whose only copy it had. `WITHOUT_COUNTING` in `sideload.pml` shows it. |
| Wait for a leader | A cluster that has lost every pack could never start, and so never be mended. Not built. |
| Report the gap, and decide from all the reports | Chosen. |

**The rule.** Take the best log that a majority have reached. Every committed entry is in any log that is as good. If some member has such a log with no gap,
the others cut. If none has, a majority have lost data, and they keep their entries up to there. The leader sends those without packs, and the workers report
the packs as lost, as for any committed entry. The reports gain two fields, which older nodes ignore.

**Wrong guesses.**

- That a running member's log is whole. Spin showed two members cutting on the word of a third, which had the entry and not yet the pack. So a member also reports
  entries that it was sent without their packs, and one whose write of a pack has failed reports nothing.
- That a cut needs no record. B cuts since A has the pack, and then A loses it: A alone is no majority. So the rebuild note keeps where the log ended (`WITHOUT_NOTING`).
- That a store made afresh may have lost packs for the life of the process. Every new cluster's would then, and three full disks could commit a push without its pack. That now ends with the rebuild.

`coppice recover` still cuts its survivor at the first gap, and says that it may lose changes.

**What "lost" takes in.** In `sideload.pml` it is for good, and includes a store that is only not mounted. A node counts as wiped until its rebuild ends, which one
pack that is lost everywhere puts off until a mend. Meanwhile a plain power cut can commit a push in flight without its pack. The rule also counts a voter
that has lost its log, which the model leaves out.
