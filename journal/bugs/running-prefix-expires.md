# The prefix of a long-running stream expires (open)

**Found by** the independent test of the core. With `service.prefix_cache_s=10`, a prompt with the first 64 tokens of a running stream got 0 cached tokens after 12 s, and 64 after 2 s.
With the defaults it takes a reply of over 600 s. It costs a prefill, and no token is wrong.

**Cause.** The index gives a running stream's entry the lifetime of a stopped one, and nothing announces it again before the stream stops.

**No fix was attempted**, for lack of time. The entry must expire, since its station can die, so the generation would have to renew it.

**Test.** The second case of `test_prefix_of_a_running_stream_is_reused` is an expected failure.
