# Bug 302: replacements of prefill workers kept a saturated host saturated

**Found by** our own run of `chat` on `lumara` at 3bc7a26, by accident. Other work took about 10 of its 24 cores for the first 600 s, and it refused what it could not serve, as promised.
Then the cores came back, and it did not recover: from 890 to 1,170 s it used 15 to 20 cores for 83 to 299 tokens/s. That is the symptom of [the run on eight launchers](301-collapse.md), with no fault at all.

**How it showed.** About 100 prompts were in flight, some for over four minutes. Their statuses listed up to 800 satellites each, where a long prompt has about 100 workers.
Satellites relayed up to 500,000 packets per second.

**Reproduction.** `chat` with a ramp of 20 s and prompts of 250 tokens on average (sigma 1), on 18 cores. That is more than the emulated boards can serve, like the backlog after any outage.
Temporary counters gave each message type's hops and CPU time, and the cause of each copied row. Other work shared the machine, and each row is one run.

| Version | Tokens/s in the 30 s up to 157, 188, 219, 250 and 280 s | Replacements per second | Rows that they copied, per second | Congested stations |
| --- | --- | --- | --- | --- |
| 3bc7a26, compiled | 199, 152, 113, 82, 84 | 63 to 219 | 45,000 to 96,000 | Up to 10 of 12 |
| With the fix, interpreted by mistake | 188, 196, 178, 214, 207 | 57 to 59 at the end | 22,000 at the end | None in any sample |

**Cause.** Every 0.5 s the scheduler plans all prompts again, the shortest first, and replaces a worker if another board looks 2.5 times faster. With a long backlog each new prompt displaces the long ones.
A replacement copies all rows of its layer over a long route, sends a plan to about ten workers, and lengthens the list of earlier workers, which later copies ask in turn and which every lease renewal visits.
The scheduler counts none of that as host CPU. A late host slows the prompts, so they live longer and are replaced more often, which makes the host later.
At 250 s of the first row, the boards finished 6,000 rows per second and replacements copied 96,000. Computing and passing on chunks took 0.9 cores, and handling plans and copies 4.3, before their relaying.

**Fix.** A worker that can continue is replaced only once its layer's rows have doubled since it was chosen. Copies by choice then total at most twice the rows of each stop, however slow the job is.
A worker that is lost, drained, in a closed band or taken by a full lane is replaced at once, as before.

**Not chosen.** Replacing only those that cannot continue. On 24 cores that cut the replacements from about 130 to 15 per second, but also output from 239 and 256 tokens/s to 200 and 202.

**Wrong guesses.** The two earlier attempts at bug 301 blamed resumes and shed streams. They were causes too, but this one needs neither. I also suspected the burst of admissions when a congestion window becomes unlimited.
It happens (150 prompts in 10 s), but with this fix a burst of that size no longer collapsed.

**Tests.** `test_worker_is_replaced_by_choice_once_per_doubling_of_its_rows` fails without the fix, and `test_worker_that_cannot_continue_is_replaced_without_progress` without its exceptions.

**Cost.** A long prompt can stay on a crowded board for longer, and a next turn keeps its workers unless it is longer than its cached prefix.
