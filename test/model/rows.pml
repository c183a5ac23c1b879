/*
 * An owner's rows never show a stale tip, and never lack one of its refs.
 *
 * One ref and one of its owners are watched. The owner has two homes and a spare, each on a shard of its own, so no step touches
 * two of them, or one of them and the record. Any process may pause for ever between two steps. A place that is down is one
 * that a process chooses not to call. rows_wide.pml has wide notices, and rows_layout.pml a change of places.
 */

#define LAST_EPOCH 3
#define SPARE 2

/* The ref is at the watched tip, and the owner's. Any other state, such as deleted or taken over by a fifth owner, is false. */
bool owned;
/* The watermark is that of the ref's slot. */
byte epoch = 1, watermark = 1;
/* The highest stamp that some writer has given to two places. */
byte given;

/* A notice is its stamp, or 0. */
byte notice[3];
bool row[2];

/* How far each place's worker has got. A write of the notice dooms its swap, so the model starts it over at once. */
mtype = { idle, sawOwned, sawGone, handedOne, handedBoth, sawWrongHome, sawNoName, sawEmptySpare };
mtype worker[3] = idle;
/* What the reader has read so far, if that could mislead it. After a swap either answer is right, so it starts over too. */
mtype reader = idle;

#ifdef WITHOUT_RISING_STAMPS
#define CHANGES(at, stamp) (notice[at] != stamp)
#else
#define CHANGES(at, stamp) (notice[at] < stamp)
#endif
#ifdef WITHOUT_NOTICE_CHECK
#define DOOM(at, stamp) skip
#else
#define DOOM(at, stamp) worker[at] = (CHANGES(at, stamp) -> idle : worker[at])
#endif
#define POST(at, stamp) DOOM(at, stamp); notice[at] = (CHANGES(at, stamp) -> stamp : notice[at])
#define SWAP            owned = !owned; reader = idle
#define GIVE            given = (stamp > given -> stamp : given); stamp = 0

/* A writer knows any epoch so far, and may give up half way. One stands for all, since no step depends on whose a notice is. */
active proctype notify() {
	byte stamp, first;
	do
	:: atomic {
		if :: stamp = epoch :: stamp = 1 :: epoch > 2 -> stamp = 2 fi;
		if
		:: first = 0
		:: first = 1
#ifdef WITHOUT_NOTICE_FIRST
		:: given = stamp
#endif
		fi;
		POST(first, stamp)
	   }
	   atomic {
		if
		:: POST(1 - first, stamp); GIVE
		:: POST(SPARE, stamp); GIVE
		:: stamp = 0
#ifdef WITHOUT_SECOND_PLACE
		:: GIVE
#endif
		fi;
		first = 0
	   }
	od
}

/* The worker of a home reads the record with its watermark, and then swaps the notice for a row. */
#ifdef WITHOUT_WAITING
#define PASSED(at) (notice[at] != 0)
#else
#define PASSED(at) (notice[at] != 0 && watermark > notice[at])
#endif
#ifdef WITHOUT_ONE_READ
#define MAY_LOOK(at)  (notice[at] != 0)
#define MAY_WRITE(at) PASSED(at)
#else
#define MAY_LOOK(at)  PASSED(at)
#define MAY_WRITE(at) true
#endif
#define LOOK(at)   d_step { MAY_LOOK(at) -> worker[at] = (owned -> sawOwned : sawGone) }
#define SETTLE(at) d_step { worker[at] != idle && MAY_WRITE(at) -> row[at] = worker[at] == sawOwned; notice[at] = 0; worker[at] = idle }

#define IS_WRONG(at)  (!notice[at] && row[at] != owned)
#define LACKS_NAME(at) (owned && IS_WRONG(at))

/* Each choice is one step of some process. */
active proctype others() {
	do
	/* Any number of swaps may rely on one notice. */
#ifdef WITHOUT_WATERMARK
	:: d_step { given > 0 -> SWAP }
#else
	:: d_step { given >= watermark -> SWAP }
#endif
#ifdef WITHOUT_FORMER_OWNERS
	:: d_step { owned -> SWAP }
#endif
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: d_step { watermark < epoch -> watermark++ }

	:: LOOK(0)
	:: SETTLE(0)
	:: LOOK(1)
	:: SETTLE(1)

	/* The spare's worker hands each notice to both homes, and then removes it. */
	:: d_step { notice[SPARE] && worker[SPARE] == idle -> POST(0, notice[SPARE]); worker[SPARE] = handedOne }
#ifdef WITHOUT_HANDING_TO_BOTH
	:: d_step { worker[SPARE] == handedOne -> worker[SPARE] = handedBoth }
#endif
	:: d_step { worker[SPARE] == handedOne -> POST(1, notice[SPARE]); worker[SPARE] = handedBoth }
	:: d_step { worker[SPARE] == handedBoth -> notice[SPARE] = 0; worker[SPARE] = idle }

	/* The reader believes what both homes agree on, and reads the record of any other name. */
	:: d_step { IS_WRONG(0) -> reader = sawWrongHome }
#ifdef WITHOUT_AGREEMENT
	:: d_step { reader == sawWrongHome -> assert(notice[1]) }
#endif
	:: d_step { reader == sawWrongHome -> assert(!IS_WRONG(1)) }

	/* If a home is down it reads the spare, then the other home, and then the record of each name. */
	:: d_step { !notice[SPARE] -> reader = sawEmptySpare }
	:: d_step { reader == sawEmptySpare -> assert(!LACKS_NAME(0) && !LACKS_NAME(1)) }
#ifdef WITHOUT_SPARE_FIRST
	:: d_step { LACKS_NAME(0) -> reader = sawNoName }
	:: d_step { reader == sawNoName -> assert(notice[SPARE]) }
#endif
#ifdef SHOW_PROGRESS
	:: d_step { assert(!(row[0] && row[1] && !notice[0] && !notice[1])) }
#endif
	od
}
