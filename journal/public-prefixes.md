# Public prefixes

## The problem

KV rows belong to one API key, so every key computed a common system prompt for itself, and again after ten idle minutes. On `lumara` a prompt of 1,500 tokens
takes about 29 s (measured on real processes), and `chat` over 100 keys would need 100 of those before its first replies.

## What a row's digest says

| Option | Outcome |
| --- | --- |
| Give the whole stream the public scope | Its private rows would be shared too. Rejected |
| Let satellites know the public prefixes | 1,056 more readers of the store, and an old list refuses rows. Not built |
| **The stream carries `public_row_count`.** A digest of at most that many rows omits the scope | Chosen. Any key's holders can serve the public rows, and no digest of a later row equals another key's |

The station fixes the count when it creates the stream, and saves it with the request. A resume at a station with another list then asks for the same digests.
The count is the common length with any prefix, rounded down to 16. Without the rounding, the template's first tokens would be public in every request, and the first
`prefix add` would change the digests of all conversations. A partial match counts, because applications append a user's name or the date to their system prompt.
A `cache_salt` asks for isolation, so it gives a count of 0.

**What remains visible.** While a prefix is not cached, a request that uses it computes the public rows, and another key can notice that they exist. That tells it how much
of the public text someone has sent. Sharing only rows that a refresh has made would hide this, but after a loss every key would then compute the whole prefix, at the moment when
capacity is lowest. While the prefix is cached, the public part of `cached_tokens` depends on the request alone.

## Keeping it cached

| Option | Outcome |
| --- | --- |
| Pin the pages on their holders | Needs a lease, a probe, a repair and a place in the memory budget, in both layouts. Not built |
| The launcher posts a request | It needs a key, the simulator has no launcher, and several hosts would each post |
| **A station repeats a generation of one token every 30 s** | Chosen. It is the repeated prompt that both layouts already serve: it finds the rows or computes them, and renews their expiry |

The stations have a rank for each prefix. One announces its refresh every second, and the next in rank starts 2 s after the announcements end. There is no lease in the store,
because two refreshes cost only time. The first version started at once after reading the store. A short prefix could then be complete before the other stations had read it, so they ignored
the announcement, and the first refresh now waits one poll. Each refresh has a new stream id: the same id would name its own, possibly lost, rows, and not those of the users.

The store keeps messages and no token ids. A rollout cannot change the tokenizer, but a restart can. A station encodes each prefix in 20 ms for 1,500 tokens and 57 ms for 7,000,
and matches a request against four such prefixes in 0.07 and 0.2 ms (measured). It does so again [when the template's text changes](bugs/629-cached-rows-unused.md#dates).

## Measured on real processes

One run each, before streams shared pages, on a busy host. The command's own start takes 2 to 3 s of each `prefix add`. The request has 1,553 tokens, of which 1,504 were cached.

| Cluster | `prefix add`, 47 tokens | 1,506 tokens | First request of two keys | The same without cached rows |
| --- | --- | --- | --- | --- |
| `small`, fixed lanes | 6.2 s | 42.0 s | 1.9, 1.8 s | 37.7 s |
| `small`, bands, etcd | 7.5 s | 14.2 s | 4.8, 3.5 s | 10.0, 10.5 s |
| `lumara` | | 31.3 s | 5.6, 2.6 s | |

After every holder was killed on an idle cluster, the 1,506 tokens were back within 29 s on bands and 71 s on fixed lanes.

That trial found a fault that the tests had missed. The last column's requests came after the prefix was back, and still had `cached_tokens` 0: their key's own earlier turn was
the longest match, its holders had restarted, and a failed source meant a prefill from row 0. A prompt now takes the next cached prefix instead, once on fixed lanes.

18 simultaneous additions of 1,004 tokens on `small` with bands gave 16 prefixes and 2 refusals. A minute later, one request went to each prefix in turn:

| | All cached after | Requests with 992 cached tokens | Their time, median and worst |
| --- | --- | --- | --- |
| Before prompts went to the holders of their prefix | 104 s | 14 of 15. One had 560 | 4.0, 14.0 s |
| After | 87 s | 16 of 16 | 2.0, 5.5 s |

## A context of 7,168 tokens

`GroupModel` had 9 context lengths, up to 4,096, and predicted every longer context as that one. It now has up to 16, which takes 0.63 instead of 0.44 s to build. With link delays of 1.5 to 4.5 ms,
a pair's token at 7,168 is 780 ms instead of 669 (calculated).

- `plan --json` at 4,096 and at 7,168 differs only in the times at the limit, for `lumara`, `lumara-4x`, `lumara-fast`, `lumara-small-memory`, `small` and `strip`.
- `chat` with 50 sessions for 24 s on `lumara` gave the same 1,432 tokens at the same times under both limits (simulated).
- A prompt of 7,001 tokens on `lumara` got its first token after 151 s, and a p99 gap of 702 ms. All 40 tokens of two turns equalled the reference (real processes, host-limited at 16 ms).
  One prompt runs on one pipeline, so that time is the pipeline's.

7,168 is therefore the default. `small` keeps 4,096: `granite` extends it, its model ends there, and the planner reserves KV memory for the scenario's limit.
