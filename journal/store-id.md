# One history per store id

## Problem

Targeted tests of 6d5362c lost confirmed streams in four ways, silently, and three starts never ended. About 45 earlier bugs had been fixed in the same code, each by one more rule. A review found one cause:
**a new history began inside the old store, and each start guessed which history was right.** An accepted loss, an omitted host or a restore started a *generation* in the same files, Raft group and certificate authority.
Starts ranked generations by clock, majority and restore ids, and deleted the loser. [The disks lack the answer](bugs/indistinguishable-stores.md), so no further rule could work.

## Design

An id names one history, and is compared only for equality. It selects the data's path, the witnesses' files and every key. A start never omits a host, and a loss is accepted only by
[creating a new store](restore.md) from a backup or an [export](offline-export.md). The witnesses and the comparison of three logs stay, since they let old disks catch up without an operator.

`choose_store` is a pure function of what the hosts claim. The first host decides once all have answered, and the others follow any host that has opened the store. Only a host with the store's `pending-restore`
initializes it, so unmounted volumes create no second history under a given id.

| Question | The review's proposal | Built | Why |
| --- | --- | --- | --- |
| When the id is resolved | Before the ports, with its own HTTP route | In the existing exchange. Forked nodes read it from shared memory | No second server. `status` and the errors about keys and options work while a start waits |
| Where the operator gives it | The cluster file | `--store-id` | A single host needs it too, after the loss of `state.json` |
| An external etcd | A random incarnation that each request compares | A key prefix per id | Nothing is written first, and a restore needs no emptied etcd. Migrated stores keep their prefix, and compare their last generation |
| A host that the cluster file has replaced | Keys from the store's URL | Keys from the id and the whole host list | It also covers a host without a member |
| Clones | Not covered | A list of cold starts | See below |

## Clones

A copy of the directories has the same id. On 6d5362c, one directory of a clone that had served longer replaced the original's store, and a confirmed stream was a 404 (three real launchers).
Binding the id to the cluster key, the addresses or the inodes would refuse key changes, moves and restored disks, which must work.

So each host lists the store's cold starts, each with a random id and the revision at which it began. A copy has writes of its own if it completed a start that the other lacks, or has witnessed a revision beyond a start that it lacks.
If both have, the hosts exit. Nothing is ranked or deleted. This also catches the current disk that returns after all others were rolled back and have served.

## Wrong guesses

All but the first were found on real processes, by a tester who wrote none of the code.

| Guess | Failure | Correction |
| --- | --- | --- |
| Empty directories mean a new cluster | With an external etcd, they left its streams behind | They adopt its only store |
| An empty list of starts proves nothing | A clone that 6d5362c had served passed as an old disk, and 3 of 3 streams were lost | Empty lists share the migration, and the revisions are compared |
| A start is cold if no reply says otherwise | After pauses, the first host decided on an outdated reply. The lists diverged, and the hosts took each other for clones | A start gets its revision only once every host has joined it. A timeout on replies would only have narrowed the race |
| The next start may reuse the id of an interrupted one | Copies from that moment shared it, and the original passed as an old disk of the clone | Every start draws an id. Lists are compared as sets, and keep 8 unfinished entries |
| Only `store-N` belongs to a store | A restored store deleted the only copy of the earlier one's deployed weights | They stay as links in `models/ID` |
| A migrated store may have any name | In an external etcd, each name opened it with other witnesses | Its name is always `external` |
| A host that has joined counts as preloaded | After all three had rejoined with empty directories, a cold start on bands took 240 to 270 s | The next cold start preloads it |
| A staged restore may wait for any later start | `--accept-stale-store` outlasted its failed start, and the current disk was then ignored | The next start discards that one |
| An export needs no id | The documented procedure chose the longer log of an earlier store | `backup` reads `ORBITMESH_STORE_ID`, and prints the id |

## Results

Measured on real processes, with `small`, three launchers and etcd unless noted. The testers' scripts keep their assertions. Where one used `--accept-stale-store` on several hosts, it replaces the lost host with an empty directory instead.

| Case | 6d5362c | Now |
| --- | --- | --- |
| A returning host has its own staged restore | Later streams deleted | An exit, or with `--store-id` all streams replay. Both stores |
| [An old embedded store beside a stale peer](bugs/rejoin-skips-witness.md) | Served | Waits for the third host, and exits |
| Two directories of a drill, or one of another cluster at the upgrade | The right data deleted | An exit |
| A lost host returns after a start on a full, old store | Later writes replaced | An exit, or after a restore with `--store-id` all replay |
| A host is lost during a start, or before it | No `ready` | Ready once it is replaced |
| One host whose etcd is full and stale | No `ready` | Ready with the option, and after a restore |
| One directory of a clone | A stream lost | An exit |
| [A cleared `wipe` on a paused host](bugs/rejoining-host-repeats-wipe.md) | The log erased again | The log stays |

The other scripts on restores, backups, disks and a full store hold too. So do the audit's disk rounds, 5 with etcd and 4 embedded, and its upgrade from each of the three releases.

Two random trials ran before the tester's corrections:

- 52 starts drew each host's directory from current, old, empty, foreign and earlier, with at least one current: 23 with etcd and 29 embedded. 30 replayed every confirmed stream, and 22 exited, each as predicted. No file of another store changed.
- 15 cold starts with etcd each had two rounds of SIGKILL within 3 s of the agreement, and four lost a directory. All became ready with every stream.

After the corrections, 14 more such starts with etcd and 10 more rounds of kills gave no fault.

`tests/store/test_agreement.py` checks all 127 combinations of seven kinds of directories that include a current one, for both stores, with and without the option.

**Size.** The id, the deletions and the migration removed 1,376 lines of source and added 879. The restore, the export and the corrections then used up that gain: about 1,860 lines were added in all, and 1,820 removed.
The review had estimated 300 and 900.

## Two starts that misled the operator

**`ready` without blocks.** A host that joins with an empty directory may get its blocks only over links, and printed `ready` with about 1% of them. Replacing hosts in turn then stopped the service.
It now relays and serves as before, but prints `ready` only once each of its satellites has had a plan and all its blocks. An empty satellite reports no missing block until it has a plan, so
the metric `satellite_missing_blocks` would not do. Satellites that a fault stops or isolates are not awaited, and a host with a preloaded directory waits for none.
Measured once on real processes (`small`, bands, etcd, four saturated cores): three hosts that were replaced in turn were ready after 178, 155 and 148 s, with every block. Three new streams completed after each, and all 12 replayed at the end.

**Damaged etcd databases.** The start compares logs, and a member with the best log and a truncated database exited and restarted without end.

| Option | Verdict |
| --- | --- |
| Check the database's header, and treat a bad one as an empty disk | It misses other damage, and the member would delete what may be the only copy |
| Exit after a few crashes of any member | One damaged member recovers by itself once the others serve, which can take long with a large store |
| Exit if the members that keep crashing from their own data are a majority, or have the only best log | Built. It changes no file, and applies only until the launch has first reached its store |

## What it costs

- A cold start needs a replacement for a lost host, where an option sufficed.
- Without `--store-id`, one directory from before a restore stops a start.
- A restore needs room for two stores, and the operator deletes the earlier one.
- Several hosts of 0.1.0 or 022d613 need `orbitmesh migrate` once each.

## What no start can detect

In each case, the files equal those of a cluster that must start:

- All directories are rolled back together, or the only ones that are not empty are old. They equal a cluster that stopped then.
- Without `--store-id`, every directory that is not empty is another cluster's. They equal that cluster after the loss of disks.
- `orbitmesh migrate` names another cluster's directory. Nothing in those releases' files names a cluster.

## Copies that diverged under an earlier release

They have no list of starts, so the one that was behind passed as an old disk. Measured once on real processes, with etcd and one of three directories from the clone: all hosts were ready,
the original's 3 later streams were lost, and the clone's 12 were served.

In one Raft history, a committed index has one entry forever. So a host without a completed start adds a CRC-32C of each committed entry in its members' logs to its claim, a host that sees
such a claim adds its own, and the first host waits for all. A difference is a conflict. It precedes the opening of the store, so only the migration's renames have happened.

An entry counts as committed only if a state record's commit index names it or a successor, and that entry has the record's term. The leader of that term wrote it, and has every committed entry.
The commit index alone would be wrong: a deposed leader's tail stays in the file when a snapshot supersedes it.

| Option | Verdict |
| --- | --- |
| Compare in the members' reports, at their start | By then each witness has adopted the clone's revision, and would refuse the right directories too |
| Send only some indexes | The shorter log may end a few entries after the divergence, and the longer one cannot know where |
| Send every checksum, until the store is open | Built. 4 bytes per entry. Measured once: 2.0 s and 0.8 MB for a synthetic log of 200,000 entries and 34 MB |
| Refuse logs without a common index | An old disk of the same history would need an operator |

Measured on real processes, with three hosts and one directory of a copy that had served under 6d5362c: all three exited, and the etcd files kept their hashes. With the right directory back, all 3 confirmed streams replayed.

### A host that joins running hosts

The first design compared only stopped logs, so a copy that was behind joined as an old disk. Now a joining host with such a log waits for the logs of all members' hosts. Its member needs both others anyway.
A running host reads its log once, in a thread, and sends it only in reply to a poll that asks for it.

The first build passed its unit tests and hung on real processes. The joining host had adopted the cluster's time from the first reply, took itself for running, and ignored the later conflict. A host now counts as running only once its store is open.

Measured once on real processes, with three hosts, and with the lists of starts deleted to imitate an earlier release: the clone's witness was at revision 99, and the first listed start at 266. The clone exited with its etcd files unchanged.
An old directory of the same history then joined, and all 7 streams replayed.

### What remains

- **The embedded store.** One host has the data. The others' witnesses hold a generation and a revision, and copies share the generation. Take a witness of the original at revision r, and the clone's store at r or above.
  The clone passed r too, and wrote the same witness file there. So the pair equals the clone with an old disk, which must start. The original's database is in the directory that was left out, so the start cannot delete it.
- **No common index.** Let one log end at index n, and the other begin after n, because etcd has purged its earlier segments or sent it a snapshot. Nothing in the second log depends on its entries up to n, so it equals
  a continuation of the first, unless its first term is below the other's last, which is a conflict. The databases do not decide it in general: compaction and retention can have removed every key that was written up to n.

In the second case, a member copies another's data, and used to delete its own. A member without a completed start now marks its directory with `retain-etcd`, and renames replaced data until it has served.
That costs one spare copy for each member that is behind at the upgrade.

Measured once each on real processes: an old etcd directory at the upgrade caught up, and its retained files kept their hashes. With the embedded store, the clone's directory started. The original's was then refused as
rolled back, because the witnesses had adopted the clone's revision, and its export with `--accept-data-loss` restored its confirmed stream.
