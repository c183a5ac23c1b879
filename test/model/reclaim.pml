/*
 * Push, borrow, compact and delete (I1, I3, I5).
 *
 * Two refs live in two slots. The first has a shared line, which is pushed to, compacted and deleted.
 * The second is created on top of that line, and deleted. Meanwhile workers expire pins, delete
 * orphans and retire the shared line. Here it goes whole; cut.pml has the case where a part is kept.
 *
 * FIRST is an extent, which a compaction may share with the pack that it replaces. PUSHED is a whole pack, and also stands
 * for the later extents of a pending pack, which its lease does not list.
 *
 * Each d_step is one transaction or one read of one slot. Spin tries every interleaving of them, so
 * any process may be paused for ever between any two steps, which is also what a crash is. There is
 * no clock and no grace period: watermarks may rise, and pins expire, at any moment.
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
#define COMPACTED 2
#define TOPIC  3
#define BIT(p) (1 << (p))
#define EXTENTS BIT(FIRST)
#define SLOT_OF(p) ((p) == TOPIC -> BORROWER : OWNER)

/* A line is in its ref's record, then in a FormerLine pin, and then nowhere. */
mtype = { absent, live, former };

typedef Slot {
	mtype kind = absent;
	byte version;
	byte packs;
	byte born;
	bool retiring;
	byte replaced; /* the packs of a ReplacedPacks pin */
	byte leased;   /* the packs that have a write lease */
	byte packWatermark = 1;
	byte lineWatermark = 1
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

#ifdef WITHOUT_PACK_WATERMARK
#define PACK_ADMITTED(p) true
#else
#define PACK_ADMITTED(p) (begun[p] >= slot[SLOT_OF(p)].packWatermark)
#endif

#ifdef WITHOUT_LINE_WATERMARK
#define LINE_ADMITTED(seen) true
#else
#define LINE_ADMITTED(seen) (seen >= slot[BORROWER].lineWatermark)
#endif

/* A pending pack that has a write lease removes it in its swap, and any other relies on its epoch. */
#ifdef WITHOUT_LEASE_CHECK
#define GUARD(p, hasLease) (hasLease || PACK_ADMITTED(p))
#else
#define GUARD(p, hasLease) (hasLease -> (slot[SLOT_OF(p)].leased & BIT(p)) != 0 : PACK_ADMITTED(p))
#endif

inline write(p) {
	begun[p] = epoch
}

/* Taking a write lease. The writer may not have heard that it has one by the time that it swaps. */
inline maybe_lease(p, hasLease) {
	if
	:: atomic {
		PACK_ADMITTED(p) ->
		slot[SLOT_OF(p)].leased = slot[SLOT_OF(p)].leased | BIT(p);
		if
		:: hasLease = true
		:: skip
		fi
	}
	:: skip
	fi
}

inline publish(p, hasLease, kept) {
	slot[SLOT_OF(p)].packs = kept | BIT(p);
	slot[SLOT_OF(p)].version++;
	if
	:: p != TOPIC -> begun[p] = 1 /* only makes the pack look more like an orphan, and saves states */
	:: else
	fi;
	if
	:: hasLease -> slot[SLOT_OF(p)].leased = slot[SLOT_OF(p)].leased & ~BIT(p)
	:: else
	fi
}

/* DB.Update, as a fast-forward. It keeps whatever packs the line has by then. */
proctype push() {
	bool hasLease;
	d_step { write(PUSHED) }
	maybe_lease(PUSHED, hasLease);
	d_step {
		slot[OWNER].kind == live && GUARD(PUSHED, hasLease) ->
		publish(PUSHED, hasLease, slot[OWNER].packs);
		hasLease = false
	}
}

/* A compaction, which follows the line into its pin. */
proctype compact() {
	byte inputs, shared;
	d_step { slot[OWNER].packs != 0 -> inputs = slot[OWNER].packs; write(COMPACTED) }
	if
	:: shared = inputs & EXTENTS
	:: skip
	fi;
	d_step {
#ifdef WITHOUT_RUN_CHECK
		PACK_ADMITTED(COMPACTED) ->
#else
		/* No watermark covers a shared extent. It is safe because the line has named it all along. */
		(slot[OWNER].packs & inputs) == inputs && PACK_ADMITTED(COMPACTED) ->
#endif
		publish(COMPACTED, false, (slot[OWNER].packs & ~inputs | shared));
		slot[OWNER].replaced = inputs;
		inputs = 0;
		shared = 0
	}
}

/* DB.Update, as a creation that borrows. The network may deliver its swap again at any time. */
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

/* DB.Update, as a deletion or a force-push. */
proctype delete(byte s) {
	d_step { slot[s].kind == live -> slot[s].kind = former; slot[s].version++ }
}

/* The fence, and the raises of any number of other workers. */
proctype fence() {
	do
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: d_step { slot[OWNER].packWatermark < epoch -> slot[OWNER].packWatermark = epoch }
	:: d_step { slot[BORROWER].packWatermark < epoch -> slot[BORROWER].packWatermark = epoch }
	:: d_step { slot[BORROWER].lineWatermark < epoch -> slot[BORROWER].lineWatermark = epoch }
	od
}

/* Whoever removes a record deletes its whole packs, and leaves its extents to a scan. */
#ifdef WITHOUT_SPARING_EXTENTS
#define RELEASED(packs) (packs)
#else
#define RELEASED(packs) (packs & ~EXTENTS)
#endif

inline remove(s) {
	doomed = doomed | RELEASED(slot[s].packs);
	slot[s].packs = 0;
	slot[s].kind = absent;
	slot[s].retiring = false
}

/* The maintenance owner expires pins. */
proctype expire_pins() {
	do
	:: d_step { slot[OWNER].replaced -> doomed = doomed | RELEASED(slot[OWNER].replaced); slot[OWNER].replaced = 0 }
	:: d_step {
		slot[OWNER].leased ->
#ifdef WITHOUT_SPARING_LEASED
		doomed = doomed | slot[OWNER].leased;
#endif
		slot[OWNER].leased = 0
	}
	:: d_step {
#ifdef WITHOUT_BIRTH_CHECK
		slot[BORROWER].kind == former ->
#else
		slot[BORROWER].kind == former && slot[BORROWER].born < slot[BORROWER].packWatermark ->
#endif
		remove(BORROWER)
	}
	od
}

#ifdef WITHOUT_LEASED_EXTENTS
#define LEASED(s) 0
#else
#define LEASED(s) slot[s].leased
#endif

#define UNNAMED(p, named) (begun[p] != 0 && begun[p] < slot[SLOT_OF(p)].packWatermark && \
	!((named | LEASED(SLOT_OF(p)) | doomed) & BIT(p)))
#define ORPHAN(p) UNNAMED(p, NAMED(SLOT_OF(p)))

/* The deletion of orphans, which sees a slot's records and its watermark at one moment. */
proctype orphans() {
	do
	:: d_step { ORPHAN(FIRST) -> doomed = doomed | BIT(FIRST) }
#ifdef WITHOUT_SPARING_UNREADABLE
	/* A scan that cannot read the line's list of extents goes by the other records. */
	:: d_step { UNNAMED(FIRST, slot[OWNER].replaced) -> doomed = doomed | BIT(FIRST) }
#endif
	:: d_step { ORPHAN(PUSHED) -> doomed = doomed | BIT(PUSHED) }
	:: d_step { ORPHAN(COMPACTED) -> doomed = doomed | BIT(COMPACTED) }
	:: d_step { ORPHAN(TOPIC) -> doomed = doomed | BIT(TOPIC) }
	od
}

/* A round of retirement. A worker may give up at any step, and another begin. */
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
	:: d_step { slot[BORROWER].lineWatermark >= fenced && slot[BORROWER].kind == absent -> fenced = 0 }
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
		run fence(); run expire_pins(); run orphans(); run retire(); run retire()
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
