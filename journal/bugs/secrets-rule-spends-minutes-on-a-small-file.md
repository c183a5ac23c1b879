# The rule on secrets spends minutes on a small file

**Found by** a model testing from outside.

**How it showed.** Two files of 20 KiB, each the start of a PuTTY key again and again, cost a node 42 s of a core. 0.5 takes 50 ms. Pushes to another repository went on.

**Cause.** Each start runs 2,048 bytes through the hundreds of states of `keyBegins`, and is charged 2,048 bytes of work.

**Fix.** A plain scan, `keyEssence`, replaces the counted repetition, and each look is charged 32 times as much. It is a matter of speed, so only the model's script showed it.
