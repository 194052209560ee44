# An independent check of store ids

A tester who wrote none of the code tried to break the [store's start](store-id.md), [restores](restore.md), the [offline export](offline-export.md), the migration
and the claim of an `Idempotency-Key`. The tester read the code, and then acted as an operator who follows the documents literally.

**Result: the first build failed.** Four cases lost or hid confirmed streams, and three starts or clusters stopped serving. All seven were fixed during the check. Two minor faults remained at its end, and were [fixed afterwards](store-id.md#two-starts-that-misled-the-operator).
No kill or pause lost a token. Every loss needed a directory of another history, or a start that had failed earlier.

All figures are measured on real processes: `small`, with one launcher or three on loopback, on five saturated cores. So the times are upper bounds. Each case ran once per build.

## Promises

1. An acknowledged token never changes or disappears, and a stream has no gap or duplicate.
2. A start serves every confirmed stream, or refuses with a way forward. It never serves another history.
3. No start uses or deletes another store's files.
4. A restart of everything, or an old or empty disk, needs no operator. A lost host can be replaced without loss.
5. An interrupted first start, migration or restore is repeated. Deleting `pending-restore` cancels a restore.
6. A backup or export has every token that was acknowledged before it, and data of earlier releases opens whole.
7. `--accept-stale-store` holds for one start, and leaves a current store unchanged.
8. A key names one stream. Another body gets 422, and a refusal leaves the key free.

## What held

Under load, clients sent sampled streams with keys, disconnected, resumed, repeated, and sent other bodies. At the end, each recorded token was replayed and each key repeated.

| Trial | Faults | Checked | Violations |
| --- | --- | --- | --- |
| First start, upgrade from 6d5362c and restore of an export, under load. Embedded on one and three hosts, etcd on three | 36 kills of one to three hosts, 9 pauses, 3 etcd exports killed midway | 128 streams, 839 tokens, a backup of 6d5362c, and the digests of the earlier store's files | 0 |
| SIGKILL before each rename and unlink of the launcher's store files in a first start, a migration and a restore. One host, both stores | 57 kills | 3 streams after each migration, and 6 after each restore | 0 |
| Hosts return under load with an old, empty, foreign, earlier, unmigrated or still restoring directory. Both stores | 10 rounds | 191 streams, 1,238 tokens, and the digests of two other stores' files | 0 |
| A further run of that, with etcd and bands | 6 rounds | Only the digests, because the sixth round met fault 9 | Fault 9 |
| A lost etcd host moves to a surviving machine, while a second disk is current, old or empty | 3 moves | 36 streams, 250 tokens | 0 |
| Four requests with two bodies race for each key | 24 kills and pauses of stations and the store | 172 keys, of which 4 got no stream and 2 only an id | 0 |
| 022d613, then 6d5362c with a restore and an omitted host, then the upgrade. Also 022d613 with `migrate` and one empty host. etcd | 2 upgrades | 10 and 3 streams | 0 |
| One host: a stale store, an accepted loss, a cancelled restore, a lost or damaged `state.json`, truncated data. Both stores | 16 starts | 3 or 6 streams at each start that served | Fault 10 |

## What failed

| | Case | Effect | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | One host has the directory of a clone that served on under 6d5362c | 3 of 3 confirmed streams lost, and the clone's served | An empty list of cold starts conflicted with nothing | 5d385ec |
| 1b | That host joins a running cluster | The others adopt its witness and stop serving, also with every right directory back | The same | 5d385ec |
| 2 | Export each host and restore the highest term, while one has a disk from before a restore | 3 of 3 absent, and the abandoned history served | Only `up` read `ORBITMESH_STORE_ID`, and the older store had the higher term | 5d385ec |
| 3 | An external etcd, an empty directory, and one start with a mistyped id | Later starts refuse, and their advice creates an empty store | The directory adopted the id from an empty witness file | 5d385ec |
| 4 | `--accept-stale-store` fails on a port in use, and the current disk is put back | A start without the option serves the stale export: 3 of 3 absent | Its pending restore outlasted it | 5d385ec |
| 5 | Three pauses and two restarts, with no change of any disk | Two hosts not ready after 60 s, and the next start reports a clone | The first host began a cold start on a peer's outdated claim | 5d385ec |
| 6 | The directories are cloned after an interrupted start | 3 of 3 lost, and the clone's 12 served | Both copies completed the same start id | e5b2ec2 |
| 7 | A restore from before a rollout whose source is deleted | The earlier store never serves again | `models/` was shared, and the new store deleted the only copy | e5b2ec2 |
| 8 | A migrated store in an external etcd is rolled back | One of its ids refuses, and another serves: 3 streams absent | Each name opened it, with witnesses of its own | e5b2ec2 |
| 9 | Hosts rejoin in turn with empty directories, each after the previous `ready` | Service stops. A restart of everything takes over 240 s, against 30 s with empty directories | A rejoining host is ready with about 1% of its blocks, and records a preload that never ran | c84a133 preloads at the next cold start. `ready` now waits for the blocks |
| 10 | All three etcd databases are truncated | `up` restarts the members, and neither serves nor exits in 50 s | A crash of etcd is always retried | `up` exits, and names the directories |

Faults 1, 2, 4 and 6 are the four losses, and 1b, 5 and 7 the three outages. The minor faults 3 and 8 were fixed too.
The tester reran each of these nine scripts after its fix, and all passed.

Every loss was suspected from the code or the documents, and then confirmed. The random kills found nothing, and the random directories only fault 9.

## Wrong guesses

- That three hosts with a lost embedded store and no backup cannot continue. They export the empty store. With etcd the guess was right, and 4b0e1a0 had already fixed it.
- That truncating the SQLite file would be refused. The start served all six streams, presumably from the write-ahead log, so this trial says nothing about damage.

## Not covered

Power loss, full disks, a full etcd, network partitions, TLS to an external etcd, data of 8b50e60, and stores of more than a few thousand entries.
Two clones that both diverged under 6d5362c and meet at their first upgrade have no list of starts, and a later trial confirmed the loss. [Their etcd logs are now compared](store-id.md#copies-that-diverged-under-an-earlier-release).
As documented, a rollback of everything is not detected: with an external etcd, a directory from before an accepted loss served the earlier store.
The trials under "What held" ran on builds up to 5d385ec, and were not repeated after e5b2ec2.

## A second check, after the last fixes

Another tester who wrote none of the code ran these on 6014da8, which has 7827436, c8426c4, ab7cbc6, c84a133, b917b9d, 97620a3 and 91010f5.
Each ran once on real processes, three at a time on seven cores. **No finished trial lost a confirmed stream, hung a start or gave a wrong answer.**

| Trial | Result |
| --- | --- |
| Ten runs of the storage reproductions, ported to store ids where needed: a repeated restore, a stale rejoin, foreign directories (also at an upgrade), reused epochs, a refused key, a larger and a smaller constellation, a lost host and an omitted one | All passed |
| A full, stale etcd | Passed |
| A full etcd with an omitted host | It passed |
| A restore at an upgrade, after a rollout | It was stopped unfinished, and has no result |
| Faults 1, 2, 4 and 6 above | All passed |
| First start, upgrade and restore under load, with etcd on three hosts: 12 kills, 3 pauses | 39 streams, 265 tokens, 0 violations |
| New: copies that both diverged under 6d5362c, then an old disk, then two truncated etcd databases | Refused, served, and exited in 17 s. After its advice, all 9 streams replayed |
| New: an empty host is killed with a peer while it fetches blocks, under load | Both ready in 55 s. 66 streams, 493 tokens, 0 violations |
| Five reproductions of wrong answers: a long string, an unclosed call, a deleted response, `item_reference` and `reasoning_effort` | All passed |
| A batch of 1,500 lines across a rollout | 58 replies of the named model, 1,442 `model_changed`, none of the new model |
| Batch input files | 40 of 41 checks. The other is the [known wrong expectation](answer-check.md) about a final Ctrl-Z |

The rollout script first crashed: it awaited `cancelled`, but the batch now completes before the cancellation. The result is from a second run that accepts both states.
Not covered: bands, and 91010f5's shortened tokens with a real model.

A rerun of `restore_at_upgrade_reverts_model` on the same code passed. Its set-up alone takes 122 s.

[Mutations of the fixes](fix-mutations.md) later showed that each has a test that needs it.
