/*
 * A pack whose record names its shard is always on one of the keepers that the catalog lists for its slot (I2).
 *
 * Three nodes, and one copy of one pack, which stands for a quorum. The controller moves the shard's member, or the slot to
 * another shard, which to the pack is the same. The writer and the worker go by copies of the catalog that may be old, and either
 * may be paused for ever between any two steps. Whatever is not listed may be wiped, or leave the cluster.
 */

#define LAST_CHANGE 3
#define LAST_EPOCH  4
#define KEEPS(n)    (member == n || former[n])

/* The catalog. since tells one check from another, and raising is the fence that the controller has yet to publish. */
byte member, since, fence, raising, epoch = 1;
bool former[3];
/* The slot's watermark and records, the epoch in the pack's name, and the disks. */
byte watermark, born;
bool leased, named, has[3];

active proctype controller() {
	do
	:: d_step {
		since < LAST_CHANGE ->
#ifndef WITHOUT_LISTING_FORMER
		former[member] = true;
#endif
		member = (member + 1) % 3; former[member] = false; since++; fence = 0; raising = 0
	}
	:: d_step { since > 0 && fence == 0 && raising == 0 && epoch < LAST_EPOCH -> epoch++; raising = epoch }
	:: d_step {
		raising != 0 ->
#ifndef WITHOUT_RAISING
		watermark = raising;
#endif
		fence = raising; raising = 0
	}
	od
}

active proctype writer() {
	byte knownMember, knownEpoch;
	d_step { knownMember = member; knownEpoch = epoch }
	born = epoch; /* A node also learns epochs from the shards. */
#ifndef WITHOUT_CURRENT_WRITER
	born <= knownEpoch;
#endif
	if
	:: d_step { born >= watermark -> leased = true }
	:: skip
	fi;
	has[knownMember] = true;
	d_step { leased || born >= watermark -> named = true; leased = false }
}

/* One pass takes the census, has the member copy what it lacks, and then gives its word. */
active proctype worker() {
	byte knownMember, knownSince;
	bool wanted;
	do
	:: d_step {
#ifndef WITHOUT_LEASE_CHECK
		!(leased && born < fence) &&
#endif
		fence != 0 -> knownMember = member; knownSince = since; wanted = named && born < fence
	}
#ifndef WITHOUT_COPYING
	d_step { has[knownMember] = has[knownMember] || wanted }
#endif
	d_step {
		if
#ifndef WITHOUT_SAME_CHECK
		:: knownSince != since
#endif
		:: else -> former[0] = false; former[1] = false; former[2] = false
		fi;
		knownMember = 0; knownSince = 0; wanted = false
	}
	od
}

active [3] proctype node() {
	byte n = _pid % 3;
	do
	:: d_step { !KEEPS(n) -> has[n] = false }
	od
}

active proctype reader() {
#ifdef SHOW_PROGRESS
	named && born == 1 && since == 2 && !has[0] && !former[1] ->
#else
	named && !(has[0] && KEEPS(0) || has[1] && KEEPS(1) || has[2] && KEEPS(2)) ->
#endif
	assert(false)
}
