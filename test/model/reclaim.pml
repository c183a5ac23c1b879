/*
 * Push, borrow, compact and delete (I1, I3, I5).
 *
 * Two refs live in two slots. The first has a shared line, which is pushed to, merged and deleted.
 * The second is created on top of that line, and deleted. Meanwhile workers sweep holds, delete
 * orphans and retire the shared line. Here it goes whole; cut.pml has the case where a part is kept.
 *
 * Each d_step is one transaction or one read of one slot. Spin tries every interleaving of them, so
 * any process may be paused for ever between any two steps, which is also what a crash is. There is
 * no clock and no grace period: floors may rise, and holds be swept, at any moment.
 *
 * Defining one of the WITHOUT_ names takes one safeguard away, and the model must then fail.
 */

#define LAST_EPOCH 3

/* Slots, each with one ref and that ref's one line. */
#define OWNER    0
#define BORROWER 1

/* Packs, and sets of them. */
#define FIRST  0
#define PUSHED 1
#define MERGED 2
#define TOPIC  3
#define BIT(p) (1 << (p))
#define SLOT_OF(p) ((p) == TOPIC -> BORROWER : OWNER)

/* A line is in its ref's record, then in a Former hold, and then nowhere. */
mtype = { absent, live, former };

typedef Slot {
	mtype kind = absent;
	byte version;
	byte packs;
	byte born;
	bool retiring;
	byte replaced; /* the packs of a Replaced hold */
	byte writing;  /* the packs that have a Writing hold */
	byte packFloor = 1;
	byte lineFloor = 1
}

Slot slot[2];
byte epoch = 1;
/*
 * Workers gather evidence in one step and delete in a later one. Doomed is all that any of them has
 * decided to delete; each such pack may go at any time from then on.
 */
byte doomed;
byte begun[4]; /* the epoch in each pack's name */
byte creations;

#define NAMED(s) (slot[s].packs | slot[s].replaced)

#ifdef WITHOUT_PACK_FLOOR
#define PACK_ADMITTED(p) true
#else
#define PACK_ADMITTED(p) (begun[p] >= slot[SLOT_OF(p)].packFloor)
#endif

#ifdef WITHOUT_LINE_FLOOR
#define LINE_ADMITTED(seen) true
#else
#define LINE_ADMITTED(seen) (seen >= slot[BORROWER].lineFloor)
#endif

/* Draft.guard: a draft that has a hold removes it in its swap, and any other relies on its epoch. */
#ifdef WITHOUT_HOLD_CHECK
#define GUARD(p, held) (held || PACK_ADMITTED(p))
#else
#define GUARD(p, held) (held -> (slot[SLOT_OF(p)].writing & BIT(p)) != 0 : PACK_ADMITTED(p))
#endif

inline write(p) {
	begun[p] = epoch
}

/* Ledger.renew. The writer may not have heard of its hold by the time that it swaps. */
inline maybe_hold(p, held) {
	if
	:: atomic {
		PACK_ADMITTED(p) ->
		slot[SLOT_OF(p)].writing = slot[SLOT_OF(p)].writing | BIT(p);
		if
		:: held = true
		:: skip
		fi
	}
	:: skip
	fi
}

inline publish(p, held, kept) {
	slot[SLOT_OF(p)].packs = kept | BIT(p);
	slot[SLOT_OF(p)].version++;
	if
	:: p != TOPIC -> begun[p] = 1 /* only makes the pack look more like an orphan, and saves states */
	:: else
	fi;
	if
	:: held -> slot[SLOT_OF(p)].writing = slot[SLOT_OF(p)].writing & ~BIT(p)
	:: else
	fi
}

/* Ledger.Move, as a fast-forward. It keeps whatever packs the line has by then. */
proctype push() {
	bool held;
	d_step { write(PUSHED) }
	maybe_hold(PUSHED, held);
	d_step {
		slot[OWNER].kind == live && GUARD(PUSHED, held) ->
		publish(PUSHED, held, slot[OWNER].packs);
		held = false
	}
}

/* Ledger.Rewrite, which follows the line into its hold. */
proctype compact() {
	byte merging;
	d_step { slot[OWNER].packs != 0 -> merging = slot[OWNER].packs; write(MERGED) }
	d_step {
		(slot[OWNER].packs & merging) == merging && PACK_ADMITTED(MERGED) ->
		publish(MERGED, false, (slot[OWNER].packs & ~merging));
		slot[OWNER].replaced = merging;
		merging = 0
	}
}

/* Ledger.Move, as a creation that borrows. The network may deliver its swap again at any time. */
proctype borrow() {
	byte seen;
	d_step {
#ifdef WITHOUT_HIDING
		slot[OWNER].kind != absent ->
#else
		slot[OWNER].kind != absent && !slot[OWNER].retiring ->
#endif
		write(TOPIC);
		seen = epoch
	}
	do
	:: d_step {
		slot[BORROWER].kind == absent && PACK_ADMITTED(TOPIC) && LINE_ADMITTED(seen) ->
		slot[BORROWER].kind = live;
		slot[BORROWER].born = begun[TOPIC];
		publish(TOPIC, false, 0);
		creations++
	}
	od
}

/* Ledger.Move, as a deletion or a force-push. */
proctype delete(byte s) {
	d_step { slot[s].kind == live -> slot[s].kind = former; slot[s].version++ }
}

/* The fence, and the raises of any number of other workers. */
proctype fence() {
	do
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: d_step { slot[OWNER].packFloor < epoch -> slot[OWNER].packFloor = epoch }
	:: d_step { slot[BORROWER].packFloor < epoch -> slot[BORROWER].packFloor = epoch }
	:: d_step { slot[BORROWER].lineFloor < epoch -> slot[BORROWER].lineFloor = epoch }
	od
}

inline remove(s) {
	doomed = doomed | slot[s].packs;
	slot[s].packs = 0;
	slot[s].kind = absent;
	slot[s].retiring = false
}

/* steward.sweep */
proctype sweep() {
	do
	:: d_step { slot[OWNER].replaced -> doomed = doomed | slot[OWNER].replaced; slot[OWNER].replaced = 0 }
	:: d_step {
		slot[OWNER].writing ->
#ifdef WITHOUT_SPARING_WRITING
		doomed = doomed | slot[OWNER].writing;
#endif
		slot[OWNER].writing = 0
	}
	:: d_step {
#ifdef WITHOUT_BIRTH_CHECK
		slot[BORROWER].kind == former ->
#else
		slot[BORROWER].kind == former && slot[BORROWER].born < slot[BORROWER].packFloor ->
#endif
		remove(BORROWER)
	}
	od
}

#define ORPHAN(p) (begun[p] != 0 && begun[p] < slot[SLOT_OF(p)].packFloor && \
	!((NAMED(SLOT_OF(p)) | slot[SLOT_OF(p)].writing | doomed) & BIT(p)))

/* Worker.deleteOrphans, which sees a slot's records and its floor at one moment. */
proctype orphans() {
	do
	:: d_step { ORPHAN(PUSHED) -> doomed = doomed | BIT(PUSHED) }
	:: d_step { ORPHAN(MERGED) -> doomed = doomed | BIT(MERGED) }
	:: d_step { ORPHAN(TOPIC) -> doomed = doomed | BIT(TOPIC) }
	od
}

/* retirement.round. A worker may give up at any step, and another begin. */
proctype retire() {
	byte marked, fenced;
again:
	atomic {
		slot[OWNER].kind == former ->
		if
		:: !slot[OWNER].retiring -> slot[OWNER].retiring = true; slot[OWNER].version++
		:: else
		fi;
		marked = slot[OWNER].version
	}
	d_step { epoch < LAST_EPOCH -> epoch++; fenced = epoch }
	if
	:: d_step { slot[BORROWER].lineFloor >= fenced && slot[BORROWER].kind == absent -> fenced = 0 }
	:: atomic { marked = 0; fenced = 0; goto again }
	fi;
	if
	:: d_step {
		slot[OWNER].version == marked && slot[OWNER].kind == former ->
		remove(OWNER);
		marked = 0
	}
	:: atomic { marked = 0; goto again }
	fi
}

#define SAFE ( \
	((NAMED(OWNER) | NAMED(BORROWER)) & doomed) == 0 && /* no record names a doomed pack */ \
	(slot[BORROWER].kind == absent || slot[OWNER].kind != absent) && /* nor a deleted base */ \
	creations <= 1 /* and a deleted ref does not come back */ \
)

init {
	atomic {
		write(FIRST);
		slot[OWNER].kind = live;
		slot[OWNER].packs = BIT(FIRST);
		run push(); run compact(); run borrow(); run delete(OWNER); run delete(BORROWER);
		run fence(); run sweep(); run orphans(); run retire(); run retire()
	}
	atomic {
#ifdef SHOW_PROGRESS
		/* This shows that the model gets as far as reclaiming everything. */
		creations == 1 && slot[OWNER].kind == absent && doomed == BIT(TOPIC + 1) - 1 ->
#else
		!SAFE ->
#endif
		assert(false)
	}
}
