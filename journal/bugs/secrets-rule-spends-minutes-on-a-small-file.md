# The rule on secrets spends minutes on a small file

**Found by** a model testing from outside.

**How it showed.** Two files of 20 KiB, each the start of a PuTTY key again and again, cost a node 42 s of a core. 0.5 takes 50 ms. Pushes to another repository went on.

**Cause.** Each start runs 2,048 bytes through the hundreds of states of `keyBegins`, and is charged 2,048 bytes of work.

**Still open.** No fix has been tried. Find a key's body by a plain scan.

**Test.** [The script](../../test/bugs/secrets-rule-spends-minutes-on-a-small-file.sh).
