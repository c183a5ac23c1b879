# Only an administrator unlists a prefix

**The problem.** Past 10,000 listed refs, Coppice unlisted `agents/` and six like prefixes by itself ([named-prefixes](named-prefixes.md)). A nightly `git clone --bare`
then exited 0 with 1 ref of 1,135, and a backup that prunes would have emptied itself, on a day when no one had changed anything.

| Option | Result |
|---|---|
| Tell a bare clone from any other | Impossible. It sends the same request. |
| Keep it, with a louder note | The clone had a note already. Scripts read only the exit status. |
| Unlist those prefixes in every new repository | No change over time, but a small repository would hide `claude/fix` from its first day. |
| **Only on an administrator's word** | Chosen. A fleet that ignores the advice is refused new refs at 75,000, with the command. That is an error, and no wrong answer. |

The advice begins at the limit, 65,000 refs before the first refusal: in `status`, to each push of a new ref, and before an import or a mirror's round.
The automatic way is last in 48e27d9f. What it unlisted stays so, and `policy show` still gives its reason.

**A wrong guess.** I expected a large import to be stopped by the refusal of new refs. An administrator is exempt from that, so the import would have succeeded,
and past 100,000 refs every clone would have failed. So `import` and `mirror` count first, and bring nothing in that case.
They refuse at the ceiling and not at 75,000, so that no mirror which worked before now stops. A restore brings the backup's own policy, and needs no flag.
