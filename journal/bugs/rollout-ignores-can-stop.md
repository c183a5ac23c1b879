# A rollout in Kubernetes could stop two nodes of three

- **Found by** a model that read Kubernetes's controller. No real cluster has shown it.
- **Cause.** With `podManagementPolicy: Parallel`, the controller deletes the highest outdated pod although a lower one is down. `Parallel` must stay, or a stopped cluster could never start.
- **Fix.** The manifest has `updateStrategy: OnDelete`.
- **Cost.** An operator deletes each pod, after `can-stop`.
- **Test.** `TestNoChangeOfTheManifestStopsAPod`, which only reads the manifest.
