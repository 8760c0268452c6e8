# The testbed's network

## Problem

`bench` must shape three kinds of link and cut any pair of nodes, without root. `up` must accept the
same faults, yet hand out URLs that work from the host. A process in a user namespace cannot add an
interface to the host's network.

## Design

Each node has a namespace and one veth link to a router's namespace. A node's egress is shaped on its
own device, and a relay's ingress on the router's end. Partitions are nftables rules in the router, so
a sender sees silence. A rule in the sender's own namespace would return an error to it instead.

Both ends of a link have one MAC address and ARP is off, so no partition or full queue can expire a
neighbor entry. The test machine's kernel has `htb`, `tbf` and `bfifo`, but no `sfq` or `fq_codel`
(both were tried). Each shaper is one `htb` class over a 50 ms FIFO.

Below `byte_scale` 1, control traffic bypasses the shapers. `byte_scale` shrinks media but not plans or acknowledgements, so
charging them would distort a scaled link. The cost is that such a run does not show what congestion
does to control traffic in a network without a priority class.

## Reaching `up` from the host

Only the chosen option was built.

| Option | Why or why not |
|---|---|
| Nodes on the host's loopback | No shaping and no partitions. Kept as `--loopback` and as the fallback |
| Nodes inherit listening sockets from the host | Viewers' connections would bypass the relay's egress shaper and every partition |
| The launcher forwards a host port to each node | Chosen. It adds a copy and two socket buffers, which are kept small because a relay counts their bytes as delivered |

## Leaving nothing behind

A PID namespace would kill every node with the launcher, but `cluster.json` must list PIDs that the
host can signal. Each child gets `PR_SET_PDEATHSIG` instead. That signal follows the parent *thread*,
so faults are applied on a thread that lives as long as the cluster. The namespaces have no names and
vanish with their last process. A small shell waits on a pipe and removes the temporary directory.

## Measurement

On a shared 32-core machine at a load average near 100, 345 nodes were admitting streams 4.6 s after
the first one started. The default 11 nodes took 2.4 s. One run each.

[Delay, loss and shared links](delay-line.md) have their own entry.

## Known gaps

`power_loss` does not discard the page cache, so it cannot find a missing `fsync`. `fill_disk` uses a
file size limit, so writes fail with `EFBIG` and not `ENOSPC`.
