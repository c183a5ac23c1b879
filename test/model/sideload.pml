/*
 * A swap whose pack is sideloaded with it commits only with that pack on a quorum (I2), and is not then forgotten.
 *
 * Three members, and one entry. Each member syncs its log and its packs side by side. Any member may crash or be elected,
 * and one may lose its pack store. Raft is reduced to this: a member that has the entry votes for none that lacks it.
 */

#define MAJORITY(a) (a[0] + a[1] + a[2] >= 2)
#define MAY_SEND    (pack[leader] || storing[leader] || knows[leader])

/* What each disk has. knows says that the entry is known there to be committed. */
bool logged[3], pack[3], knows[3];
/* What is in memory: writes that are under way, and the acknowledgements that the leader has. */
bool logging[3], storing[3], acked[3];
byte leader;
bool committed, lostPacks, deleting;
/* synced has the members that have ever had the pack on disk. */
bool synced[3];

inline restart(m) {
	logging[m] = false; storing[m] = false;
#ifndef WITHOUT_CUTTING
	logged[m] = logged[m] && (pack[m] || knows[m]);
#endif
	acked[0] = false; acked[1] = false; acked[2] = false
}

active [3] proctype member() {
	byte m = _pid, a = (_pid + 1) % 3, b = (_pid + 2) % 3;
	atomic { logging[m] = m == 0 && leader == 0; storing[m] = logging[m] };
	do
	:: d_step { logging[m] -> logging[m] = false; logged[m] = true }
	:: d_step { storing[m] -> storing[m] = false; pack[m] = true; synced[m] = true }
	/* The leader sends the entry. It may leave the pack out only once the entry is committed. */
	:: d_step {
		m != leader && !logged[m] && (logged[leader] || logging[leader]) && MAY_SEND ->
		logging[m] = true; knows[m] = knows[leader];
#ifdef WITHOUT_RESENDING
		storing[m] = storing[m] || logging[leader]
#else
		storing[m] = storing[m] || !knows[leader]
#endif
	}
#ifdef WITHOUT_WAITING
	:: d_step { logged[m] -> acked[m] = true }
#else
	:: d_step { logged[m] && !storing[m] -> acked[m] = true }
#endif
	:: d_step { m == leader && logged[m] && MAJORITY(acked) -> committed = true; knows[m] = true; assert(MAJORITY(synced)) }
	:: d_step { logged[m] && knows[leader] -> knows[m] = true }
	:: d_step { restart(m) }
	:: d_step { !lostPacks -> lostPacks = true; pack[m] = false; restart(m) }
	/* A leader that lacks the entry overwrites it. The rejoin's watermark lets none such follow a commit. */
	:: d_step {
		!logging[m] && !storing[m] && (logged[m] || !committed && !(logged[a] && logged[b])) ->
		leader = m; acked[0] = false; acked[1] = false; acked[2] = false
	}
	/* If the swap lost, its pack is an orphan. It is deleted after a write that tells a quorum of the commit. */
#ifdef WITHOUT_SECOND_WRITE
	:: d_step { committed -> deleting = true; pack[m] = false }
#else
	:: d_step { committed && (logged[0] && knows[0]) + (logged[1] && knows[1]) + (logged[2] && knows[2]) >= 2 -> deleting = true; pack[m] = false }
#endif
	:: assert(!committed || logged[0] + logged[1] + logged[2] >= 2 - lostPacks)
#ifdef SHOW_PROGRESS
	:: assert(!deleting)
#endif
	od
}
