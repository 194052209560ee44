# Sharing the cluster between API keys

**Problem.** Every limit at 8b50e60 was one number for all clients, and every queue was first come, first served. So
whoever came first, even without a key, could take all of a resource.

Measured on real processes: `small` with the stand-in and two keys, with the cluster and both clients on 3 cores of a busy
host. One client repeats the load in the first column. After 6 s the other key sends 10 chat requests of 10 tokens, 0.8 s
apart, each on a new connection. One run each; the figures are the worst of the 10.

| Load | 8b50e60: served, first token, gap | Now |
| --- | --- | --- |
| None | 10, 0.77 s, 0.19 s | 10, 0.78 s, 0.20 s |
| 1,000 concurrent `GET /metrics` | 0 (`store_unavailable`) | 10, 0.72 s, 0.30 s |
| 9,000 idle sockets | 0 (closed) | 10, 0.64 s, 0.19 s |
| 100 concurrent `/tokenize` of 65,536 CJK characters | 10, 15.6 s, 0.30 s | 10, 0.97 s, 0.27 s |
| 100 streams of 1,900 tokens; the other key uses two stations | 9, 11.5 s, 0.23 s | 10, 1.5 s, 0.26 s |
| 1,000 concurrent prompts of 1,700 tokens, repeated at once when refused | 1, 10.2 s, 1.5 s | 10, 4.6 s, 0.36 s |

Each row is aimed at one mechanism below, but none was measured with the others switched off.

## Stream slots

The choice of victims in this section was later [replaced](preemption.md).

| Option | Verdict |
| --- | --- |
| A fixed share per configured key | Not built. With 20 keys, the only active one would get 5% of an idle fleet |
| A reserve that only light keys may use | Not built. It idles capacity, and needs a number of slots, which depends on KV memory, prefill and host load |
| A fair queue alone | Not enough: a stream holds its slot for minutes, and a request waits 3 s |
| **A fair queue, and preemption of the heaviest key's newest stream** | Chosen. It needs only yes or no from the data plane, and a preempted stream loses no token |

Lanes belong to all stations, so usage has to be counted on all of them: a key at one station starved a key at another. Stations
report their counts twice a second, and send nothing without API keys. A preemption also makes every station defer the
heavy key for 1 s, or its own queue would take the freed slot.

- **Wrong guess: one preemption frees one slot.** In the simulator, one preemption per 0.5 s ended about 20 streams and
  still refused a request. I infer that two stations, which admitted a burst in the same instant, had together exceeded the slots. The number now
  doubles each round. That can end up to twice as many as needed, and also serves a request that needs much KV memory.
- **Preemption must not become the attack.** A request that never fits would preempt without end. Each preemption therefore
  counts as a stream of the key that asked for it, until the request is admitted or 10 s pass.
- **A tolerance of 1.2** keeps two overloading keys with nearly equal shares from ending each other's streams.

The unit is a stream, whatever its length. A key with few long prompts still slows another's prefill, as the last row shows; that is
for the prefill scheduler to share.

## The event loop

1,000 scrapes became ready in one iteration of the loop, each rendered the metrics, and the store's replies waited behind them
until they timed out. The same holds for any request, so the fix is general. Received bytes are parsed for one socket per
iteration, in reads of 8 KiB, for the client that has used the least time; a long replay takes its turns in the same
queue; and at most 4 sockets are accepted per iteration. A rate limit per address was not built: behind a proxy all
clients have one address, and the right rate depends on the host.

New sockets are a client of their own, so that a key's first request does not wait behind established keyless ones. Scrapes
share the next rendering instead of a cached one, so none is ever stale.

## The worker thread

Taking turns by request would make each of a key's 100 small requests wait for one large request of the other, which is as slow as
the old queue (calculated). So turns go by time used. The thread switch interval is 0.2 ms instead of 5, because the loop
otherwise waits that long for the GIL after every socket write while the worker runs Python code.

## Sockets, requests and buffers

Closing the newest socket at the limit punishes the client who comes next. Now the longest idle socket of the client with the most
is closed, and never one with an authenticated request. Requests and buffers cannot be taken back, so they use a dynamic
threshold, as in shared-memory switches: a key may grow while it holds less than remains free. That needs no list of active
keys. The total was doubled, so that one key keeps its 2,048 requests.

## Replays of traced responses

A replay without streaming counted 130 bytes per decoded trace entry, and the body has about 65. A response that
filled more than half of its key's share was served live, and refused on every later GET. Each page's traces are now
encoded on the worker thread before the next page is read, so a replay needs its body's size and one decoded page.
