# The export of a stopped store

## Problem

With [store ids](store-id.md), accepting a loss means creating a new store from what is left. So the data of a store that cannot start must be readable: one
that is behind its witnesses, full, without a quorum, or left with two voters by 0.1.0. SQLite is one file. An etcd member serves no client without a quorum,
and its database lags its log, so this was the riskiest step of that design and was tried first.

## Options for etcd

| Option | Outcome |
| --- | --- |
| Read the bbolt database, as `etcdctl snapshot restore` does | Not built. It lacks the entries that are only in the log |
| Also replay the log in Python | Not built. It would be a second implementation of etcd's transactions, compaction and alarms |
| Start a copy with `--force-new-cluster` | Lost confirmed writes in 16 of 150 trials, 1 to 3 each, on the most advanced member |
| The same, after appending a Raft state that commits the copy's last entry | Chosen. Lost none |

## What etcd's source says

Read in 3.4.23, the version that Debian installs:

- `restartAsStandaloneNode` discards every entry after the commit index of the log's last state record. `WAL.Save` does not sync, or even flush, a state that changes only
  that index. So SIGKILL leaves the last confirmed write of an idle store beyond it.
- `ReadAll` keeps the last state record, and a later entry replaces those from its index on. One appended record with the running CRC is therefore enough. Its term is that of
  the last entry, because the entries that remove the other members take it.
- `ValidSnapshotEntries` ignores a snapshot above the commit index. A follower can die between the record of the leader's snapshot and its state, with a longer log of an
  earlier term. Committing that log would apply its tail on top of the snapshot, so the export commits the greater of the two positions.
- The copy dials its former peers until it has applied their removal, under its old member id. It gets a new certificate authority, so no handshake succeeds.
- A learner or a removed member panics with "removed all voters" (etcd pull request 13213 and issue 13848). The export then tries the host's next copy, and needs consent if that log is shorter.

Committing the tail is safe. A write without a reply may apply at any later time, and Raft could have elected the most advanced log, with the same result.

## Trials

Measured on real processes: three members with TLS, 1 to 16 writers of two-key transactions, and a `--snapshot-count` of 20, 200 or 10,000. Every member got SIGKILL, and each was
then exported. Four cores were shared with other work.

| Before the kill | Trials | Confirmed writes | Lost in the most advanced export | Trials with a loss without the appended state |
| --- | --- | --- | --- | --- |
| Nothing; all die together | 30 | 6,134 | 0 | 4 |
| They die up to 0.3 s apart | 30 | 6,042 | 0 | 3 |
| A follower was paused, and resumed at most 0.1 s earlier | 30 | 19,477 | 0 | 2 |
| The followers were paused for 0.1 s, and then the leader for 1 to 2.5 s | 30 | 11,445 | 0 | 4 |
| 56 to 76 MB of large values, around the end of the first log segment | 30 | 9,891 | 0 | 3 |

No export had half of a transaction, or a value that no client sent. Of the 113 members that were not the most advanced, 46 lacked confirmed writes, and the comparison with the witness
refused all 46. It also refused one that lacked none: a witness has the commit index, which can include writes without a reply.

The export compares the log position as well as the revision, because a deposed leader's tail raises its revision without the confirmed writes.

The whole procedure ran 8 times on three hosts of `small`: SIGKILL of every process under 9 sampled streams, an export on each host, and a restore of the most advanced one.
All 72 streams replayed the 1,340 tokens that their clients had received. In one round a host was 37 entries behind, and its own witness did not show that. So the command asks for the other hosts' exports.

etcd 3.5 and 3.6 were not available for these trials, and power loss was not emulated. A test appends a torn record instead.
