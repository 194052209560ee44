# A burst on a cached system prompt can wait 25 s for its lanes' copies (open)

**Found by** the author of 3e3f78c, in [two of three runs](../kv-pages.md#on-real-processes) of `shared-prompt` on real processes. The requirement is 12 s. No token was wrong.

    orbitmesh simulate lumara --workload shared-prompt --seed 71 --set emulation.start_time_s=9

Here 7 of 16 first tokens come within 12 s, and the last after 21.7 s (simulated). The log of the copies shows:

- All lanes beyond the source's mirrors depend on one hop per ring. It took 8.9 and 9.5 s instead of 3.2. The groups avoid that link in one ring, so it has probably failed, and its detour shares a link with other copies.
- Meanwhile the waiting lanes move by a column every 4 s, away from a pole. The outermost lane gets members that have not started a copy.
- A holder that joins after the prompt's last chunk has started copies outside the tree. Several such copies timed out.

**Next,** all untried. Choose a waiting lane's members among the holders whose copies end first. Let a late holder join the tree. Price the links that a slot's copy shares with others, or
[spread](../prefix-spread.md) a prefix before its users come, which the goal of 5 s needs too.

**Test.** None. It needs a full-size run.
