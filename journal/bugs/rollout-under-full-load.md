# Open: a rollout under a full load refuses many requests

**Found by** the first [long rollout under `chat`](../rollout.md#a-rollout-under-the-main-job) on `lumara`. No token was wrong, and promises 1 to 4 held, but the run failed its verdict.
Of 17,605 requests, 7,685 had a refusal or an error. 24 waited too long for a first token or an error, the slowest for 812 s, and three used up their 40 connections.

**Causes.** None was isolated. These are candidates:

- The host was short of CPU: 20 cores beside other work, with a p99 lateness of 94 ms. A late host admits less.
- After 900 s, plain `chat` [already touches the admission limit](303-long-runs.md#with-the-standing-pipelines). A rollout closes a sixteenth of the boards, and divides the spares between two models.
- The worst minutes came when the old model had two or three bands left. Its pipelines then have few spares, and admission counts the backlog of the whole fleet.

**Next.** Repeat it on 32 idle cores for 5,500 s, and record the predicted wait of each model. If the last bands are the limit, send the old model no new streams from then on.

**Test.** None: it needs a full-size run of over an hour.
