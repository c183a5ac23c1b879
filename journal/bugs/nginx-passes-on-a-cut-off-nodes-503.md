# nginx passed on a cut-off node's 503

**Found by.** A model testing the fixes to nginx's file from outside.

**How it showed.** Until a cut-off node called itself not ready, 8 to 16 of 230 reads failed.

**Cause.** The second try after a 503 had gone with the buffering, though only large bodies need streaming.

**Fix.** A request of under a megabyte is kept, and sent again after a 503, as before.

**Cost.** None. A larger one is not sent again.

**Test.** `TestWhichNodeNginxChooses`.
