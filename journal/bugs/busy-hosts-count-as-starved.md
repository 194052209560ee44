# Open: on a saturated machine, the audit loses more output than at 7519c25f

**Found by** the audit of `lumara` with four launchers, etcd and 400 sessions, on real processes at `time_scale` 1. Both commits ran once, one after the other, on one machine of 32 cores, and used 19 to 25 of them.

    python -m audit run lumara --profile fleet --hosts 4 --sessions 400 --seed 7301 --duration 420 --output-directory DIR

Every check passed in both, and no token was wrong or lost.

| | 7519c25f | 1919d8c6 |
| --- | --- | --- |
| Tokens | 191,586 | 171,058 |
| p99 lateness at 240 s, and in all | 66, 94 ms | 15, 58 ms |
| Tokens/s before, during and after the isolation of a band at 261 s | 528, 456, 521 | 519, 336, 345 |
| The same for the kill of a host at 337 s | 504, 352, 356 | 424, 175, 164 |
| `generation_stalled` | 312 | 1,024 |
| Streams with a gap of over 30 s, without `flex`; the longest gap | 75; 83 s | 69; 107 s |
| Reports of a host that it is starved | 0 | 12 |

**Likely cause.** The first two reports came at 266 and 269 s, when the output fell. The [new detector](../cpu-shortage.md) calls a host late just below the load at which its streams begin to pause, so that it finds one that is only a little short.
On hosts that are all near that load, a fault's recovery then takes one out, and its failovers load the others. The earlier detector needed a median lateness of 48 ms.

**Not fixed.** That threshold was lowered for [hosts with a share of a core](several-starved-hosts.md), and a change needs both cases at full size.

**Test.** None: it needs a full-size run.
