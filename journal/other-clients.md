# Holding other clients to Git's own server

**The problem.** Coppice followed the protocol's documents, and was tested with stock Git. Two bugs showed that libraries follow Git's *server*:
libgit2 [takes no newline](bugs/libgit2-cannot-clone-shallow.md) that the documents allow, and go-git and Dulwich [keep one `.have` line](bugs/libraries-upload-all-history.md) of many.

So `test/clients` has two comparisons with the server of Git 2.56, each over HTTP and SSH. One runs five libraries through about 30 steps, and compares
outcomes and bytes. The other sends about 120 requests by hand, and compares the answers packet by packet.

## What they found

| Difference | What was done |
|---|---|
| Git ignores what follows an id in `want`, `have` and `shallow`. Coppice refused the request. | Fixed |
| Git takes capabilities from any `want` or command. Coppice read only the first, and so sent no report. | Fixed |
| Over SSH, Git exits non-zero after an error. Coppice exited 0. | Fixed |
| Coppice offered `no-done` over SSH. | Fixed |
| With a stale copy of trunk's record, the commit that the caller was served came first, and not last. | Fixed |
| Coppice acknowledges no have that an earlier one reaches, and is ready as soon as a round is short. | Kept. No library sent or got more for it. |
| Coppice names an empty repository's trunk in version 0. | Kept. Dulwich 0.21 can clone an empty repository only so. |
| Git deletes a ref from the zero id, and refuses to delete one that is gone. | Kept. The first is no compare-and-swap, and the second fails a repeated request. |
| To move a boundary, Coppice sends again some of what the clone has. | Kept, and bounded by the test. With 600 KB of history and five ends, unshallowing took 616 KB for Git's 342 to 423, and deepening 78 to 94 KB for Git's 19 to 139. |

No library ended any step differently. The same steps were run once by hand with go-git 6 beta 2, libgit2 1.5 and Dulwich 0.21. Gitoxide was not run.

## Have lines for libraries that read into a map

One commit of 8 KB, pushed over HTTP when trunk had moved. Git's own server, which shows no near commit, was sent 490 KB or more.

| Option | go-git and Dulwich | What it costs |
|---|---|---|
| The likeliest commit last | 9 KB under the name that fetched | A new or shared name has no such commit. |
| A name under `refs/` for each line | not built | `--mirror` would delete them. |
| `.have.N` beside each line, for everyone | not built | It doubles the have lines of every push by Git. |
| **The likeliest last, and `.have.N` for those two and over SSH** | 9 KB under any name | It goes by the `User-Agent`. |

isomorphic-git reads into a map too, but sends no `User-Agent`. Under a new name it uploads all history, as it does to Git's server.

The wrong guess was that a library's `mirror` would newly fail on these names. go-git prunes only what its refspecs match.
Dulwich does try to delete them, and is refused, but its mirror fails with any server, since it also pushes `HEAD`.
