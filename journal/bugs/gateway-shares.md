# One key, or a wrong key, held all requests of the gateway

**Found by** an independent tester. 448 streams of one key, or 448 incomplete bodies with a wrong key, gave every other client and `/health` a 429.

**Cause.** One counter, taken before the body was read. [I had kept that](gateway-write-timeout.md), because half of 448 is too little for a site, and the gateway cannot check a key.

**Fix.** The 448 came from an open-file limit of 1,024, which the gateway now raises to the hard limit. It has 896 requests and a station's rule for shares, so one key still gets 448.

- A request counts only once its body is complete. Until then its socket can be evicted, and beyond 256 MiB the largest incomplete body is dropped. A share of bytes per key would let many wrong keys refuse small bodies.
- A key has its own share once a station has accepted it, and loses that with a 401. All other keys share as one, or many wrong keys could fill the gateway during an outage.

**Cost and limits.** During an outage, wrong keys can keep a key that the gateway has never seen from waiting, and with many keys they leave the known ones 224 requests instead of 448. With a hard limit of 1,024 files, a key gets 112.

**Tests.** `tests/clients/test_gateway_limits.py`. **Rerun:** on real processes, another key and `/health` got 200 beside 900 incomplete bodies of 1 MiB with different wrong keys, and beside 900 streamed requests of one key.
