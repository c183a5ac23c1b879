# A newcomer displaces whoever has the most connections

**The problem.** A node bounded how long a connection might idle, and not how many there were. With a limit of 1,000 descriptors, 1,100 idle connections
with no token made etcd panic within about a minute. By reading, 1,024 silent connections also kept every peer from the port between nodes.

| Option | Outcome |
|---|---|
| Stop accepting at a limit, as `netutil.LimitListener` does | Not built. The node lives, but whoever holds the places keeps everyone out. |
| A cap for each address | Not built. A proxy or a CI fleet is one address, and an attacker may have many. |
| Close a connection after a 401 | Not built. Stock Git opens every command with one, so each would pay a second handshake. A silent connection gets no 401. |
| Displace the oldest stranger of the address that has most | Chosen. It does nothing until the seats run out. |

Credentials are counted the same way, in three quarters of the seats, or any read token could end the node as a stranger could.

**A wrong guess.** At first every stranger was safe for 250 ms, while the next waited in the kernel's queue. With 512 descriptors the port between nodes has
64 seats, so it took 256 connections a second, and a peer behind 600 strangers waited about as long as a dial may take. `TestStrangersConnectionsKeepNoOneOut` passed, but in 95 s.
The grace is now half a millisecond for each seat, up to those 250 ms, so the queue moves. With that, and with 1,000 descriptors, the test takes 9 s. The two changes were not timed apart.

**What is left.** A stranger at the same address as an honest client, such as behind a proxy of TCP, can displace one that takes longer than the grace to show its token.
With the usual limits that takes 8,192 new connections meanwhile. Floods that overflow the kernel's queue are for the network in front.
