// Package repo is Coppice's data model, and the place to start reading the code. It has no code of its own.
//
// Git keeps a repository as one pool of objects, with refs that point into it. Coppice has no such pool.
// Each ref has a record, which holds its tip and its own line of history. A line is a list of immutable packs,
// and may borrow a prefix of other lines:
//
//	ref store    refs/heads/main                     refs/heads/topic
//	             tip, line                           tip, line, base: main up to 4
//	                    |                                   |
//	pack store      [ a ] [ b c ] [ s m ]                 [ t ]
//
// A push stores one more pack, and then swaps one record. So pushes to different refs do not contend, and
// a push that stops before its swap has changed nothing.
//
// Read the packages in this order. Each opens with what it owns and guarantees.
//
//  1. line: positions, bases, needs and covers, with a picture. It does no I/O.
//  2. pack: how a run of positions is stored. format.go is enough at first.
//  3. refdb: the records (record.go), and the one swap that changes a ref (update.go).
//  4. objectdb: finding and reading objects, starting from a record (reader.go, scope.go).
//
// Then follow a push, from the top of internal/service/push/push.go. The other packages can wait:
//
//   - reflog: who updated each ref, and when.
//   - owners and namesake: whose a ref is, and which refs Git may take for it.
//   - snapshot and encoded: trunk's files, and a gateway's disk cache, which both speed up shallow clones.
//   - checks and lfsdb: commit statuses and queued changes, and the files of Git LFS.
//
// Comments cite the invariants I1 to I8, which docs/design.md lists. docs/glossary.md defines the terms, and
// docs/design/data-model.md works through the example above.
package repo
