# Behind HAProxy, `coppice status` got only a 503 once the majority was lost

- **Found by** a model testing 0.5 from outside.
- **Cause.** The file's only servers were checked by `/readyz`, and no node is ready while it reaches no shard with a leader.
- **Fix.** Each node is also a backup server, which is checked by `/healthz`. Kubernetes cannot fall back, so its Service of all the nodes now lists the port for HTTP.
- **Cost.** Twice as many checks.
- **Test.** `TestHAProxyAsksANodeThatIsNotReadyOnlyWhileNoneIs`.
