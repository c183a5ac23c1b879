# A slow creation that could never apply ended as "unknown"

- **Found by** running [the burst](overload-passes-for-dead-shards.md) again after timeouts stretched.
- **How it showed.** A few new branches of each run ended as "outcome unknown", with "sent again: the record has changed" in the log.
- **Cause.** The swap's reply was late, and meanwhile a pin that it expected had changed, most likely its pack's lease. So no send of it could apply any more, and the ref's history showed that none had.
  But a creation was left in doubt unless another had taken the name.
- **Fix.** Those two facts now prove that it was not applied, as they do for any other update, and the push goes on.
- **Cost.** None.
- **Test.** `TestALostCreationIsResolvedOnceAnotherOfItsKeysHasChanged`.
