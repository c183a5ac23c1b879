# nginx dropped a reader that paused

**Found by** a model testing from outside.

**How it showed.** A fetch whose answer was left unread for 70 s was cut short behind `deploy/nginx.conf`. A node allows two minutes.

**Cause.** The file left `send_timeout` at its default of a minute.

**Fix.** It is ten minutes, like the others.

**Cost.** A stalled reader holds its connection to nginx for longer.

**Test.** `TestNginxAllowsTenMinutesOfSilenceEachWay`, which only reads the file, since the pause itself takes over a minute.
