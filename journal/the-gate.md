# The gate

**The problem.** Admission came after the handshake and two exchanges, let 128 or more requests work however few cores there were, and served the oldest first.
At five times the peak, 7 to 29% of the peak succeeded, after waits of 5 to 10 s.

The figures of what replaced it are being gathered.
