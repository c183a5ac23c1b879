/*
 * One home of rows.pml, with wide notices. A wide notice stands for all the refs of an owner, and is settled from the owner tables.
 * The home is given every notice here, so its row must be right whenever it has none.
 */

#define LAST_EPOCH 3

bool owned, row;
/* The watermarks of the ref's slot and of the home's. */
byte epoch = 1, watermark = 1, homeWatermark = 1;
/* A notice is its stamp, or 0. Each flag says that no one has written it since a worker looked. */
byte notice, wide, given;
bool noticeUnchanged, wideUnchanged;

#define MAX(a, b) (a > b -> a : b)
#define POST(key, unchanged) unchanged = unchanged && key >= stamp; key = MAX(key, stamp); given = MAX(given, stamp); stamp = 0

active proctype others() {
	byte stamp;
	do
	:: atomic {
		if :: stamp = epoch :: stamp = 1 fi;
		if :: POST(notice, noticeUnchanged) :: POST(wide, wideUnchanged) fi
	   }
	:: d_step { given >= watermark -> owned = !owned }
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: d_step { watermark < epoch -> watermark++ }
	:: d_step { homeWatermark < epoch -> homeWatermark++ }
	/* A worker folds a notice into the wide one. */
	:: d_step {
		notice && wide ->
#ifndef WITHOUT_FOLDING_STAMPS
		wide = MAX(wide, notice);
#endif
		notice = 0; noticeUnchanged = false; wideUnchanged = false
	   }
	:: d_step { !notice && !wide && row != owned -> assert(false) }
	od
}

/* The rows are absent while they are empty, and absence can recur. So their version is left out here. */
active proctype settle() {
	bool read;
	byte passed;
	do
	:: d_step { notice != 0 -> noticeUnchanged = true }
	   d_step { read = owned; passed = watermark }
	   d_step {
		if
		::
#ifndef WITHOUT_WIDE_CHECK
		   !wide &&
#endif
#ifndef WITHOUT_SETTLER_FENCE
		   passed >= homeWatermark &&
#endif
		   noticeUnchanged && passed > notice -> row = read; notice = 0
		:: else
		fi;
		noticeUnchanged = false; read = false; passed = 0
	   }
	od
}

active proctype recount() {
	bool read;
	do
	:: d_step { wide != 0 -> wideUnchanged = true }
#ifndef WITHOUT_RAISING
	   watermark > wide && homeWatermark > wide;
#endif
	   d_step { read = owned }
	   d_step {
#ifdef WITHOUT_RECOUNT_CHECK
		wideUnchanged = true;
#endif
		if
		:: wideUnchanged -> row = read; wide = 0
#ifdef SHOW_PROGRESS
			; assert(!row)
#endif
		:: else
		fi;
		wideUnchanged = false; read = false
	   }
	od
}
