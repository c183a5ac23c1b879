/*
 * A swap whose pack is sideloaded with it commits only with that pack on a quorum (I2), unless a majority have lost their packs.
 * It is not then forgotten, even if they do.
 *
 * Three members, and one entry. Each member syncs its log and its packs side by side. Any member may crash or be elected. Two may lose
 * their pack stores, and get them back. Raft is reduced to this: a member that has the entry votes for none that lacks it.
 */

#define COUNT(a)    (a[0] + a[1] + a[2])
#define MAJORITY(a) (COUNT(a) >= 2)
#define MAY_SEND    (pack[leader] || storing[leader] || knows[leader] || bare[leader])
#define HELD(m)     (storing[m] || logging[m] || logged[m] && !knows[m])
/* What a member reports to a rejoin. */
#define WHOLE(m)    (logged[m] && (pack[m] || knows[m]))
#define HAD(m)      (logged[m] && !storing[m] || noted[m])

/* What each disk has. knows says that the entry is known there to be committed, and noted that it was cut for a lost pack. */
bool logged[3], pack[3], knows[3], noted[3];
/* lost says that the pack store has been emptied, and away that the pack is in a folder which may be mounted again. */
bool lost[3], away[3];
/* What is in memory: writes that are under way, and the acknowledgements that the leader has. */
bool logging[3], storing[3], acked[3];
/* A member that may have lost the pack waits for the rejoin's rule. It is bare if that has let it keep the entry. */
bool waits[3], bare[3];
byte leader;
bool committed, confirmed;
/* synced has the members that have ever had the pack on disk. */
bool synced[3];

inline restart(m) {
	logging[m] = false; storing[m] = false; bare[m] = false;
	waits[m] = logged[m] && !pack[m] && !knows[m] && lost[m];
#ifndef WITHOUT_CUTTING
	logged[m] = logged[m] && (pack[m] || knows[m] || waits[m]);
#endif
	acked[0] = false; acked[1] = false; acked[2] = false
}

#if defined(WITHOUT_KEEPING)
#define MUST_KEEP false
#elif defined(WITHOUT_COUNTING)
#define MUST_KEEP true
#else
#define MUST_KEEP (!WHOLE(0) && !WHOLE(1) && !WHOLE(2) && HAD(0) + HAD(1) + HAD(2) >= 2)
#endif

active [3] proctype member() {
	byte m = _pid, a = (_pid + 1) % 3, b = (_pid + 2) % 3;
	atomic { logging[m] = m == 0 && leader == 0; storing[m] = logging[m] };
	do
	:: d_step { logging[m] -> logging[m] = false; logged[m] = true }
	:: d_step { storing[m] -> storing[m] = false; pack[m] = true; synced[m] = true }
	/* The leader sends the entry. It may leave the pack out only once the entry is committed, or if it is bare. */
	:: d_step {
		m != leader && !logged[m] && (logged[leader] || logging[leader]) && MAY_SEND ->
		logging[m] = true; knows[m] = knows[leader];
#ifdef WITHOUT_RESENDING
		storing[m] = storing[m] || logging[leader]
#else
		storing[m] = storing[m] || !knows[leader] && !bare[leader]
#endif
	}
#ifdef WITHOUT_WAITING
	:: d_step { logged[m] && !waits[m] -> acked[m] = true }
#else
	:: d_step { logged[m] && !waits[m] && !storing[m] -> acked[m] = true }
#endif
	/* The leader's disk learns of the commit later than the client does. */
	:: d_step {
		m == leader && logged[m] && !waits[m] && MAJORITY(acked) ->
		committed = true; confirmed = confirmed || MAJORITY(synced) && !COUNT(bare); assert(MAJORITY(synced) || MAJORITY(lost))
	}
	:: d_step { logged[m] && !waits[m] && (knows[leader] || m == leader && committed) -> knows[m] = true }
	:: d_step { restart(m) }
	:: d_step { !lost[m] && !MAJORITY(lost) -> lost[m] = true; away[m] = pack[m]; pack[m] = false; restart(m) }
	:: d_step { away[m] -> away[m] = false; pack[m] = true; restart(m) }
	:: d_step {
		waits[m] ->
		bare[m] = MUST_KEEP; logged[m] = bare[m]; waits[m] = false;
#ifndef WITHOUT_NOTING
		noted[m] = noted[m] || !bare[m]
#endif
	}
	/* A leader that lacks the entry overwrites it. The rejoin's watermark lets none such follow a commit. */
	:: d_step {
		!waits[m] && !logging[m] && !storing[m] && (logged[m] || !committed && !(logged[a] && logged[b])) ->
		leader = m; acked[0] = false; acked[1] = false; acked[2] = false
	}
	/* If the swap lost, or came after the watermark had passed its pack, that is an orphan. Word to delete it may come at any time. */
#ifdef WITHOUT_HOLDING
	:: d_step { pack[m] -> pack[m] = false }
#else
	:: d_step { pack[m] && !HELD(m) -> pack[m] = false }
#endif
	:: assert((!committed || COUNT(logged) >= 2 - COUNT(lost)) && (!confirmed || COUNT(logged) > 0))
#ifdef SHOW_PROGRESS
	:: assert(!(committed && pack[m] && !HELD(m)))
#endif
	od
}
