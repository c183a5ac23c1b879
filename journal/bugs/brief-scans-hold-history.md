# Brief scans made a shard keep two or three times its history

**How it showed.** In `five-replicas`, a shard with 2.6 MB of records had 54 MB of history, from ten minutes where three are promised. A member that joins copies all of it.

**Cause.** A scan pins its revision. Pins lapsed in two periods of three minutes, so workers' scans, which never stop, held three to six. And the periods ran only on the
leader, so a member that came to lead again began with a pin from its last term.

**Fix.** A pin lapses three minutes after it was last used, on every member.

**Cost.** A scan that pauses for between three and six minutes could once go on, by luck, and now fails as a longer one does.

**Test.** `TestAPinLastsAsLongAsHistoryAndNoLonger` in `internal/store/refstore/shards/replica`.
