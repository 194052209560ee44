# A restore creates a store

## Problem

Until 6d5362c a restore deleted the streams of the existing store and wrote the backup's. That needed a mark against [partial stores](bugs/108-partial-restore.md), another for
a full store, a list of applied restores against [old disks](bugs/old-store-disk-repeats-restore.md), and an order among hosts. A backup had no key under `control/`, so a restore over a lost store
[reused epochs](bugs/restore-reuses-epochs.md) and could [revert the model](bugs/restore-at-upgrade-reverts-model.md).

## Design

`restore` draws a [store id](store-id.md), and writes it and the backup to one file, so that no crash separates them. The start fills that empty store. Every write requires the epoch counter to be
absent, and the last one creates it. That one condition makes a repeat, a late write and a returning old file harmless, and a first start is the same procedure without entries.

| Question | Options | Choice |
| --- | --- | --- |
| What format 2 holds | A summary of the counter, the rollout and the lanes' models; or every key under `control/v1/` | Every key. The writer needs no deployment, so the offline export shares it, and a new control key is copied without a change here |
| Which plans the new store has | The backup's, with their repairs; or the first plan with the backup's models | The first plan. The preload writes exactly that, whereas satellites would fetch a repaired lane's blocks from the ground |
| The first epoch | The backup's counter plus 1; or plus 1,000,000 | The gap. Clients have seen the epochs that followed the backup, and nothing records how many there were |
| Which model the preload writes | That of `state.json`; or that of the store | The store's. A new directory has none, and an old one can have a later rollout than the backup. Every preload now waits for the store |
| A `pending-restore` of an earlier release | Load it; or exit | Exit, with the command that stages it again. It may have been loaded already, and the list that showed this is gone |

Each start also saves the store's counter in `state.json`, and a restore adds the gap to the higher of the two. Without that, [a second restore reused the epochs of the first](bugs/second-restore-reuses-epochs.md).
The wall clock is a further floor, which separates restores in different directories.

**Rejected: inferring the model of a backup of 022d613 from its newest stream.** A rollout with no later stream would give the earlier model, silently.

## Cost

Measured once on real processes, on 4 cores of a host with a load average of 80 to 100. Each entry has 100 random bytes, and the times include about 2.5 s for the start of the command.

| Store | Entries | `restore` | `up`, until `ready` | `backup` | `backup --offline` |
| --- | --- | --- | --- | --- | --- |
| Embedded | 500,000 | 3.2 s | 21.1 s | 5.9 s | 5.0 s |
| etcd | 1,000 | 2.5 s | 7.8 s | 3.2 s | 4.3 s |
| etcd | 500,000 | 3.1 s | 41.6 s | 16.5 s | 16.4 s |
