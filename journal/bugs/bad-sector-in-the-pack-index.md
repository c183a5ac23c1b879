# A bad sector in the pack store's index was never mended

- **Found by** a model testing from outside.
- **How it showed.** With one table giving EIO, a node stayed `rebuilding`, all its packs were short of a copy, and it logged 48 MiB in a minute.
- **Cause.** [Pebble told no listener](unreadable-table-fails-every-push.md), so the table was not cut out. An EIO while the index opened was left to an operator, too.
- **Fix.** The same mark has the table cut out and rebuilt. An index that gives EIO as it opens is set aside, like a corrupt one.
- **Test.** `TestTheListenerHearsOfAnUnreadableTableButNotOfAShortage`. None shows the EIO at opening.
