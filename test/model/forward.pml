/*
 * A push that a gateway forwards to its shard's leader applies at most once, never after a revocation has been enforced,
 * and never if its client is told "refused" or "failed" (I3).
 *
 * The leader may be paused for ever between any two steps, and its reply may be lost. Meanwhile others force the ref
 * back and forth, a worker reclaims pins, the shard drops its history, and the pusher's credential is revoked.
 */

#define LAST_VERSION 3
#define LAST_EPOCH   2
#define REVOKED      2 /* the revision of the catalog that revokes the credential */

mtype = { old, pushed, other, applied, declined, unknown, refused };

/* The shard. */
mtype tip = old;
byte version, appliedAt, historyFrom, applications;
byte packWatermark, policyWatermark;
bool pin;

byte epoch = 1, revision = 1;

/* The call. ticket is the epoch of the ticket, and zero until it is sent. */
byte ticket, checkedAt;
mtype reply, told;

inline apply() {
	tip = pushed; version++; applications++;
	assert(applications == 1 && told != refused && policyWatermark < REVOKED)
}

active proctype gateway() {
	byte checkpoint, seen;
	checkedAt = revision;
	checkedAt < REVOKED;
	d_step { checkpoint = version; ticket = epoch };
	if
	:: reply == applied -> told = applied
	:: reply == declined
	:: true -> /* It gives up on the reply, voids the ticket, and looks for the swap. */
#ifdef WITHOUT_ORDER
		seen = appliedAt;
#endif
#ifndef WITHOUT_VOIDING
		pin = true;
#endif
#ifndef WITHOUT_ORDER
		seen = appliedAt;
#endif
		if
#ifdef WITHOUT_HISTORY
		:: tip == pushed -> told = applied
#else
		:: checkpoint < historyFrom -> told = unknown
		:: checkpoint >= historyFrom && seen > checkpoint -> told = applied
#endif
		:: else
		fi
	fi;
	if
	:: told != 0
	:: else -> /* It does the push itself. */
		atomic { seen = version; told = (tip == old -> 0 : refused) };
		atomic {
			if
			:: told == 0 && version == seen && checkedAt >= policyWatermark -> apply(); told = applied
			:: else -> told = refused
			fi
		}
	fi;
	assert(told == unknown || applications == (told == applied));
#ifdef SHOW_PROGRESS
	assert(!(pin && told == applied))
#endif
}

active proctype leader() {
	byte seen, packs, policy;
	ticket > 0;
	atomic { seen = version; reply = (tip == old -> 0 : declined) };
	reply == 0;
#ifdef WITHOUT_TICKET_EPOCH
	packs = epoch;
#else
	packs = ticket;
#endif
#ifdef WITHOUT_GATEWAY_REVISION
	policy = revision;
#else
	policy = checkedAt;
#endif
	atomic {
		if
		:: version == seen && !pin && packs >= packWatermark && policy >= policyWatermark ->
			apply(); appliedAt = version; reply = applied
		:: else -> reply = declined
		fi
	}
}

active proctype others() {
	do
	:: d_step { version < LAST_VERSION -> tip = (tip == old -> other : old); version++ }
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: packWatermark = epoch
	:: d_step { packWatermark > ticket -> pin = false }
	:: historyFrom = version
	:: revision = REVOKED
	:: policyWatermark = revision
	od
}
