# `chat-public-prefix` overloads a host of 16 cores (open)

**Found by** the author of the pages, in the workload's only full-size run: real processes, 16 cores, `time_scale` 1.7, 160 s, seed 0.

The host was saturated from about 40 s on, with a lateness of 254 ms at p99. There were 1,620 refusals and stalls of up to 132 s, and output was 128 tokens/s. No token was wrong.
First tokens took 9 to 14 s at the median in the first 30 s, and a token cost the host 170 ms of CPU.

**Cause.** Not traced. Plain `chat` was not run under the same conditions, and 16 cores may be too few for it as well. The suspect is the prefix's first spread: each satellite that becomes
a holder copies 1,264 replies, and a late host narrows every copy to one outstanding reply.

**Next.** Run it on 32 cores beside plain `chat`. If the ramp is the cause, copy a public prefix along each ring when it is declared, before any stream waits for it.

**Test.** None. It needs a full-size run.
