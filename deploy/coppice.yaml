# /etc/coppice/coppice.yaml. The keys are the flags of `coppice node --help`.

# The three founders, the same on every machine, those added later included.
# Once a founder has gone for good, list other nodes of the cluster. Never list this node alone:
# with an empty disk, it would found a new cluster.
peers: [git1:7700, git2:7700, git3:7700]

# How the other nodes reach this one. On a founder it must be spelt exactly as in peers.
advertise: git1:7700

# Machines that may fail together share a zone.
zone: a

# If nodes are more than 20 ms apart: the longest usual round trip, the same on every machine.
# round-trip: 80ms

# For HTTPS. The node must be able to read the key: see SupplementaryGroups in coppice.service.
# http: :443
# tls-cert: /etc/coppice/cert.pem
# tls-key: /etc/coppice/key.pem

# ssh: :2222
# bucket: s3://coppice/packs?region=eu-west-1
