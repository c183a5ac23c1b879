# Three nodes. To add more, raise replicas, and leave the peers as they are. See docs/operators/setup.md.
apiVersion: v1
kind: Service
metadata: { name: coppice }
spec:
  selector: { app.kubernetes.io/name: coppice }
  ports: [{ name: http, port: 7400 }]
---
# Nodes must reach each other to become ready. While none is ready, an operator's commands go to coppice-nodes:7400 too.
apiVersion: v1
kind: Service
metadata: { name: coppice-nodes }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: coppice }
  ports: [{ name: nodes, port: 7700 }, { name: http, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: coppice }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app.kubernetes.io/name: coppice } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: coppice }
spec:
  serviceName: coppice-nodes
  replicas: 3
  # None is ready until all the founders run.
  podManagementPolicy: Parallel
  # A rolling update would stop a pod while another is down, and so lose a quorum.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector: { matchLabels: { app.kubernetes.io/name: coppice } }
  template:
    metadata: { labels: { app.kubernetes.io/name: coppice } }
    spec:
      automountServiceAccountToken: false
      # Links would add variables that begin with COPPICE_.
      enableServiceLinks: false
      # A node drains for 3 s, and then gives the requests in flight 20 s.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app.kubernetes.io/name: coppice } }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app.kubernetes.io/name: coppice } }
      containers:
        - name: coppice
          image: coppice # Build deploy/Dockerfile, and name your copy here.
          env:
            - name: COPPICE_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            # Kubernetes copies this label from the machine, from 1.35. Without it the node has no zone.
            - name: COPPICE_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - name: COPPICE_ADVERTISE
              value: $(COPPICE_NAME).coppice-nodes:7700
            - name: COPPICE_PEERS
              value: coppice-0.coppice-nodes:7700,coppice-1.coppice-nodes:7700,coppice-2.coppice-nodes:7700
            - name: COPPICE_SECRET_FILE
              value: /etc/coppice/secret
            # Below the volume's root, which may hold lost+found.
            - name: COPPICE_DIR
              value: /var/lib/coppice/node
          ports:
            - { name: http, containerPort: 7400 }
            - { name: nodes, containerPort: 7700 }
          # There is no liveness probe: a restart only sets back a node that is busy, or catching up.
          readinessProbe: { httpGet: { path: /readyz, port: http }, periodSeconds: 1, timeoutSeconds: 5 }
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/coppice }
            - { name: secret, mountPath: /etc/coppice, readOnly: true }
      volumes:
        - name: secret
          secret: { secretName: coppice, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 200Gi } }
