# /etc/coppice/coppice.yaml. The keys are the flags of `coppice node --help`.

# The three founders, the same on every machine, those added later included.
peers: [git1:7700, git2:7700, git3:7700]

# How the other nodes reach this one. On a founder it must be spelt exactly as in peers.
advertise: git1:7700

# Machines that may fail together share a zone.
zone: a

# For HTTPS. The node must be able to read the key: see SupplementaryGroups in coppice.service.
# http: :443
# tls-cert: /etc/coppice/cert.pem
# tls-key: /etc/coppice/key.pem

# ssh: :2222
# bucket: s3://coppice/packs?region=eu-west-1
