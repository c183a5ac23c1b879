# A mirror with no state, and a trunk that a first push names

## How a mirror knows its refs

**The problem.** A mirror must force and delete what came from the other server, and nothing else. It must also resume on any machine.

| Option | Why, or why not |
|---|---|
| A file beside the command | It is lost with the machine. |
| A tracking ref for each, such as `refs/mirror/heads/x` | It doubles the refs and the swaps, and shows in every `clone --mirror`. A crash between the two swaps leaves a mirrored ref that looks pushed to. Reasoned, not built. |
| **The record's last pusher** | Chosen. The swap that moves a ref marks it, and any other push takes the mark away. Nothing new is stored. |

The user name is a hash of the other server's host and path. With one name for all, a mistyped URL would force and delete every ref.
A test for unrelated histories was rejected, since a rewrite of all history is a force-push that must be followed.

The ref log says whether a ref that was pushed to here had come from there, and whether a tip there was replaced here on purpose. Once the log
has expired, the ref is held as one that was made here.

**Trunk.** A mirror that gave trunk `--allow-force` would leave it so after the move, and one that lifted the rule for a moment could die meanwhile.
So `-o mirror` waives it for one push of an administrator's. Any writer can take the mirror's user name, and could so have it force away others'
work. The waiver therefore also needs the last update to have been such a push, which its record's options show, or to be by a token of the same name.
The name alone was tried first: a token that was renewed under another left trunk held for good.

**After an import.** Its refs were at first only fast-forwarded, so a branch that the old server deleted stayed, under the words "in step". To take over every
import would delete the local branches of a working clone. So an import's user name has the hash of its source, which for a `clone --mirror` is its origin.

**Costs.** A listing has no pushers, so each start reads the record and the log of every ref that only this side has. Each round lists both sides in full.

| One run each, on three nodes, at a load of over 100 | Time |
|---|---|
| Redis, 567 branches and tags: the first copy | 57 s, of which 17 were Git's fetch |
| The same, with nothing to do | 0.3 s |
| Then an import of its 10,883 `refs/pull/*` | 196 s, with 150 s of the client's CPU, which was not traced |
| 20,001 branches: the first copy; nothing to do; one force-push | 18 s; 0.6 s; 2.3 s |
| A start beside 20,000 refs that were not the mirror's | 15 s; 19 s with only two connections kept alive |

## Which refs an import brings

Every ref by default would publish a clone's stash, and the secrets that `git filter-branch` leaves under `refs/original/`. So the default is the
kinds that teams share, and `--all-refs` brings the rest.

## A first push that is not of `main`

| Option | Why, or why not |
|---|---|
| Point only `HEAD` at another branch while `main` is absent | `master` would have neither trunk's rule nor its snapshot, and any later push of `main` would take over. |
| The first branch is trunk for good | A topic that beats `main` by a moment is then trunk, and cannot be deleted. Programs that push a topic first would break. |
| **A usual name is trunk for good, and any other stands in** | Chosen. The outcome of a race between a topic and a trunk does not depend on their order. |

The choice follows the push, so that a refused push chooses nothing and an outage of the catalog fails no push. It costs each repository one write of the catalog.

## Gitoxide

Stored deltas name their bases by id, and gitoxide looks for such a base only on its disk. Offsets for every client would take a clone from
copying ranges to visiting each entry. So only a client whose agent says `git/oxide` gets them, by the code that partial clones already use.

## Finer points, as built

Rules bind the mirror too, except that with an administrator's token it follows a rename or a force-push of trunk. Webhooks then see the option `mirror`.
If the old server lists no branch at all, nothing is deleted.

The mirror knows its refs by a user name that it makes from the URL, and which `coppice ref log` shows. If the old server's address changes, give that name as `--as NAME`.
It also follows what was imported from that URL's folder, or from a `git clone --mirror` of it, once it has seen those tips there. `--as import` takes over the refs of any other import.

A token that is limited to some refs cannot choose trunk.
An import that changes trunk adds the old trunk's restrictions to the new one's rule.
