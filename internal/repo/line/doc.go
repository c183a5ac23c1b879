// Package line is the shape of a ref's history. It does no I/O. Its values are immutable once built, so they
// can be cached and shared, and every change returns a copy.
//
// # Lines and positions
//
// A [Line] is an append-only log of history, parents first. Each [Position] holds one commit or tag, called
// its root, and the trees and blobs which that root adds to the line. A [Pack] stores a run of positions.
// As a rule a fast-forward appends to the ref's line, and any other update starts a new one. So a line's [ID] and a
// position name the same root for ever, however the packs are compacted, lost or put back.
//
//	a --- b --- c --- m    main
//	 \               /
//	  +----- s -----+
//	          \
//	           t           topic
//
//	position       1     2  3     4  5                    1
//	main's line  [ a ] [ b  c ] [ s  m ]    topic's line [ t ]       each [ ] is a pack
//	             <----------------->
//	             topic's base: main up to 4
//
// # Bases
//
// A line need not hold all of its history. It can borrow a prefix of another line, which is called a [Base].
// Every prefix of a line is closed once its bases are added: nothing in it refers to an object outside (I1).
// Only a shared line can be borrowed. A shared line borrows only from lines of lower [Rank], so bases form
// no cycle.
//
// # Needs and covers
//
// The history of a root is not always a prefix: t reaches a and s, but not b or c. So each root is stored with
// two approximations of its history, one from each side. Each is a [Frontier].
//
//	main's line        a   b   c   s   m
//	t reaches          *           *
//	t needs            <----------->        at least its history: main up to 4, topic up to 1
//	t covers           <>                   at most its history:  main up to 1, topic up to 1
//	topic's surplus        <------->        what its base holds beyond what it covers
//
// A fetch sends what its wants need and its haves do not cover, and so walks no graph. A client that wants t
// and has c is sent position 4 of main and position 1 of topic. Any error is on the safe side: a client that
// wants t and has nothing is sent b and c too. Where history is linear, needs and covers are equal.
//
// # Files
//
//	line.go        lines, bases and packs, and how a push extends them
//	frontier.go    prefixes of several lines, for needs and covers
//	compaction.go  which packs to compact next
//	cut.go         dropping the end of a line that no one borrows
//	lost.go        packs of which no sound copy is left
//	encode.go      the stored form
package line
