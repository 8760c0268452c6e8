# Restarting an etcd member safely

**Problem.** Raft assumes that a member remembers what it acknowledged. A member restored from an old
disk and a lagging member form a quorum without a confirmed write, and etcd cannot tell. We also want
a whole-cluster power loss to need no operator.

## With a quorum

Every restart is treated as a rollback: remove the member and add a new one. Both other members must
commit the removal, so both hold every earlier entry, and the new member's vote cannot lose one.
Joining as a learner was rejected without a trial, because it adds a state in which one more failure
stops the cluster and adds no safety. From SIGKILL of the leader to a linearizable read on it took
0.59, 0.67 and 0.69 s with a kept, old and empty disk (a nearly empty store, a shared machine).

## Without a quorum

Only a member with the most advanced log may lead. etcd reports nothing before it has a quorum, so
the supervisor reads the last term and index from the write-ahead log. We reasoned about three ways
to use that, and built only the last.

- `--force-new-cluster` on the most advanced member. As we understand etcd, it discards entries past
  the stored commit index, which lags the confirmed writes.
- Long election timeouts on the others. That is safe only while timing holds.
- **Start a bare quorum that includes the most advanced member.** Every election then needs that
  member's vote, and Raft's own rule does the rest. The third member sees a quorum and rejoins. It is
  one count: start if fewer than a quorum of the others are running or rank higher. A property test
  checks it for 1, 3 and 5 members. A member whose etcd exits three times ranks last, which covers a
  damaged database with an intact log.

**The cost.** With one machine gone and a second restarted, nothing can show that the second's disk is
current, so it waits. That is two failures. `--trust-disk` lets an operator vouch for the disk, and is
off by default for that reason.

## Starting a new cluster

Ten starts took 0.73 to 2.25 s until all members were healthy, and two were a full second slower than
the rest. We inferred that members that start together each wait 1 s for the other's peer port, and
now stagger them by 120 ms. We did not time the stagger by itself.
