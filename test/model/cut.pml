/*
 * Cutting a line that others borrow (I1, I5).
 *
 * One slot has a shared line of two positions, whose ref is deleted. In another slot a ref borrows
 * more or less of it, again and again. Meanwhile workers hide the end of the line, cut it and trim it.
 * What they choose to hide is arbitrary, as their scans may be of any age. reclaim.pml has the packs.
 *
 * Each d_step is one transaction or one read of one slot, and any process may be paused between any two.
 * Defining one of the WITHOUT_ names takes one safeguard away, and the model must then fail.
 */

#define LAST_EPOCH 4
#define LENGTH     2

byte epoch = 1;

/* The lender's record. Current says, for each worker, that the record is still the version that it marked. */
bool live = true, retiring;
byte stored = LENGTH, visible = LENGTH;
bool current[2];
#define WRITTEN current[0] = false; current[1] = false

/* The borrower's slot. */
byte borrowed;
byte lineWatermark = 1;

#ifdef WITHOUT_HIDING
#define OPEN(p) (p <= stored)
#else
#define OPEN(p) (live || p <= visible)
#endif

#ifdef WITHOUT_LINE_WATERMARK
#define ADMITTED(seen) true
#else
#define ADMITTED(seen) (seen >= lineWatermark)
#endif

/* A new line relies on nothing for a base that the record being replaced already has. */
#ifdef WITHOUT_LENGTH_CHECK
#define NAMED(p) (borrowed > 0)
#else
#define NAMED(p) (borrowed >= p)
#endif

/* DB.Update. A writer may give up, and a ref may go, at any time. */
proctype borrow(byte want) {
	byte seen;
	do
	:: d_step { OPEN(want) -> seen = epoch }
	:: d_step { seen != 0 && ADMITTED(seen) -> borrowed = want; seen = 0 }
	:: d_step { NAMED(want) -> borrowed = want }
	:: d_step { borrowed = 0 }
	od
}

proctype delete() {
	d_step { live = false; WRITTEN }
}

proctype fence() {
	do
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: d_step { lineWatermark < epoch -> lineWatermark = epoch }
	od
}

/* A round of retirement. A mark may be eased, but only while it is not final. */
proctype retire(byte self) {
	byte kept, fenced;
again:
	atomic {
		!live ->
		select(kept : 0 .. LENGTH);
		if
		:: kept <= visible || retiring && kept <= stored ->
			if
			:: retiring && kept == visible
			:: else -> retiring = true; visible = kept; WRITTEN
			fi;
			current[self] = true
		:: else -> kept = 0; goto again
		fi
	}
	d_step { epoch < LAST_EPOCH -> epoch++; fenced = epoch }
	if
	:: d_step { lineWatermark >= fenced && borrowed <= kept -> fenced = 0 }
	:: atomic { kept = 0; fenced = 0; goto again }
	fi;
	/* The cut, which drops the rest at once if it has packs of its own. */
	atomic {
		if
#ifdef WITHOUT_VERSION_CHECK
		:: kept <= stored ->
#else
		:: current[self] ->
#endif
			retiring = false; visible = kept; WRITTEN;
			if
			:: stored = kept
			:: skip
			fi
		:: skip
		fi;
		kept = 0;
		goto again
	}
}

/* Trimming drops the hidden end of a line. */
proctype trim() {
	byte end;
	d_step { !retiring && visible < stored -> end = visible }
	d_step {
#ifdef WITHOUT_TRIM_CHECK
		end < stored ->
#else
		!retiring && visible == end ->
#endif
		stored = end; visible = end; WRITTEN
	}
}

init {
	atomic { run borrow(1); run borrow(2); run delete(); run fence(); run retire(0); run retire(1); run trim() }
	atomic {
#ifdef SHOW_PROGRESS
		/* This shows that the model gets as far as cutting a line that is borrowed. */
		borrowed == 1 && stored == 1 ->
#else
		borrowed > stored ->
#endif
		assert(false)
	}
}
