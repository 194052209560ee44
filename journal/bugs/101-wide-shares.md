# Bug 101: a wide model overran the wait loop's buffer

**Found by** the independent input test, on 022d613, with no fault. A Mixtral with a hidden size of 8,064 on bands gave
wrong tokens, false `numeric_overflow` errors and satellites that died with SIGSEGV. The simulator and fixed lanes were right.

**Cause.** A share takes 8 bytes per hidden column and per KV column. The compiled wait loop copied it into the endpoint's
64 KiB buffer, and from there into a 64 KiB slot of the receiver's inbox, and checked neither size. The interpreter's
path has always split large payloads into fragments, and the loop's packet path has always left those to it. Only the path for shares
lacked that test. The simulator sizes its buffer by the share, which is why thousands of seeds never saw it.

**Fix.** `_send_outbox` leaves a share of over `MAX_FRAGMENT_BYTES` to the interpreter. `add_datagram`, through which every write
to a slot passes, raises for a datagram that does not fit, so the same mistake elsewhere would be an error and not a wrong token.

**The other raw buffers**, all read for this:

| Buffer | Its bound |
| --- | --- |
| The loop's buffer, for packets that it sends or relays | `_find_packet_port` checks the size first |
| The same, for received datagrams and payloads | They come from a slot, or from a read of at most that size |
| A pass's slots, inbox, outbox and gates | Sized from the model. A burst of another length is dropped before the pass function, and so is a handoff with a state of another length |
| KV rows | `is_valid_group_handoff` checks the position against the capacity |
| Unit masks and portions | The planner offers no bands beyond 62 KV heads |
| Attention scores on the stack | Long contexts use the heap |
| Acknowledgements and prefetch addresses | Their counts are checked at each write |

**Not chosen:** slots sized by the model. Each inbox has 31, and they are mapped before the model's width matters to anything else.
Refusing wide models on bands would have broken the list of supported checkpoints.

**Tests.** `test_shares_that_exceed_a_datagram_give_the_reference_tokens` runs real processes, and got status 400 without the fix.
`test_datagram_that_exceeds_a_slot_is_rejected` covers the inbox. The reproduction script now gives 24 of 24 equal replies, for
the shapes 8,064 x 2 x 64 and 4,096 x 32 x 128.

**Cost.** With shares of over 60,000 bytes, each step returns to the interpreter. I did not measure that. Narrower models pay one comparison.
