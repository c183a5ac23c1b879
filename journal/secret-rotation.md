# Replacing the cluster's secret

**Problem.** Five things followed from the secret: the nodes' certificates, the first token, the recovery key, the SSH host key and the key for pack links.
The first token was stored by its hash, so after a change of the secret the old token was still an administrator's, and the new one was refused.
Any change also stopped the cluster and changed the host key.

## The first token

| Option | Outcome |
|---|---|
| Each node rewrites the record when it starts. | Not built. Nodes that differ during a rotation undo each other's writes, and a recovery from an old disk brings the old token back. |
| One record, reached only through the secrets that a node holds now. | Chosen. A change needs no write, and a first token that was revoked stays revoked. |

An older catalog does not say which record is the first token's. Its name does not show that, since `admin` can be revoked and used again, and taking
such a namesake would revive a revoked token. Its hash does not either, if the secret has been changed. etcd does: the row has the same creation revision as the settings.

## Certificates

The usual rotation takes three rolling restarts: trust both, sign with the new, drop the old. Here the old authority cross-signs the new, so a node that holds both
is accepted by a node that holds either, and two are enough. Reloading with no restart was not tried: open connections would have to be found and closed.

The first plan was one secret on each line of the file. But `openssl rand -base64 64` writes one secret on two lines, so the old secret has a setting of its own.

## Keys that must outlast a rotation

| Option | Outcome |
|---|---|
| Derive them, and sign with every secret held. | The host key changes, and older minted tokens die with the old secret. |
| Store them in the catalog as they are. | A stolen catalog could sign tokens. |
| Store a copy sealed under each secret. | Chosen. It takes a secret and the catalog to get them. |

A secret that opens no copy gets new keys, which is what an operator wants after a break-in. The other copies stay, so a start with the wrong secret loses nothing.
A new cluster's host key is random. An older cluster keeps the one that its clients know, which its first secret still gives, until that is replaced outright.

## A stranger who revokes the first token

Whoever has a leaked secret can make an administrator's token of their own, and revoke all others. As the first token stayed revoked, the operator
who then replaced the secret had no way in, not even to take a backup.

| Option | Outcome |
|---|---|
| Bring the first token's record back when a secret opens no copy of the keys. | Not built. A lone node that is started once with a wrong secret would revive the leaked token of the right one. |
| Store another record, which only the new secret reaches, and which lasts a day. | Chosen. A restart or a rotation still brings nothing back. |
