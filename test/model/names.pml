/*
 * The refs x and x/y never both exist, though they are in different slots.
 *
 * One writer creates x/y and another x, a third deletes them, and a worker retires the directory marker that
 * stands at x. As in reclaim.pml, any of them may be paused for ever between any two steps.
 */

#define LAST_EPOCH   4
#define LAST_VERSION 8

mtype = { absent, live, marker };

/*
 * The ref and the marker of x are one variable, since a transaction that writes either checks the other.
 * Then the key of x/y, and the names watermark of its slot.
 */
mtype x = absent;
bool retiring;
byte version;
bool xy;
byte watermark;
byte epoch = 1;

/* Claiming a directory. The marker is cached, so one sighting serves any number of creations. */
active proctype create_below() {
	byte seen;
	do
	:: d_step {
		x != live && version < LAST_VERSION ->
		seen = epoch;
#ifdef WITHOUT_UNMARKING
		if
		:: x == absent -> x = marker; version++
#else
		if
		:: x == absent || retiring -> x = marker; retiring = false; version++
#endif
		:: else
		fi
	}
#ifdef WITHOUT_NAME_WATERMARK
	:: d_step { seen != 0 -> xy = true }
#else
	:: d_step { seen != 0 && seen >= watermark -> xy = true }
#endif
	od
}

/* Taking the name, which leaves a ref in the marker's place, and retirement, which leaves nothing. */
proctype retire(mtype leave) {
	byte marked, fenced;
	do
	:: d_step {
		x == marker && version < LAST_VERSION ->
		if
		:: !retiring -> retiring = true; version++
		:: else
		fi;
		marked = version
	}
	d_step { epoch < LAST_EPOCH -> epoch++; fenced = epoch }
	d_step { watermark = (fenced > watermark -> fenced : watermark); fenced = 0 }
	if
	:: !xy ->
		d_step {
			if
			:: version == marked -> x = leave; retiring = false; version++
			:: else
			fi;
			marked = 0
		}
	:: else
	fi
	od
}

active proctype create_and_delete() {
	do
	:: d_step { x == absent -> x = live }
	:: d_step { x == live -> x = absent }
	:: d_step { xy -> xy = false }
	od
}

init {
	atomic { run retire(live); run retire(absent) }
	atomic {
#ifdef SHOW_PROGRESS
		/* This shows that the model gets as far as reusing a directory's name. */
		x == live && version > 2 ->
#else
		xy && x != marker ->
#endif
		assert(false)
	}
}
