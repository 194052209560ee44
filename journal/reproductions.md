# The testers' reproductions, run again

The independent testers left 94 cases, each a script that shows one bug on real processes. They are not part of the repository.
All ran on 61c5795d, on cores that other work shared. None showed its bug: 88 hold, and 6 no longer apply. None needs a full-size fleet.
Each has one complete run, without its `--control`. The copies had other loopback addresses and followed no redirects.

## Hold as written: 78

| Area | Cases |
| --- | --- |
| `clients`, `core`, `history`, `inputs`, `reports` | All 16, 5, 9, 7 and 5. One of `inputs` runs the published Granite |
| `operations`, `streams`, `storage` | The 15, 8 and 13 that are not named below |

Three of `storage` hold by an exit that names the cause, which their scripts accept: `foreign_directories_replace_store`, `rejoin_skips_current_witness` and `restore_at_upgrade_reverts_model`.

## Hold after a change to the set-up: 10

The assertions are unchanged.

| Case | Change |
| --- | --- |
| `damaged_rollout_record_blocks_start`, `damaged_model_copy_gives_wrong_tokens` | The files are in a directory of the [store's id](store-id.md) |
| `damaged_index_truncates_stream` | The same, and the flipped key may be a pack's. `up` refuses the file |
| `full_etcd_never_recovers`, `restore_never_finishes`, `full_stale_etcd_never_starts` | They filled the store with a schema's description, which now enters the prompt and is refused. An unused tool's description replaces it. The first case's first set-up admitted only 13 of 16 streams |
| `stalled_backup_fills_disk`, `cancelled_restore_serves_partial_store` | Both of those changes. The second also awaits a reworded log line, and measures the databases' total size |
| `restore_after_store_loss_on_several_hosts` | Every host gets the `--store-id` that `restore` prints. Without it they exit and say so |
| `refused_batch_keeps_idempotency_key` | With room for some choices the request is now served, after more than the script's timeout. With no room, 8 choices are refused and leave the key free |

## No longer apply: 6

All start several hosts with `--accept-stale-store`, which [is now refused there](store-id.md). Four were ported to the documented procedure, and hold.

| Case | Result |
| --- | --- |
| `accepted_store_loss_splits_cluster`, on both layouts | The host exits with that refusal, which the script accepts |
| `omitted_host_delays_ready`, `start_waits_for_lost_host` | With an empty directory for the lost host, the others become ready |
| `omitted_host_repeats_restore` | With a replacement and `--store-id`, the later stream replays after the lost host has returned |
| `full_etcd_omitted_host_replaces_writes` | The same, after `backup --offline` and `restore` |

## After the later changes

On c4c85716, 23 cases ran again and hold: all of `core` and `history`, the two of background responses, and seven on bands' admission and prefill, wide models, health, repairs and a lost host.
`mass_resume` first failed its own precondition twice, with a median lateness of 98 and 158 ms. It then held beside a run of 61c5795d, at 0.7 and 0.6 ms, so we take those two for other load on the cores.
