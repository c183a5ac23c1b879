# Behind deploy/haproxy.cfg, `coppice status` gets only HAProxy's page of 503 once the cluster has lost its majority

- **Found by** a model testing 0.5 from outside.
- **Cause.** the file's only servers are checked by /readyz, and no node is ready while it reaches no shard with a leader. deploy/nginx.conf has @coppice_unready for just this, so that a node "can say what is wrong, and take an operator's commands". By reading, resume and recover are shut out too, and so is status during an upgrade's migration. The Service of deploy/kubernetes.yaml has the same gap.
- **Still open,** and no fix has been tried. add a second backend that is checked by /healthz, and use it while the first has no server. To check only /healthz would fail rolling restarts.
- **Test.** [A script](../../test/bugs/haproxy-shuts-out-the-operator-of-a-stuck-cluster.sh) shows it.
