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
origins and controllers that are retired later. The check is a configuration key because a store that
enabled it by itself would lock out controllers that still have a certificate of 0.1.1.

etcd reads its key pair and the list at every handshake, so a truncated file would take effect with no
reload. It gets copies, which the supervisor replaces only after a valid reload.

Origins still write to etcd directly. etcd's own users and roles, or sending their writes through a
controller, would confine them to the title records; neither was tried.
