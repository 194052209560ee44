# Independent check of KV pages, public prefixes and service tiers

A tester who wrote none of the code tried for 35 minutes to get a wrong answer from shared KV rows. **No token, digest or log probability was wrong, and no data was lost.**
One bug [stalled priority requests on fixed lanes](bugs/priority-last-token.md), and 9ffacfc has fixed it.

## Method

Each prompt is an earlier prompt and its reply, cut at a random offset or beside a page boundary, with 0 to 39 new tokens. Requests mix three API keys, `cache_salt`, sampling, penalties,
log probabilities, `echo` and tiers. Clients disconnect, retry, and resume at random stations. The real runs add JSON schemas, `n: 3`, two public prefixes of which one is removed and added again,
and bursts of six prompts with about 280 common tokens.

Every token, digest and log probability was compared with the reference. `cached_tokens` may not exceed the longest prefix in common with a request of the same key and salt, or with a public prefix.
A planted token, digest and log probability were each detected in a real history, and planted digests in a simulated one. The scripts are not in the repository.

## Measured on real processes

Faults killed, paused, wiped, cut or isolated satellites, a stream's holders, bands and stations. The host was shared: the median lateness was 1 to 26 ms, and many requests needed retries.
The scenario is `small` unless named. Bands had replicas.

| Commit | Layout and settings | Faults | Requests | Tokens | Longest prompt |
| --- | --- | --- | --- | --- | --- |
| d64120a | Bands. Five faults hit nearly all satellites | 12 | 75 | 694 | 426 |
| d64120a | Bands, 250 MB of KV memory | 12 | 53 | 570 | 416 |
| d64120a | Bands, a rollout, two satellites retired and added | 2 | 133 | 1,569 | 1,537 |
| ce45783 | Fixed lanes, 250 MB | 13 | 188 | 2,187 | 467 |
| ce45783 | Bands, 250 MB, the second run's seed | 13 | 128 | 1,399 | 470 |
| ce45783 | Bands, a rollout | 17 | 105 | 1,169 | 923 |
| ce45783 | Fixed lanes, a rollout | 9 | 138 | 1,401 | 1,535 |
| ce45783 | `strip`, bands | 9 | 160 | 1,639 | 654 |
| ce45783 | Bands, a rollout, a retirement undone | 7 | 86 | 915 | 3,003 |
| 2c0cb61 | Bands, `service.cell_size=24` | 12 | 75 | 1,754 | 394 |
| 8ce8486 | Bands, a public prefix of about 300 tokens, no `flex` | 7 | 127 | 1,233 | 339 |
| Total | | 113 | 1,268 | 14,530 | |

10,718 log probabilities were equal too. Outside the second run, 1,058 values of `cached_tokens` were within their bound. `orbitmesh prefix add`, `list` and `remove` behaved as documented,
as did keys and salts on `/v1/responses`.

Four observations needed an explanation:

- In the second run, 4 values of `cached_tokens` exceeded their bound. The tester had overwritten that history's first 77 kB, with the first public prefixes and requests, so the bound was incomplete. The fifth run repeats its seed and has none.
- Two resumes of the second run waited 13 s for their error. Their station was paused for 8 s, which the promise excludes.
- One request on `/v1/responses` reported 63 cached tokens where 32 were expected. The log shows that a stream of that length and station had just stalled through the bug above, and the client repeats such a request, which then reuses its own rows. Three repeats gave 32.
- In the first run, 12 requests were unfinished 70 s after the load ended, and most refusals named the hosts' CPU. That was not separated from a fault of the product. All other runs finished every request.

## Simulated

The same prompts ran under the settings, impairments and faults of the fault seeds, on a model of 4 layers. A fifth of the seeds have fixed lanes, and a third start a rollout.

| Commit | Seeds | Streams | Of the new model | Tokens | Result |
| --- | --- | --- | --- | --- | --- |
| d64120a | 21 | 587 | 0 | 11,437 | No violation |
| ce45783 | 114 | 4,465 | 179 | 86,756 | 4 seeds never finish their priority requests |
| ce45783, contexts up to 3,000, `remaining_count` at least 1 | 13 | 749 | 7 | 15,395 | No violation |
| 8ce8486, bands only | 16 | 427 | 16 | 8,321 | No violation |

All 4 seeds pass with the fix. Three further seeds ended in errors of the test: two in its client, and one asked for a rollout that its placement refuses.

## Not covered

No real rollout completed, and only 8 real streams used the new model. Contexts above 3,003 tokens, several hosts, etcd, `--api-keys` and full size were not tested.
