# Credentials of each role

## Problem

In 0.1.1 every host had the same files. From reading the code, those of a relay permitted:

| File | Permitted |
|---|---|
| Operator token | Every operator request, and uploads to origins |
| Viewer-token key | Playing as any viewer |
| Cluster secret | Registering as any node, signing any stream ID, media URL and forwarded address |
| Certificate | Writing to etcd, and its peer port |

`test_credential_upgrade.py` runs `backup` and reaches etcd with such files before it takes the upgrade
steps. Replacing the secret needed a restart of every node and invalidated every stream ID.

## Options for node identity

| Option | Why not |
|---|---|
| Names in client certificates | Needs TLS, so a second mechanism for plaintext clusters. Media URLs still need a key for each relay, and so a way to deliver it |
| A separate secret for each purpose | Four more files to rotate, and relays still share one identity |
| Public-key signatures on media URLs | A signature on every redirect, where an HMAC suffices |
| A tree of keys below the one secret (chosen) | One thing to rotate. A verifier derives any key below its own, so a new relay needs no change on other hosts |

The first design had a configuration switch for derived keys. It needed an intermediate mode in which
nodes sign one way and accept both, which is exactly a rotation. So the format of the secret selects the
mode, and the upgrade is one ordinary rotation. That rotation is needed anyway, because retired relays
hold the old secret.

A relay can derive keys below its own, so `relay-0/x` would have been a valid name that no revocation
lists. Names are percent-encoded in paths.

## Rotation

Keeping the old secret in memory after a reload would make a rotation one step, but a restarted node
would lose it, and nothing would ever retire it. Several lines in one file would change the meaning of a
released secret that contains a line break. Hence `FILE.next` and `FILE.previous`, and three steps.

A stream's ID lasts for hours. Waiting for that before step 3 would leave a stolen secret valid
meanwhile, so step 3 keeps only the old key of stream IDs. Forging an ID also takes its 56 random bits.

The server of a node connection now sends its proof after the client's, because that selects the key.
This adds up to one round trip to the setup of a connection.

## etcd

etcd 3.4 accepts any certificate of the authority. A new authority would lock out the old relay
certificates, but viewers trust that authority too. A revocation list cannot name certificates whose
files are gone. `--client-cert-allowed-hostname` looked right and failed when tried: etcd's JSON gateway
dials etcd with the same TLS settings and no verified chain, so it refused itself, and no member could
rejoin. So etcd trusts only an intermediate authority, which certifies no relay. The list handles
stores and controllers that are retired later. The check is a configuration key because a store that
enabled it by itself would lock out controllers that still have a certificate of 0.1.1.

etcd reads its key pair and the list at every handshake, so a truncated file would take effect with no
reload. It gets copies, which the supervisor replaces only after a valid reload.

## Origins

Up to commit `a190e7a`, an origin's certificate could read and write all of etcd, the log included, and `revoke` did not
change that. An origin needs three things: to read the title records, to register its address, and to correct its own entries.

| Option | Assessment, by reading |
|---|---|
| etcd's users and roles, by certificate name | Permissions are by key, and an origin's entries are inside each title's record, so it could still publish or remove any title. A revocation would have to reach etcd's user table too. etcd's JSON gateway, which maintenance uses, does not support certificate names |
| A controller forwards etcd requests | The same permissions by key |
| Three requests to a controller (chosen) | The controller applies a report to the record, so an origin changes only its own entries. The token derives from the origin's existing key, and `revoke` applies at once |

The cost is that repairs and copies wait while no shard has a leader; nobody is admitted then either. Only leaders answer,
because a controller that is still replaying its log may not know a revocation. The records come in pages of 1,000, so that 40
starting origins do not each make the leader hold 60,000 records.

The same review found that the token which all origins share let one of them, even a revoked one, replace every other origin's
files. Writes now need a token of the receiving origin, in a second header field, which an older origin ignores. A revoked
origin also stayed in upload plans for 30 minutes, and `restore` believed its inventory.

## Reads of a revoked origin

Every origin has the keys below `/origin`, because it verifies them. A revoked one could therefore read from the others, over HTTP
or under any relay's name, until the secret was rotated.

| Option | Assessment, by reading |
|---|---|
| A key for each pair of nodes, in the hosts' files | A new origin would need new files on every host |
| That key in the handshake, delivered by a controller | Two names of 63 bytes exceed the 128 bytes of a key's path, and HTTP would need a second mechanism |
| A certificate for each node under a key pair of the cluster | No delivery, but a second kind of key to rotate |
| A token for each pair, delivered by a controller (chosen) | One check for both ports. The origin that sees a token can derive it anyway |

Origins get theirs with each poll of the title records. A relay gets its tokens with the list of peers, and again after the
controller's reload, because step 3 of a rotation retires the earlier ones. An origin that restarts while no shard has a leader
knows no revocation until one does, as for relays.

## Uploads to an origin that has not registered

An origin now registers only once a controller leads, so it can take an upload first. In 4 of 160 runs of an ingest and a drain
on a new cluster, one origin was then missing from every record for up to 1.5 s: the other origins' reports erase unregistered names.
A publication therefore registers its holders.
