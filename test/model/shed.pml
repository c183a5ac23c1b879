/*
 * Deleting one copy of a pack that is still needed: nodes.Client.Shed (I2).
 *
 * No watermark covers one copy, and a record may list a node again just after it has dropped it. So here there is no
 * record at all. Workers shed any copy, counting on any others, however stale their reasons, while repair copies the
 * pack anywhere and nodes restart. The pack must keep its two copies all the same.
 *
 * Defining one of the WITHOUT_ names takes one safeguard away, and the model must then fail.
 */

#define NODES 3
#define REPLICAS 2

bool has[NODES];
byte ticket[NODES]; /* the process that holds a node's ticket, or 0 */
byte sheds;

/* CopyTo, which leaves a node with a sound copy. */
inline confirm(n) {
	d_step {
		has[n] = true;
#ifndef WITHOUT_REVOKING
		ticket[n] = 0
#endif
	}
}

proctype shed() {
	byte n;
	select (n : 0 .. NODES - 1);
#ifndef WITHOUT_TICKET_FIRST
	ticket[n] = _pid;
#endif
#ifndef WITHOUT_CONFIRMING
	confirm((n + 1) % NODES);
	confirm((n + 2) % NODES);
#endif
#ifdef WITHOUT_TICKET_FIRST
	ticket[n] = _pid;
#endif
	d_step {
#ifndef WITHOUT_TICKET
		ticket[n] == _pid &&
#endif
		has[n] -> has[n] = false; sheds++
	}
}

proctype node(byte n) {
	do
	:: confirm(n)
	:: ticket[n] = 0 /* a restart */
	od
}

init {
	atomic {
		has[0] = true; has[1] = true;
		run shed(); run shed(); run shed(); run node(0); run node(1); run node(2)
	}
	atomic {
#ifdef SHOW_PROGRESS
		sheds == 3 ->
#else
		has[0] + has[1] + has[2] < REPLICAS ->
#endif
		assert(false)
	}
}
