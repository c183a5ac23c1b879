/*
 * The rows move to a new layout, and no reader believes one that writers no longer keep, or that a recovery has made doubtful.
 *
 * A layout is one place here, and a writer's notice spoils its row for good: rows.pml has the rest. The catalog goes through
 * four revisions, and each node has any of them so far.
 *
 *     0  read the old, write the old      2  read the new, write both
 *     1  read the old, write both         3  read the new, write the new
 *
 * A recovery, at revision 0, makes the next revision one in which nothing is read.
 */

#define OLD 0
#define NEW 1

bool owned, row[2], noticed[2];
byte revision;
/* The policy watermarks of the ref's slot, and of each layout's. */
byte watermark, placeWatermark[2];
bool recovered;

active [2] proctype writer() {
	byte known;
	atomic { select(known: 0 .. 3); known <= revision -> skip }
	d_step { noticed[OLD] = noticed[OLD] || known < 3 }
	d_step { noticed[NEW] = noticed[NEW] || known > 0 }
	d_step {
#ifndef WITHOUT_RELYING
		known >= watermark ->
#endif
		owned = !owned
	}
}

inline enforce() { watermark = revision; placeWatermark[OLD] = revision; placeWatermark[NEW] = revision }

active proctype controller() {
	bool read;
	if
	:: revision = 1
	:: /* The ref's shard, or the place's, goes back to any state. It serves once every watermark has risen. */
	   d_step { revision = 1; recovered = true }
	   watermark = 1;
#ifndef WITHOUT_RECOVERY_FENCE
	   placeWatermark[OLD] = 1;
#endif
	   atomic { if :: owned = !owned :: row[OLD] = !row[OLD]; noticed[OLD] = false fi }
	fi;
#ifndef WITHOUT_FENCING_WRITERS
	enforce();
#endif
	read = owned;
	row[NEW] = read;
	revision = 2;
#ifndef WITHOUT_FENCING_READERS
	enforce();
#endif
	revision = 3
}

active proctype reader() {
	byte known, at;
	atomic { select(known: 0 .. 3); known <= revision -> at = (known < 2 -> OLD : NEW) }
#ifndef WITHOUT_HEEDING_RECOVERY
	!(recovered && known == 1);
#endif
	d_step {
#ifndef WITHOUT_READING_THE_WATERMARK
		known >= placeWatermark[at] &&
#endif
		!noticed[at] ->
#ifdef SHOW_PROGRESS
		assert(at == OLD || !row[at])
#else
		assert(row[at] == owned)
#endif
	}
}
