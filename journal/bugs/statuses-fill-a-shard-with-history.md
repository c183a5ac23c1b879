# One token's statuses filled a shard with history

**Found by** a model testing from outside.

**How it showed.** A writer reported six checks of one commit, over and over. In two or three minutes everyone's pushes were refused, as "part of the cluster cannot be reached", and `status` said healthy.

**Cause.** A report of 3 KB rewrites its check's last sixteen, up to 300 KB, and the shard keeps each old value for three minutes. Only names were rationed. A full shard had no words of its own, and told no one.

**Fix.** A status's swap names its credential, and the shard's leader rations that as it does names: 32 MiB in three minutes, beside 2 KiB for each write. A full shard's refusal says so, and the cluster is then degraded.

**Cost.** A reporter past its ration gets 429. A node of 0.5 neither names a payer nor rations one. A full shard now answers 507, and not 503.

**What is left.** Other swaps name no payer. Each token has a ration of its own.

**Test.** `TestAStatusIsWrittenAtItsReportersExpense`, `TestOnlyTheSwapsOfAPayerThatIsPastItsRationAreRefused`, `TestAFullShardIsNotToldAsAnOutage` and `TestAClusterWithAFullShardIsDegraded`.
