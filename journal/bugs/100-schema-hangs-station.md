# Bug 100: one schema hung a station

**Found by** the independent streams test. A schema with `multipleOf: 1073741824` blocked every POST at a station, for all keys, and took 57 MB
more each second.

**Cause.** The subprocess with the CPU limit only validated the grammar, without a vocabulary. The station then built the matcher and its first mask
itself, without a limit, on the one thread that parses all bodies. llguidance's own limits did not stop that work.

**Fix.** No station or satellite runs llguidance on a client's grammar any more. `GrammarProcess` forks a child for each use, with `ITIMER_PROF` for each mask and
`RLIMIT_DATA` for its whole life. The station's check is the same work as a satellite's first mask. The child closes every inherited descriptor, because a copy of a
client's socket would keep the connection open. A child that cannot start, or that somebody kills, gives a retryable error and does not blame the schema.

Not chosen: a limit on `multipleOf`, which covers one keyword, and a new interpreter with its own index of the vocabulary, which costs 0.1 s plus 7 us per token.

**Tests.** `tests/model/test_grammar.py` refuses the schema. `test_grammar_process.py` checks the memory limit alone, the sockets and a killed child.

The tests import the fix's module, so I saw them fail by removing one part of the fix at a time, under `ulimit -d` and `timeout`. All pass with the whole fix.

| Removed | Test | Failure |
| --- | --- | --- |
| Both limits | The `multipleOf` case of `test_a_schema_that_cannot_be_enforced_is_refused` | No answer within 3 s |
| `RLIMIT_DATA` | `test_memory_is_limited` | The child ran until its CPU limit of 20 s |
| Closing the descriptors | `test_child_holds_no_socket_of_its_parent_and_ends_at_close` | The socket stayed open |
| The case of a killed child | `test_killed_child_is_not_the_grammars_error` | The schema was blamed |

**Rerun.** The reproduction script `schema_hangs_station` exits 0: a 400 for the schema, a 200 for the other key, and 0 MB of growth. With the CPU limit
raised to 15 s, the memory limit ended the child after 3.4 s.

**Cost.** The 0.25 s now include the first mask, so a schema that was just below the limit can be refused. A fork took 11 to 13 ms in a process with
234 MB resident, and a station's event loop waits for it once per new schema.
